package net.redwater.netdb.core.membership.roster;

import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.Floodfill;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.MalformedMessageException;
import org.jspecify.annotations.Nullable;

/** A roster entry: a floodfill, and the wall time from which it is in the table (0 for a founder). */
public record Member(Floodfill floodfill, long activationMillis) {
    /** Keeps arithmetic on times from peers far from overflow. */
    private static final long MAX_TIME_MILLIS = 1L << 48;

    public static Member read(ByteReader reader) {
        return new Member(new Floodfill(Contact.read(reader), readTime(reader)), readTime(reader));
    }

    public static long readTime(ByteReader reader) {
        long millis = reader.readLong();
        if (millis < -MAX_TIME_MILLIS || millis > MAX_TIME_MILLIS) {
            throw new MalformedMessageException("time is " + millis + " ms, expected within " + MAX_TIME_MILLIS);
        }
        return millis;
    }

    public ByteWriter write(ByteWriter writer) {
        getContact().write(writer);
        return writer.writeLong(getOptInMillis()).writeLong(activationMillis);
    }

    /** Returns the short hash by which gossip and probes name this exact entry. */
    public long computeId(CryptoSuite crypto) {
        return Digest.compute(crypto, write(new ByteWriter()).toByteArray()).high();
    }

    public Contact getContact() {
        return floodfill.contact();
    }

    public RecordKey getKey() {
        return getContact().routerKey();
    }

    public long getPosition() {
        return floodfill.getPosition();
    }

    public long getOptInMillis() {
        return floodfill.optInTimeMillis();
    }

    /** Returns whether this entry differs from {@code other} at most by its contact, as after an address change. */
    public boolean hasSameTimes(@Nullable Member other) {
        return other != null
                && getOptInMillis() == other.getOptInMillis()
                && activationMillis == other.activationMillis;
    }

    public Member withContact(Contact contact) {
        return new Member(new Floodfill(contact, getOptInMillis()), activationMillis);
    }
}

package net.redwater.netdb.core.membership.roster;

import java.util.List;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.Floodfill;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.Extensions;
import net.redwater.netdb.core.wire.MalformedMessageException;
import net.redwater.netdb.core.wire.VersionRange;
import org.jspecify.annotations.Nullable;

/**
 * A roster entry: a floodfill, and the wall time from which it is in the table (0 for a founder).
 *
 * @param extensions what the floodfill has announced besides, such as its versions. Their length takes the high byte of the activation
 *     time, so an entry without any has the encoding of the first release
 */
public record Member(Floodfill floodfill, long activationMillis, Extensions extensions) {
    /** Keeps arithmetic on times from peers far from overflow. */
    private static final long MAX_TIME_MILLIS = 1L << 48;

    private static final int ACTIVATION_BITS = Long.SIZE - Byte.SIZE;

    public Member {
        extensions.requireStorable();
    }

    public Member(Floodfill floodfill, long activationMillis) {
        this(floodfill, activationMillis, Extensions.NONE);
    }

    public static Member read(ByteReader reader) {
        Floodfill floodfill = new Floodfill(Contact.read(reader), readTime(reader));
        long field = reader.readLong();
        return new Member(
                floodfill,
                checkTime((field << Byte.SIZE) >> Byte.SIZE),
                Extensions.read(reader, (int) (field >>> ACTIVATION_BITS), Extensions.MAX_STORED_BYTES));
    }

    /** Returns how many of the first {@code members} fit into {@code maxByteCount}, with {@code overheadBytes} for each. */
    public static int countFitting(List<Member> members, int overheadBytes, int maxByteCount) {
        int byteCount = 0;
        for (int index = 0; index < members.size(); index++) {
            byteCount += overheadBytes + members.get(index).getByteCount();
            if (byteCount > maxByteCount) {
                return index;
            }
        }
        return members.size();
    }

    public static long readTime(ByteReader reader) {
        return checkTime(reader.readLong());
    }

    private static long checkTime(long millis) {
        if (millis < -MAX_TIME_MILLIS || millis > MAX_TIME_MILLIS) {
            throw new MalformedMessageException("time is " + millis + " ms, expected within " + MAX_TIME_MILLIS);
        }
        return millis;
    }

    public ByteWriter write(ByteWriter writer) {
        getContact().write(writer);
        long field = ((long) extensions.getByteCount() << ACTIVATION_BITS)
                | (activationMillis & ((1L << ACTIVATION_BITS) - 1));
        return extensions.write(writer.writeLong(getOptInMillis()).writeLong(field));
    }

    private int getByteCount() {
        return getContact().getByteCount() + 2 * Long.BYTES + extensions.getByteCount();
    }

    public VersionRange getVersions() {
        return VersionRange.of(extensions);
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

    /** Returns whether this entry differs from {@code other} at most by its contact and extensions, as after an address change or an upgrade. */
    public boolean hasSameTimes(@Nullable Member other) {
        return other != null
                && getOptInMillis() == other.getOptInMillis()
                && activationMillis == other.activationMillis;
    }

    public Member withContact(Contact contact) {
        return new Member(new Floodfill(contact, getOptInMillis()), activationMillis, extensions);
    }

    public Member withExtensions(Extensions newExtensions) {
        return new Member(floodfill, activationMillis, newExtensions);
    }
}

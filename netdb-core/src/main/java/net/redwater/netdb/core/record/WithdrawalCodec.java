package net.redwater.netdb.core.record;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.MalformedMessageException;

/** The body of a service's withdrawal: the restrictions of the records that it hides. A reader must be in each of them. */
public final class WithdrawalCodec {
    /** As many as fit a record if each has 127 clients. */
    private static final int MAX_RESTRICTION_COUNT = 3;

    private WithdrawalCodec() {}

    /** {@code announcedVersion} is 0, or in format 1 the version with which a master key was about to repeat the withdrawal. */
    public record Content(List<ReaderRestriction> restrictions, long announcedVersion) {}

    public static byte[] encode(Environment environment, ServiceAddress address, List<ReaderRestriction> restrictions) {
        Map<String, ReaderRestriction> restrictionsByKey = new TreeMap<>();
        for (ReaderRestriction restriction : restrictions) {
            restrictionsByKey.merge(
                    HexFormat.of().formatHex(restriction.ephemeralKey()), restriction, WithdrawalCodec::intersectTags);
        }
        Collection<ReaderRestriction> distinctRestrictions = restrictionsByKey.size() <= MAX_RESTRICTION_COUNT
                ? restrictionsByKey.values()
                : List.of(ReaderRestriction.UNKNOWN);
        ByteWriter plaintext = new ByteWriter();
        plaintext.writeList(
                distinctRestrictions,
                restriction -> padTags(environment, restriction).write(plaintext));

        return new ByteWriter()
                .writeBytes(new byte[SignedRecord.WITHDRAWAL_PREFIX_BYTES])
                .writeBytes(BodyCodec.encrypt(environment, address, plaintext.toByteArray()))
                .toByteArray();
    }

    /** Returns no restriction if the body of {@code withdrawal} is empty, and unknown readers if it is malformed. */
    public static Content decode(CryptoSuite crypto, ServiceAddress address, SignedRecord withdrawal) {
        ByteReader body = new ByteReader(withdrawal.getBody());
        if (body.getRemaining() == 0) {
            return new Content(List.of(), 0);
        }
        try {
            ByteReader plaintext = new ByteReader(BodyCodec.decrypt(
                    crypto,
                    address,
                    body.skip(SignedRecord.WITHDRAWAL_PREFIX_BYTES).readRemainingBytes()));
            List<ReaderRestriction> restrictions = plaintext.readList(() -> ReaderRestriction.read(plaintext));
            boolean hasAnnouncement = plaintext.getRemaining() > 0
                    && withdrawal.getHeader().delegation() == null
                    && !withdrawal.getHeader().rank().hasTerm();
            return new Content(restrictions, hasAnnouncement ? plaintext.readLong() : 0);
        } catch (MalformedMessageException exception) {
            return new Content(List.of(ReaderRestriction.UNKNOWN), 0);
        }
    }

    private static ReaderRestriction intersectTags(ReaderRestriction first, ReaderRestriction second) {
        return new ReaderRestriction(
                first.ephemeralKey(),
                first.hostTags().stream().filter(second.hostTags()::contains).toList());
    }

    /** As in an envelope, the size gives only a bound on the clients. */
    private static ReaderRestriction padTags(Environment environment, ReaderRestriction restriction) {
        List<Long> tags = new ArrayList<>(restriction.hostTags());
        while (tags.size() < ClientEnvelope.getSlotCount(tags.size())) {
            tags.add(ClientEnvelope.generateRandomTag(environment));
        }
        return new ReaderRestriction(restriction.ephemeralKey(), tags);
    }
}

package net.redwater.netdb.core.record;

import java.util.stream.Stream;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.MalformedMessageException;

/** Why a record is refused. */
public enum RejectionReason {
    MALFORMED(1, "the record is malformed"),
    OVERSIZED(2, "the record is larger than " + SignedRecord.MAX_BYTES + " bytes"),
    WRONG_NETWORK(3, "the record belongs to another network"),
    FUTURE_DATED(4, "the record's publish time is in the future; check the publisher's clock"),
    LIFETIME_TOO_LONG(5, "the record's lifetime exceeds the network's limit"),
    EXPIRED(6, "the record has expired; check the publisher's clock"),
    FORGED(7, "the record fails its signature check"),
    WRONG_KEY(8, "the record does not match the requested key and version"),
    ROLLED_BACK(9, "a newer version of the record exists"),
    ENTRY_POINTS_EXPIRED(10, "every entry point has expired by the network's clock; publish new ones"),
    DELEGATION_FORGED(11, "the delegation is not signed by the service's master key"),
    DELEGATION_EXPIRED(12, "the delegation has expired; create a new one from the master key"),
    DELEGATION_FUTURE_DATED(
            13, "the delegation's issue time is in the future; check the clock of the master key's host"),
    DELEGATION_SUPERSEDED(14, "a newer delegation, or a withdrawal by the master key, has superseded this delegation"),
    VERSION_NOT_DELEGATED(15, "the record's generation is not that of its delegation"),
    VERSIONS_EXHAUSTED(16, "a record or a claim has the highest term that this key may sign; create a new delegation"),
    NOT_AUTHORIZED(17, "the service admits only authorized clients, and this lookup has no client key that it lists"),
    READERS_WIDENED(
            18,
            "the service is restricted to authorized clients, and this record would admit others, or is a standby's whose list no record confirms;"
                    + " give the current list, or widen it explicitly with --widen-readers, \"widen_readers\": true or ReaderPolicy.WIDEN"),
    LIST_REQUIRED(
            19,
            "the key file marks the service as private, and this record has no list of authorized clients; give the list");

    private final int code;
    private final String description;

    RejectionReason(int code, String description) {
        this.code = code;
        this.description = description;
    }

    public static RejectionReason read(ByteReader reader) {
        int code = reader.readU8();
        return Stream.of(values())
                .filter(reason -> reason.code == code)
                .findFirst()
                .orElseThrow(() -> new MalformedMessageException("unknown rejection reason " + code));
    }

    public int getCode() {
        return code;
    }

    public String getDescription() {
        return description;
    }
}

package net.redwater.netdb.core.record;

import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.MalformedMessageException;

/** The kinds of record in the directory. The high 4 bits of a code are the signature type, 0 for Ed25519, which a record's key thus covers. */
public enum RecordType {
    ROUTER(1),
    SERVICE(2);

    private final int code;

    RecordType(int code) {
        this.code = code;
    }

    static RecordType read(ByteReader reader) {
        int code = reader.readU8();
        for (RecordType type : values()) {
            if (type.code == code) {
                return type;
            }
        }
        throw new MalformedMessageException("record type is " + (code & 0xf) + " with signature type " + (code >>> 4)
                + ", expected 1 or 2 with 0 for Ed25519");
    }

    public int getCode() {
        return code;
    }
}

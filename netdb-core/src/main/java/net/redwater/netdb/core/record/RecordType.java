package net.redwater.netdb.core.record;

import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.MalformedMessageException;

/** The kinds of record in the directory. */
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
        throw new MalformedMessageException("unknown record type " + code);
    }

    public int getCode() {
        return code;
    }
}

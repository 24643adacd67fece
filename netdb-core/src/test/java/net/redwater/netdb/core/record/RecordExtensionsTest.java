package net.redwater.netdb.core.record;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.core.wire.Extensions;
import net.redwater.netdb.core.wire.VersionRange;
import org.junit.jupiter.api.Test;

class RecordExtensionsTest {
    private static final Extensions FIELDS =
            new VersionRange(1, 2).toExtensions().withField(200, new byte[] {7});
    private static final Map<String, String> OPTIONS = Map.of("tcp", "1");

    @Test
    void routerRecordKeepsUnknownFields() {
        RouterRecord record = new RouterRecord(new byte[32], Endpoint.ofLoopback(1), true, OPTIONS, FIELDS);

        RouterRecord decoded = RouterRecord.decode(record.encode());

        assertThat(decoded).isEqualTo(record);
        assertThat(decoded.getVersions()).isEqualTo(new VersionRange(1, 2));
    }

    @Test
    void routerRecordWithOversizedFieldsIsMalformed() {
        Extensions oversized = Extensions.NONE.withField(200, new byte[Extensions.MAX_STORED_BYTES - 1]);
        byte[] body = oversized
                .write(new ByteWriter().writeBytes(new byte[33]).writeU8(2).writeU8(oversized.getByteCount()))
                .toByteArray();

        assertThatThrownBy(() -> RouterRecord.decode(body)).hasMessage("extensions have 65 bytes, expected at most 64");
    }

    @Test
    void serviceRecordIsReadWithoutItsUnknownFields() {
        ByteWriter writer = FIELDS.write(new ByteWriter().writeU8(0x80).writeU8(FIELDS.getByteCount()));
        RecordOptions.write(OPTIONS, writer);

        assertThat(ServiceRecord.decode(writer.toByteArray(), 0)).isEqualTo(new ServiceRecord(List.of(), OPTIONS));
    }
}

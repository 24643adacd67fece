package net.redwater.netdb.core.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;

class ExtensionsTest {
    @Property(seed = "1", tries = 200)
    void fieldsRoundTripInAnEnvelopeWhateverTheOrderOfTheirAddition(
            @ForAll @Size(max = 8) Map<@IntRange(min = 1, max = 255) Integer, @Size(max = 20) List<Byte>> fields,
            @ForAll @IntRange(max = 127) int type,
            @ForAll byte[] body) {
        Extensions extensions = Extensions.NONE;
        for (Map.Entry<Integer, List<Byte>> field : fields.entrySet()) {
            extensions = extensions
                    .withField(field.getKey(), new byte[3])
                    .withField(field.getKey(), toArray(field.getValue()));
        }
        byte[] message = new ByteWriter().writeU8(type).writeBytes(body).toByteArray();

        Envelope decoded = Envelope.decode(new Envelope(message, extensions).encode());

        assertThat(decoded.message()).isEqualTo(message);
        assertThat(decoded.extensions()).isEqualTo(extensions);
        for (int tag = 1; tag <= 255; tag++) {
            assertThat(decoded.extensions().findField(tag))
                    .isEqualTo(fields.containsKey(tag) ? toArray(fields.get(tag)) : null);
        }
    }

    @Test
    void messageWithoutFieldsIsUnchanged() {
        assertThat(new Envelope(new byte[] {1, 2}, Extensions.NONE).encode()).containsExactly(1, 2);
    }

    @Test
    void fieldsHaveOneEncoding() {
        for (String hex : List.of("0000", "02000100", "01000100", "0102ff", "01")) {
            assertThatThrownBy(
                            () -> Extensions.readRemaining(
                                    new ByteReader(HexFormat.of().parseHex(hex))),
                            hex)
                    .isInstanceOf(MalformedMessageException.class);
        }
    }

    @Test
    void envelopeWhoseFieldsCoverItsTypeIsMalformed() {
        assertThatThrownBy(() -> Envelope.decode(HexFormat.of().parseHex("810002")))
                .isInstanceOf(MalformedMessageException.class);
    }

    @Test
    void fieldsAreBounded() {
        assertThatThrownBy(() -> Extensions.NONE.withField(2, new byte[Extensions.MAX_BYTES - 1]))
                .isInstanceOf(IllegalArgumentException.class);
    }

    @Test
    void absentOrInvalidRangeIsTheInitialOne() {
        VersionRange range = new VersionRange(2, 200);

        assertThat(VersionRange.of(range.toExtensions())).isEqualTo(range);
        assertThat(VersionRange.INITIAL.toExtensions()).isEqualTo(Extensions.NONE);
        for (byte[] value : List.of(new byte[] {2}, new byte[] {3, 2}, new byte[] {0, 2})) {
            assertThat(VersionRange.of(Extensions.NONE.withField(Extensions.VERSIONS_TAG, value)))
                    .isEqualTo(VersionRange.INITIAL);
        }
    }

    private static byte[] toArray(List<Byte> values) {
        ByteWriter writer = new ByteWriter();
        values.forEach(value -> writer.writeU8(Byte.toUnsignedInt(value)));
        return writer.toByteArray();
    }
}

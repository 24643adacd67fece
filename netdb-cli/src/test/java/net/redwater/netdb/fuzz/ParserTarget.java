package net.redwater.netdb.fuzz;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import net.redwater.netdb.core.wire.ByteWriter;

/** Selects one of {@code parsers} by the first byte of the input, and passes it the rest. */
record ParserTarget(List<Parser> parsers) implements FuzzTarget {
    @Override
    public void checkInput(byte[] input) {
        if (input.length > 0) {
            parsers.get(Byte.toUnsignedInt(input[0]) % parsers.size())
                    .parseInput(Arrays.copyOfRange(input, 1, input.length));
        }
    }

    @Override
    public List<byte[]> createSeedInputs() {
        return IntStream.range(0, parsers.size())
                .mapToObj(index -> new ByteWriter()
                        .writeU8(index)
                        .writeBytes(parsers.get(index).validInput())
                        .toByteArray())
                .toList();
    }
}

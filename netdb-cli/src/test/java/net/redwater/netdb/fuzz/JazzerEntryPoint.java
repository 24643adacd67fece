package net.redwater.netdb.fuzz;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Adapts the targets to Jazzer, which finds the two {@code fuzzer} methods by their names. */
public final class JazzerEntryPoint {
    private static FuzzTarget target;

    private JazzerEntryPoint() {}

    /** {@code arguments} are the target's name and the corpus directory, to which the seed inputs are written. */
    public static void fuzzerInitialize(String[] arguments) throws IOException {
        target = createTarget(arguments[0]);
        List<byte[]> seedInputs = target.createSeedInputs();
        for (int index = 0; index < seedInputs.size(); index++) {
            Files.write(Path.of(arguments[1], "seed-" + index), seedInputs.get(index));
        }
    }

    public static void fuzzerTestOneInput(byte[] input) {
        target.checkInput(input);
    }

    private static FuzzTarget createTarget(String name) {
        return switch (name) {
            case "binary" -> new ParserTarget(Parsers.BINARY);
            case "text" -> new ParserTarget(Parsers.TEXT);
            case "datagrams" -> new NetworkTarget(DatagramInjector::new);
            case "plaintexts" -> new NetworkTarget(PlaintextInjector::new);
            case "extensions" -> new NetworkTarget(ExtensionInjector::new);
            case "requests" -> new NetworkTarget(RequestInjector::new);
            case "storage" -> new NetworkTarget(StorageInjector::new);
            default -> throw new IllegalArgumentException("unknown fuzz target \"" + name + "\"");
        };
    }
}

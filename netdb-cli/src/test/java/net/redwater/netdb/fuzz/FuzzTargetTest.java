package net.redwater.netdb.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.function.Supplier;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;

class FuzzTargetTest {
    @Test
    void textParsersAcceptTheirExamples() {
        assertThat(Parsers.TEXT).allMatch(parser -> parser.parseInput(parser.validInput()));
    }

    @Property(seed = "1", tries = 2000)
    void binaryParsersThrowOnlyTheDocumentedException(@ForAll long seed) {
        // Mostly small values, because counts, flags and type codes reject nearly all others.
        SplittableRandom random = new SplittableRandom(seed);
        byte[] input = new byte[random.nextInt(200)];
        for (int index = 0; index < input.length; index++) {
            input[index] = (byte) random.nextInt(1 << random.nextInt(Byte.SIZE + 1));
        }
        Parsers.BINARY.forEach(parser -> parser.parseInput(input));
    }

    @Property(seed = "2", tries = 200)
    void textParsersThrowOnlyTheDocumentedException(@ForAll long seed) {
        Mutator mutator = new Mutator(NetworkTarget.generateInput(seed));
        Parsers.TEXT.forEach(parser -> parser.parseInput(mutator.mutateMessage(parser.validInput())));
    }

    @Property(seed = "3", tries = 5, shrinking = ShrinkingMode.OFF)
    void lookupsSucceedAfterMalformedDatagrams(@ForAll long seed) {
        checkNetwork(DatagramInjector::new, seed);
    }

    @Property(seed = "4", tries = 5, shrinking = ShrinkingMode.OFF)
    void lookupsSucceedAfterMalformedPlaintexts(@ForAll long seed) {
        checkNetwork(PlaintextInjector::new, seed);
    }

    @Property(seed = "5", tries = 5, shrinking = ShrinkingMode.OFF)
    void lookupsSucceedAfterMalformedRequests(@ForAll long seed) {
        checkNetwork(RequestInjector::new, seed);
    }

    @Property(seed = "6", tries = 5, shrinking = ShrinkingMode.OFF)
    void lookupsSucceedAfterMalformedStoredValues(@ForAll long seed) {
        checkNetwork(StorageInjector::new, seed);
    }

    @Property(seed = "7", tries = 5, shrinking = ShrinkingMode.OFF)
    void lookupsSucceedAfterArbitraryExtensions(@ForAll long seed) {
        checkNetwork(ExtensionInjector::new, seed);
    }

    private static void checkNetwork(Supplier<Injector> injectorFactory, long seed) {
        new NetworkTarget(injectorFactory).checkInput(NetworkTarget.generateInput(seed));
    }
}

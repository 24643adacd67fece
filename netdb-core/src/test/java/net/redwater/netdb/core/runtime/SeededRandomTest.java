package net.redwater.netdb.core.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.security.SecureRandom;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class SeededRandomTest {
    @Test
    void extraDrawInOneComponentLeavesTheDrawsOfAnotherUnchanged() {
        Environment environment = createEnvironment(SeededRandom.create(1));
        environment.random().nextLong();
        environment.withRandomStream("tunnel").random().nextLong();

        assertThat(drawValues(environment, "client"))
                .isEqualTo(drawValues(createEnvironment(SeededRandom.create(1)), "client"));
    }

    @Test
    void firstValueEqualsThatOfTheJdkGenerator() {
        new SplittableRandom(1)
                .longs(100)
                .forEach(seed -> assertThat(SeededRandom.computeFirstValue(seed))
                        .isEqualTo(new SplittableRandom(seed).nextLong()));
    }

    @Test
    void streamsDifferByNameSeedAndSalt() {
        assertThat(drawValues(createEnvironment(SeededRandom.create(1, 0)), "client"))
                .doesNotContainAnyElementsOf(drawValues(createEnvironment(SeededRandom.create(1, 0)), "tunnel"))
                .doesNotContainAnyElementsOf(drawValues(createEnvironment(SeededRandom.create(2, 0)), "client"))
                .doesNotContainAnyElementsOf(drawValues(createEnvironment(SeededRandom.create(1, 1)), "client"));
    }

    @Test
    void restartedComponentDoesNotRepeatItsDraws() {
        Environment environment = createEnvironment(SeededRandom.create(1));

        assertThat(drawValues(environment, "exchange"))
                .doesNotContainAnyElementsOf(drawValues(environment, "exchange"));
    }

    @Test
    void componentsKeepASecureGenerator() {
        SecureRandom secure = new SecureRandom();

        assertThat(createEnvironment(secure).withRandomStream("tunnel").random())
                .isSameAs(secure);
    }

    private static Environment createEnvironment(RandomGenerator random) {
        return new Environment(null, null, random, null, null, null, null);
    }

    private static List<Long> drawValues(Environment environment, String name) {
        return environment.withRandomStream(name).random().longs(8).boxed().toList();
    }
}

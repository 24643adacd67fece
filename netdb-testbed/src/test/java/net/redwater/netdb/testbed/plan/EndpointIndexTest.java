package net.redwater.netdb.testbed.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import net.redwater.netdb.core.wire.Endpoint;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EndpointIndexTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 510, 511})
    void findsExactlyTheListedEndpoints(int listedCount) {
        List<Endpoint> endpoints = IntStream.range(0, 1000)
                .mapToObj(number -> new Endpoint(number % 10, number / 10 % 10, number / 100))
                .toList();

        EndpointIndex index = new EndpointIndex(endpoints.subList(0, listedCount));

        for (int number = 0; number < endpoints.size(); number++) {
            assertThat(index.findIndex(endpoints.get(number))).isEqualTo(number < listedCount ? number : -1);
        }
    }
}

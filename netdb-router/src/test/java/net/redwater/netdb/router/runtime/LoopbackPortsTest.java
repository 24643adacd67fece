package net.redwater.netdb.router.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import net.redwater.netdb.core.wire.Endpoint;
import org.junit.jupiter.api.Test;

class LoopbackPortsTest {
    /** Independent random choices of this many ports would contain about 11 duplicates. */
    private static final int RESERVATION_COUNT = 500;

    @Test
    void neverRepeatsPortThatIsReservedButNotYetBound() throws IOException {
        List<Endpoint> endpoints = new ArrayList<>();
        for (int index = 0; index < RESERVATION_COUNT; index++) {
            endpoints.add(LoopbackPorts.reserveEndpoint());
        }

        assertThat(endpoints).doesNotHaveDuplicates();
    }
}

package net.redwater.netdb.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import net.redwater.netdb.core.record.RejectionReason;
import org.junit.jupiter.api.Test;

class WatchRejectionTest {
    @Test
    void deliversRejectionAfterAnOutage() {
        WatchState state = new WatchState(new Random(1), 660_000);
        assertThat(state.acceptResult(new Failure.Unavailable("test"), 0)).isTrue();

        assertThat(state.acceptResult(new Failure.Rejected(RejectionReason.NOT_AUTHORIZED.getDescription()), 1000))
                .as("delivery of Rejected after Unavailable")
                .isTrue();
    }
}

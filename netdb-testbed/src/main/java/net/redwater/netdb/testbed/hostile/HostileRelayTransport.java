package net.redwater.netdb.testbed.hostile;

import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.Transport;
import net.redwater.netdb.core.wire.DatagramType;
import net.redwater.netdb.core.wire.Endpoint;
import org.jspecify.annotations.Nullable;

/** Discards or replays outgoing cells. Builds and link acknowledgments pass, so neighbors see a working link. */
record HostileRelayTransport(
        Environment environment, RandomGenerator random, Supplier<@Nullable MisbehaviorMode> modeSelector)
        implements Transport {
    private static final int MAX_REPLAY_DELAY_MILLIS = 5000;

    @Override
    public void send(Endpoint destination, byte[] datagram) {
        MisbehaviorMode mode = DatagramType.of(datagram) == DatagramType.CELL ? modeSelector.get() : null;
        if (mode == MisbehaviorMode.ACK_AND_DROP || mode == MisbehaviorMode.NOT_FOUND) {
            return;
        }
        if (mode == MisbehaviorMode.STALE) {
            byte[] copy = datagram.clone();
            environment
                    .scheduler()
                    .schedule(
                            random.nextInt(MAX_REPLAY_DELAY_MILLIS),
                            () -> environment.transport().send(destination, copy));
        }
        environment.transport().send(destination, datagram);
    }
}

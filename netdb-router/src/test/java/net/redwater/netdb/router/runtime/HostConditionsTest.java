package net.redwater.netdb.router.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.router.config.EndpointText;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** Ordinary conditions of a host that must not stop a router's loop or its socket. */
@Timeout(60)
class HostConditionsTest {
    @Test
    void blockedStderrDoesNotStopTheLoop() {
        CompletableFuture<Void> unblocked = new CompletableFuture<>();
        PrintStream stderr = System.err;
        try (EventLoops loops = new EventLoops(1)) {
            RouterScheduler scheduler = loops.getLoop(0).createScheduler();
            System.setErr(new PrintStream(
                    new OutputStream() {
                        @Override
                        public void write(int value) {
                            unblocked.join();
                        }
                    },
                    true,
                    StandardCharsets.UTF_8));
            try {
                scheduler.execute(() -> {
                    throw new IllegalStateException("causes a log line");
                });

                assertThat(CompletableFuture.runAsync(() -> {}, scheduler))
                        .as("task after a log line")
                        .succeedsWithin(Duration.ofSeconds(30));
            } finally {
                unblocked.complete(null);
            }
        } finally {
            System.setErr(stderr);
        }
    }

    /** The advertised address is assigned after the start. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void socketRepliesFromAnAddressThatIsAssignedLater() throws IOException {
        try (EventLoops loops = new EventLoops(1);
                DatagramSocket client =
                        new DatagramSocket(EndpointText.parse("127.0.0.1:0").toSocketAddress())) {
            UdpSocket server = loops.getLoop(0).bind(EndpointText.parse("0.0.0.0:0"));
            InetSocketAddress advertised = EndpointText.parse(
                            "127.0.0.2:" + server.getLocalEndpoint().port())
                    .toSocketAddress();
            Queue<List<Endpoint>> addresses = new ArrayDeque<>(List.of(List.of(), List.of(Endpoint.of(advertised))));
            Queue<Runnable> timers = new ArrayDeque<>();
            CompletableFuture.runAsync(
                            () -> {
                                server.setReceiver(server::send);
                                server.followAddresses(
                                        (delayMillis, task) -> {
                                            timers.add(task);
                                            return Cancellable.NONE;
                                        },
                                        addresses::remove);
                                timers.remove().run();
                            },
                            loops.getLoop(0).createScheduler())
                    .join();
            DatagramPacket reply = new DatagramPacket(new byte[1], 1);
            client.setSoTimeout(30_000);

            client.send(new DatagramPacket(new byte[1], 1, advertised));
            client.receive(reply);

            assertThat(reply.getSocketAddress()).as("source of the reply").isEqualTo(advertised);
        }
    }
}

package net.redwater.netdb.router;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import net.redwater.netdb.core.record.HostRole;
import net.redwater.netdb.core.record.ReaderPolicy;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.router.config.ServiceKeyFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CallTimeoutTest {
    private static final CallTimeout TIMEOUT = CallTimeout.of(Duration.ofMillis(20));
    private static final ServiceRecord RECORD = new ServiceRecord(List.of(), Map.of());
    private static final ReaderPolicy POLICY = ReaderPolicy.KEEP_RESTRICTION;

    @TempDir
    private Path directory;

    @ParameterizedTest
    @CsvSource({"1ms, 1ms", "1.5 s, 1500ms", "10s, 10s"})
    void parsesDuration(String text, String expected) {
        assertThat(CallTimeout.parse(text)).hasToString(expected);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "5", "0s", "-1s", "0.5ms", "10001ms", "1m", "soon"})
    void refusesBadText(String text) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> CallTimeout.parse(text))
                .withMessageStartingWith("timeout is \"" + text + "\", expected 1ms to 10s");
    }

    @ParameterizedTest
    @CsvSource({
        "PT0S, 0s",
        "PT-0.5S, -0.5s",
        "PT0.0009S, 0.0009s",
        "PT10.001S, 10.001s",
        "PT9223372036854775807S, 9223372036854775807s"
    })
    void refusesDurationOutOfRange(Duration duration, String expectedText) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> CallTimeout.of(duration))
                .withMessage("timeout is " + expectedText + ", expected 1ms to 10s");
    }

    @Test
    void callsTimeOutWithoutFloodfillsAndFreeTheirCapacity() throws IOException {
        try (LoopbackNetwork network = new LoopbackNetwork(directory)) {
            network.getFounders().forEach(Router::close);
            Router router = network.startRouter("alone");
            Client client = router.createClient("reader");
            // More than a client may have in progress, so a lookup that was not cancelled would make later ones Busy.
            for (int batchIndex = 0; batchIndex < 5; batchIndex++) {
                assertThat(IntStream.range(0, 1000)
                                .mapToObj(index -> client.lookup(new RecordKey(1, 2, 3, index), TIMEOUT))
                                .toList())
                        .allSatisfy(call -> assertUnavailable(call.join(), "timeout of 20ms and was cancelled"));
                // Runs on the loop, after the calls.
                client.isReady().join();
            }

            ServiceIdentity registered = createService("registered");
            Publication publication = router.publish(createService("hosted"), RECORD, PublicationObserver.NONE);
            for (CompletableFuture<PublishResult> call : List.of(
                    router.publishOnce(createService("once"), RECORD, POLICY, TIMEOUT),
                    router.withdraw(createService("withdrawn"), TIMEOUT),
                    publication.getFirstResult(TIMEOUT),
                    router.publish(createService("updated"), RECORD, PublicationObserver.NONE)
                            .update(RECORD, POLICY, TIMEOUT),
                    router.publish(createService("ended"), RECORD, PublicationObserver.NONE)
                            .withdraw(TIMEOUT),
                    router.getServices().register(registered, RECORD, HostRole.PRIMARY, POLICY, TIMEOUT),
                    router.getOptions().replace(Map.of("a", "1"), TIMEOUT),
                    router.getOptions().update(Map.of("b", "2"), Set.of(), TIMEOUT))) {
                assertUnavailable(call.join(), "may still be saved");
            }
            assertUnavailable(
                    router.getServices()
                            .unregister(registered.address(), TIMEOUT)
                            .thenApply(Optional::orElseThrow)
                            .join(),
                    "may still be saved");
        }
    }

    @Test
    void publishIsSavedAfterItsTimeout() throws IOException {
        try (LoopbackNetwork network = new LoopbackNetwork(directory)) {
            network.getFounders().forEach(Router::close);
            Publication publication =
                    network.startRouter("publisher").publish(createService("late"), RECORD, PublicationObserver.NONE);
            ServiceIdentity service = ServiceKeyFile.read(directory.resolve("late.key"));

            assertUnavailable(publication.getFirstResult(TIMEOUT).join(), "may still be saved");

            for (int index = 0; index < network.getFounders().size(); index++) {
                network.startRouter("founder" + index);
            }
            Client client = network.startRouter("reader").createClient("reader");
            LoopbackNetwork.waitForResult(
                    "the record is saved",
                    () -> client.lookup(service.address(), CallTimeout.parse("9s")),
                    result -> result instanceof LookupResult.Found);
        }
    }

    private ServiceIdentity createService(String name) throws IOException {
        return ServiceKeyFile.create(directory.resolve(name + ".key"));
    }

    private static void assertUnavailable(Object result, String expectedMessagePart) {
        assertThat(result)
                .isInstanceOfSatisfying(
                        Failure.Unavailable.class,
                        failure -> assertThat(failure.message()).contains(expectedMessagePart));
    }
}

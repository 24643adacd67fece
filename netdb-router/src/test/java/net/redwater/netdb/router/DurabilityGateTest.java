package net.redwater.netdb.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.runtime.Storage;
import org.junit.jupiter.api.Test;

class DurabilityGateTest {
    private static final PublishResult SAVED = new PublishResult.Saved(true, 1, Instant.EPOCH, Instant.EPOCH);

    private final List<Runnable> timers = new ArrayList<>();
    private final List<Storage.WriteCallback> flushCallbacks = new ArrayList<>();
    private final List<PublishResult> results = new ArrayList<>();
    private final DurabilityGate gate = new DurabilityGate(
            (delayMillis, task) -> {
                assertThat(delayMillis).isLessThan(10_000);
                timers.add(task);
                return Cancellable.NONE;
            },
            flushCallbacks::add);

    @Test
    void callsEndOnceAtTheirDeadlineWhileTheDiskIsStalled() {
        gate.guardCall(results::add).accept(SAVED);
        gate.startCall(results::add).finishWhenDurable(() -> results.add(SAVED));
        assertThat(results).isEmpty();

        timers.forEach(Runnable::run);
        flushCallbacks.forEach(callback -> callback.handleCompletion(true));

        assertThat(results).hasSize(2).allMatch(Failure.Unavailable.class::isInstance);
    }

    @Test
    void laterEventDoesNotOvertakeAWithheldSave() {
        PublishResult superseded = new PublishResult.Superseded(2, Instant.EPOCH);
        PublicationObserver recorder = new PublicationObserver() {
            @Override
            public void handleResult(PublishResult result) {
                results.add(result);
            }
        };
        PublicationObserver observer = gate.guardObserver(new AsyncObserver(recorder, Runnable::run));

        observer.handleResult(SAVED);
        observer.handleResult(superseded);
        assertThat(results).isEmpty();
        flushCallbacks.forEach(callback -> callback.handleCompletion(true));

        assertThat(results).containsExactly(SAVED, superseded);
    }
}

package net.redwater.netdb.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import net.redwater.netdb.core.record.LookupTarget;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.router.runtime.SystemClock;
import org.junit.jupiter.api.Test;

class WatchTableTest {
    private static final LookupTarget TARGET = new RecordKey(1, 2, 3, 4);
    private static final LookupResult NOT_FOUND = new LookupResult.NotFound(true);
    private static final LookupResult FAILURE = new Failure.Unavailable("test");

    private final List<Consumer<LookupResult>> lookups = new ArrayList<>();
    private final List<Runnable> timers = new ArrayList<>();
    private final Semaphore permits = new Semaphore(2);
    private final WatchTable table = createTable();

    @Test
    void newWatchCancelsNoLookupAndGetsNoResultOfAnEarlierOne() {
        List<LookupResult> firstResults = addWatch(table);
        List<LookupResult> secondResults = addWatch(table);
        assertThat(lookups).hasSize(2);

        lookups.remove(0).accept(NOT_FOUND);
        lookups.remove(0).accept(FAILURE);
        assertThat(firstResults).containsExactly(NOT_FOUND, FAILURE);
        assertThat(secondResults).containsExactly(FAILURE);
    }

    @Test
    void watchThatClosesBeforeItsResultLeavesTheOthersRenewal() {
        List<LookupResult> results = addWatch(table);
        lookups.remove(0).accept(FAILURE);
        Watch watch = new Watch(null, TARGET, Long.MAX_VALUE, result -> {}, Runnable::run);
        table.addWatch(watch);
        table.removeWatch(watch);
        assertThat(lookups).isEmpty();

        timers.remove(0).run();
        lookups.remove(0).accept(NOT_FOUND);
        assertThat(results).containsExactly(FAILURE, NOT_FOUND);
        assertThat(timers).hasSize(1);
        assertThat(permits.availablePermits()).isEqualTo(2);
    }

    @Test
    void failureOfAnotherLookupDoesNotRestartTheRenewal() {
        List<LookupResult> results = addWatch(table);
        lookups.remove(0).accept(FAILURE);
        timers.remove(0).run();
        Consumer<LookupResult> renewal = lookups.get(0);

        table.handleResult(TARGET, FAILURE);
        timers.remove(0).run();

        assertThat(lookups).containsExactly(renewal);
        renewal.accept(NOT_FOUND);
        assertThat(results).containsExactly(FAILURE, NOT_FOUND);
    }

    @Test
    void watchBeyondTheLimitOfAllIdentitiesIsBusyAndRetries() {
        addWatch(createTable());
        addWatch(createTable());
        List<LookupResult> results = addWatch(table);
        assertThat(lookups).hasSize(2);
        assertThat(results).singleElement().isInstanceOf(Failure.Busy.class);

        lookups.remove(0).accept(NOT_FOUND);
        timers.remove(0).run();
        lookups.remove(1).accept(NOT_FOUND);
        assertThat(results).hasSize(2).endsWith(NOT_FOUND);
    }

    private WatchTable createTable() {
        return new WatchTable(
                SystemClock.INSTANCE,
                (delayMillis, task) -> {
                    timers.add(task);
                    return () -> timers.remove(task);
                },
                permits,
                target -> new WatchState(new Random(1), 660_000),
                (target, callback) -> {
                    lookups.add(callback);
                    return () -> lookups.remove(callback);
                });
    }

    private static List<LookupResult> addWatch(WatchTable table) {
        List<LookupResult> results = new ArrayList<>();
        table.addWatch(new Watch(null, TARGET, Long.MAX_VALUE, results::add, Runnable::run));
        return results;
    }
}

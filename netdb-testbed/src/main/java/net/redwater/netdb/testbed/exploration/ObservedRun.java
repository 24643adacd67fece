package net.redwater.netdb.testbed.exploration;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.testbed.driver.RunResult;
import net.redwater.netdb.testbed.history.KeyId;
import net.redwater.netdb.testbed.history.Operation;
import net.redwater.netdb.testbed.plan.Fault;
import net.redwater.netdb.testbed.plan.Plan;
import net.redwater.netdb.testbed.plan.PlannedRouter;
import net.redwater.netdb.testbed.simulator.SimulationOptions;

/** The faults, tables and saves of a finished simulation. Times are scenario times, as in {@link Fault}. */
final class ObservedRun {
    private final RunResult run;
    private final Plan plan;
    private final TableHistory tables;
    private final List<Operation> saves = new ArrayList<>();

    ObservedRun(RunResult run, TableHistory tables) {
        this.run = run;
        this.tables = tables;
        plan = run.plan();
        run.history()
                .getRecorders()
                .forEach(recorder -> recorder.forEachPublish(publish -> {
                    if (publish.outcome().isSave()) {
                        saves.add(publish);
                    }
                }));
    }

    Plan getPlan() {
        return plan;
    }

    long toMillis(long timeMicros) {
        return (timeMicros - run.measuredStartMicros()) / 1000;
    }

    List<PlannedRouter> getFloodfills() {
        return plan.getRouters().stream().filter(PlannedRouter::isFloodfill).toList();
    }

    boolean isListed(int memberIndex, int observerIndex, long millis) {
        return getTables(observerIndex, millis).current().contains(plan.getRouterKey(memberIndex));
    }

    boolean isScheduled(int memberIndex, int observerIndex, long millis) {
        return getTables(observerIndex, millis).scheduled().contains(plan.getRouterKey(memberIndex));
    }

    /** Returns the indexes of the closest group of the key of {@code operation}, in its router's table at {@code millis}. */
    IntStream streamClosest(Operation operation, long millis) {
        RoutingKey routingKey = plan.getNetwork()
                .getRoutingKeyAt(
                        SimulationOptions.SINGLE_THREADED.createCrypto(),
                        getRecordKey(operation.key()),
                        operation.getStartWallTimeMillis());
        return getTables(operation.routerIndex(), millis).current().getReplicas(routingKey).closest().stream()
                .mapToInt(contact -> plan.findRouterIndex(contact.endpoint()));
    }

    boolean hasSave(KeyId key, long fromMillis, long untilMillis) {
        return saves.stream()
                .anyMatch(save -> save.key().equals(key)
                        && toMillis(save.endMicros()) >= fromMillis
                        && toMillis(save.startMicros()) <= untilMillis);
    }

    private TableHistory.Tables getTables(int routerIndex, long millis) {
        return tables.getTables(routerIndex, run.measuredStartMicros() + millis * 1000);
    }

    private RecordKey getRecordKey(KeyId key) {
        return switch (key.kind()) {
            case SERVICE -> plan.getServiceAddress(key.index()).getKey();
            case ROUTER -> plan.getRouterKey(key.index());
            case MISSING -> plan.getMissingAddress(key.index()).getKey();
        };
    }
}

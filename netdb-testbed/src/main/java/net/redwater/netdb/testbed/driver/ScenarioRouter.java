package net.redwater.netdb.testbed.driver;

import java.util.List;
import net.redwater.netdb.core.membership.roster.SlotSchedule;
import net.redwater.netdb.core.node.NodeOptions;
import net.redwater.netdb.core.node.RouterNode;
import net.redwater.netdb.core.routing.Floodfill;
import net.redwater.netdb.core.routing.FloodfillTable;
import net.redwater.netdb.testbed.history.RouterRecorder;
import net.redwater.netdb.testbed.hostile.Misbehavior;
import net.redwater.netdb.testbed.network.RouterLink;
import net.redwater.netdb.testbed.plan.Fault;
import net.redwater.netdb.testbed.plan.Plan;
import net.redwater.netdb.testbed.plan.PlannedRouter;
import net.redwater.netdb.testbed.plan.RandomStream;
import org.jspecify.annotations.Nullable;

/** Operates a {@link RouterMachine} with the identity, options and initial table that the plan gives its router. */
final class ScenarioRouter {
    private final RunContext context;
    private final PlannedRouter planned;
    private final RouterHost host;
    private final RouterRecorder recorder;
    private final @Nullable Misbehavior misbehavior;
    private final RouterMachine machine;
    private boolean needsTable;
    private long clockStepMillis;
    private boolean suspended;
    private boolean optedOut;

    ScenarioRouter(RunContext context, PlannedRouter planned, RouterHost host) {
        this.context = context;
        this.planned = planned;
        this.host = host;
        int index = planned.index();
        RouterLink link = context.linkModel.createLink(index, planned.isFirewalled(), planned.uplinkBytesPerSecond());
        recorder = context.history.createRecorder(index, host::getTimeMicros);
        misbehavior = context.plan.getFaults(index).stream().anyMatch(Fault::isHostile)
                ? new Misbehavior(RandomStream.MISBEHAVIOR
                        .createGenerator(context.plan.getScenario(), index)
                        .nextLong())
                : null;
        machine = new RouterMachine(index, host, link, context.plan, context.customizer, recorder, misbehavior);
        needsTable = planned.origin() == PlannedRouter.Origin.INITIAL || planned.isEstablishedOnArrival();
    }

    RouterHost getHost() {
        return host;
    }

    RouterRecorder getRecorder() {
        return recorder;
    }

    RouterMachine getMachine() {
        return machine;
    }

    /** Declares that an earlier host process has run this router, so that it starts from its disk and the seeds. */
    void markRestarted() {
        machine.markStarted();
        needsTable = false;
    }

    void applyState(FaultState state) {
        if (misbehavior != null) {
            misbehavior.setFloodfillMode(state.floodfillMode());
            misbehavior.setRelayMode(state.relayMode());
        }
        if (state.optedOut() != optedOut) {
            optedOut = state.optedOut();
            machine.killInstance();
        }
        if (state.crashed()) {
            machine.killInstance();
            return;
        }
        RouterMachine.Instance instance = machine.findInstance();
        long addedStepMillis = state.clockStepMillis() - clockStepMillis;
        clockStepMillis = state.clockStepMillis();
        if (instance == null) {
            suspended = false;
            instance = machine.startInstance(createSettings(state.diskIndex()), this::importInitialTable);
        } else {
            instance.process().stepClock(addedStepMillis);
        }
        if (state.suspended() != suspended) {
            suspended = state.suspended();
            instance.process().setSystemSuspended(suspended);
        }
        instance.process().setPaused(state.paused() || suspended);
    }

    /** Admits floodfills without probation. A router that is down learns of them from its peers when it returns. */
    void importFloodfills(List<Floodfill> floodfills) {
        RouterMachine.Instance instance = machine.findInstance();
        if (instance != null) {
            // A view lag ago on every clock, and equal on all routers: a new router adopts only entries with a
            // majority.
            long activationMillis = Plan.START_MILLIS
                    - context.plan.getScenario().network().clockSkewMillis()
                    - SlotSchedule.MAX_VIEW_LAG_MILLIS;
            instance.process()
                    .runTask(() -> instance.node().getMembership().importFloodfills(floodfills, activationMillis));
        }
    }

    /** After a restart the router has only its disk and the seeds, as in production. */
    private void importInitialTable(RouterNode node) {
        if (needsTable) {
            needsTable = false;
            FloodfillTable table = context.plan.deriveKnownTable(planned.index());
            node.getMembership()
                    .importTable(
                            table,
                            table.size() == context.plan.getInitialTable().size());
        }
    }

    private RouterMachine.StartSettings createSettings(int diskIndex) {
        NodeOptions options = planned.createConfig(context.plan.getScenario().network(), optedOut)
                .createNodeOptions(context.plan.getEndpoint(planned.index()), context.membershipCache);
        return new RouterMachine.StartSettings(
                context.plan.getNetwork(),
                context.plan.deriveRouterIdentity(planned.index()),
                options,
                planned.clockOffsetMillis() + clockStepMillis,
                diskIndex);
    }
}

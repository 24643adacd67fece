package net.redwater.netdb.testbed.driver;

import java.util.concurrent.atomic.LongAdder;
import net.redwater.netdb.core.membership.roster.MembershipCache;
import net.redwater.netdb.testbed.history.HostHistory;
import net.redwater.netdb.testbed.network.LinkModel;
import net.redwater.netdb.testbed.network.MissingLinks;
import net.redwater.netdb.testbed.network.Partition;
import net.redwater.netdb.testbed.plan.Group;
import net.redwater.netdb.testbed.plan.Plan;
import net.redwater.netdb.testbed.scenario.NetworkSettings;
import net.redwater.netdb.testbed.scenario.Range;
import org.jspecify.annotations.Nullable;

/**
 * What the agents of one process share. Agents only add to the counters and only read the timeline, which the driver
 * sets between two calls of {@link ScenarioHost#runUntil}.
 */
final class RunContext {
    final Plan plan;
    final HostHistory history;
    final NodeCustomizer customizer;
    final LinkModel linkModel;
    final MembershipCache membershipCache = new MembershipCache();
    final LongAdder savedServiceCount = new LongAdder();
    final OperationCounts lookupCounts = new OperationCounts();
    final OperationCounts publishCounts = new OperationCounts();
    private volatile @Nullable RunTimeline timeline;

    RunContext(Plan plan, HostHistory history, NodeCustomizer customizer) {
        this.plan = plan;
        this.history = history;
        this.customizer = customizer;
        NetworkSettings network = plan.getScenario().network();
        Range rttMillis = network.linkRttMillis();
        linkModel = new LinkModel(plan.getScenario().seed(), rttMillis.min(), rttMillis.max(), network.lossPercent());
        linkModel.setMissingLinks(new MissingLinks(
                plan.getScenario().seed(), network.missingLinkRouterPercent(), network.missingLinkPercent()));
    }

    /** Returns null until the end of the setup is decided. */
    @Nullable
    RunTimeline findTimeline() {
        return timeline;
    }

    void setTimeline(RunTimeline timeline) {
        for (Group group : plan.getPartitions()) {
            linkModel.addPartition(new Partition(
                    group.memberIndexes(),
                    timeline.toMicros(group.interval().fromMillis()),
                    timeline.toMicros(group.interval().untilMillis())));
        }
        this.timeline = timeline;
    }
}

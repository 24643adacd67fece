package net.redwater.netdb.core.tunnel;

import net.redwater.netdb.core.runtime.DeadlineTimer;
import net.redwater.netdb.core.tunnel.link.OutboundHandshake;
import net.redwater.netdb.core.tunnel.onion.BuildInitiator;
import net.redwater.netdb.core.tunnel.onion.OriginCipher;
import net.redwater.netdb.core.tunnel.onion.TunnelLimits;

/** One attempt to build a tunnel. A late build is raced by another but may still complete, since it may only be slow. */
final class TunnelBuild implements OutboundHandshake.Listener {
    /** The requests, replies and their acknowledgments, and the closing of the links. */
    static final int DATAGRAM_COUNT = 5 * TunnelLimits.RELAY_COUNT - 1;

    private final OriginContext context;
    private final TunnelPath path;
    private final BuildInitiator initiator;
    private final BuildScheduler scheduler;
    private final ManagedPool pool;
    private final OutboundHandshake handshake;
    private final DeadlineTimer timer;
    private final long startMillis;
    private boolean late;

    /** Sends the build request. */
    TunnelBuild(
            OriginContext context,
            TunnelPath path,
            BuildInitiator initiator,
            BuildScheduler scheduler,
            ManagedPool pool) {
        this.context = context;
        this.path = path;
        this.initiator = initiator;
        this.scheduler = scheduler;
        this.pool = pool;
        startMillis = context.getNowMillis();
        timer = new DeadlineTimer(context.environment(), this::handleTimeout);
        timer.setDeadline(startMillis + context.statistics().getRaceDelayMillis() + context.getExtensionMillis());
        context.statistics().recordBuildStart();
        path.firstHop().recordBuildRequest(startMillis);
        handshake = new OutboundHandshake(
                context.links(),
                context.selector().selectLinkEndpoint(path.getFirstRelay()),
                initiator.getLinkSecret(),
                initiator.getRequestRecords(),
                this);
    }

    TunnelPath getPath() {
        return path;
    }

    boolean isLate() {
        return late;
    }

    void abort() {
        timer.cancel();
        handshake.abort();
    }

    @Override
    public void handleAcknowledgment() {
        path.firstHop().recordAcknowledgment(context.getNowMillis());
    }

    @Override
    public void handleReply(byte[] replyRecords) {
        OriginCipher cipher = initiator.readReply(replyRecords);
        if (cipher == null) {
            // The timer keeps running, so that a relay that corrupts replies cannot speed up the drawing of paths.
            handshake.abort();
            return;
        }
        timer.cancel();
        long buildMillis = context.getNetRoundTripMillis(startMillis);
        // A late build may have waited out a pause of this router or of a relay, which is no part of the round trip.
        long roundTripMillis = Math.min(buildMillis, context.statistics().getRaceDelayMillis());
        context.statistics().recordBuildCompletion(buildMillis);
        context.firstHops().recordBuild(path);
        path.firstHop().recordBuild(context.getNowMillis());
        scheduler.handleBuildEnd(
                this,
                new OriginTunnel(
                        context,
                        path,
                        cipher,
                        listener -> handshake.establishLink(replyRecords, listener),
                        startMillis,
                        roundTripMillis,
                        pool));
    }

    @Override
    public void handleRefusal() {
        reportFailure(FirstHop.Failure.REFUSED_BUILD);
        pool.recordRefusedBuild();
        abort();
        scheduler.handleBuildEnd(this, null);
    }

    @Override
    public void handleUnresponsivePeer() {
        reportFailure(FirstHop.Failure.UNACKNOWLEDGED_BUILD);
    }

    private void handleTimeout() {
        if (late) {
            abort();
            scheduler.handleBuildEnd(this, null);
        } else {
            late = true;
            timer.setDeadline(startMillis + TunnelLimits.BUILD_TIMEOUT_MILLIS + context.getExtensionMillis());
            reportFailure(FirstHop.Failure.LATE_BUILD);
            scheduler.handleLateBuild();
        }
    }

    private void reportFailure(FirstHop.Failure failure) {
        if (!path.firstHop().hasBuiltSince(startMillis)) {
            context.firstHops().recordFailure(path.firstHop(), failure);
        }
    }
}

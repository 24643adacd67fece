package net.redwater.netdb.core.tunnel;

import net.redwater.netdb.core.tunnel.link.DeadlineTimer;
import net.redwater.netdb.core.tunnel.link.OutboundHandshake;
import net.redwater.netdb.core.tunnel.onion.BuildInitiator;
import net.redwater.netdb.core.tunnel.onion.OriginCipher;
import net.redwater.netdb.core.tunnel.onion.TunnelLimits;
import org.jspecify.annotations.Nullable;

/** One attempt to build a tunnel. A late build is raced by another but may still complete, since it may only be slow. */
final class TunnelBuild implements OutboundHandshake.Listener {
    private final OriginContext context;
    private final TunnelPath path;
    private final BuildInitiator initiator;
    private final Listener listener;
    private final OutboundHandshake handshake;
    private final DeadlineTimer timer;
    private final long startMillis;
    private final boolean retry;
    private boolean late;

    /** Receives the events of a build and then of its tunnel. */
    interface Listener extends OriginTunnel.Listener {
        void handleLateBuild();

        /** Reports that a relay has refused a build. Returns false if the build is to count as late. */
        boolean tolerateRefusedBuild();

        /** {@code tunnel} is null if the build timed out or was refused. */
        void handleBuildEnd(TunnelBuild build, @Nullable OriginTunnel tunnel);
    }

    TunnelBuild(OriginContext context, TunnelPath path, BuildInitiator initiator, boolean retry, Listener listener) {
        this.retry = retry;
        this.context = context;
        this.path = path;
        this.initiator = initiator;
        this.listener = listener;
        startMillis = context.getNowMillis();
        timer = new DeadlineTimer(context.environment(), this::handleTimeout);
        handshake = new OutboundHandshake(
                context.links(),
                path.firstHop().getContact().endpoint(),
                initiator.getLinkSecret(),
                initiator.getRequestRecords(),
                this);
    }

    void start() {
        context.statistics().recordBuildStart();
        timer.setDeadline(startMillis + context.statistics().getRaceDelayMillis());
        path.firstHop().recordBuildRequest(startMillis);
        handshake.start();
    }

    TunnelPath getPath() {
        return path;
    }

    /** Returns whether the purpose of this build is to test a first hop that is down. */
    boolean isRetry() {
        return retry;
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
        long nowMillis = context.getNowMillis();
        // A late build may have waited out a pause of this router or of a relay, which is no part of the round trip.
        long roundTripMillis =
                Math.min(nowMillis - startMillis, context.statistics().getRaceDelayMillis());
        context.statistics().recordBuildCompletion(nowMillis - startMillis);
        context.firstHops().recordConnectivity(path);
        path.firstHop().recordBuild(nowMillis);
        listener.handleBuildEnd(
                this,
                new OriginTunnel(
                        context,
                        path,
                        cipher,
                        linkListener -> handshake.establishLink(replyRecords, linkListener),
                        roundTripMillis,
                        listener));
    }

    @Override
    public void handleRefusal() {
        if (!late && !listener.tolerateRefusedBuild()) {
            reportLateBuild();
        }
        abandonBuild();
    }

    @Override
    public void handleUnresponsivePeer() {
        reportFailure(FirstHop.Failure.UNRESPONSIVE);
    }

    private void handleTimeout() {
        if (late) {
            abandonBuild();
        } else {
            reportLateBuild();
        }
    }

    private void reportLateBuild() {
        late = true;
        timer.setDeadline(startMillis + TunnelLimits.BUILD_TIMEOUT_MILLIS);
        reportFailure(FirstHop.Failure.FAILED_BUILD);
        listener.handleLateBuild();
    }

    private void abandonBuild() {
        abort();
        listener.handleBuildEnd(this, null);
    }

    private void reportFailure(FirstHop.Failure failure) {
        if (!path.firstHop().hasBuiltSince(startMillis)) {
            context.firstHops().recordFailure(path.firstHop(), failure);
        }
    }
}

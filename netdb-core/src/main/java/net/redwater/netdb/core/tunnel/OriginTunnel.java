package net.redwater.netdb.core.tunnel;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.exchange.RequestSealer;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.exchange.SealedRequest;
import net.redwater.netdb.core.overload.Priority;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.tunnel.link.Cell;
import net.redwater.netdb.core.tunnel.link.Link;
import net.redwater.netdb.core.tunnel.onion.Frame;
import net.redwater.netdb.core.tunnel.onion.FrameType;
import net.redwater.netdb.core.tunnel.onion.OriginCipher;
import net.redwater.netdb.core.tunnel.onion.Reassembler;
import net.redwater.netdb.core.tunnel.onion.TunnelLimits;
import org.jspecify.annotations.Nullable;

/** The origin's end of a built tunnel: sends requests and probes as cells, and matches the answers to them. */
final class OriginTunnel implements Tunnel, Link.Listener, TunnelMonitor.Listener {
    /** A request and its answer, each on every link. */
    static final int ROUND_TRIP_DATAGRAM_COUNT = 2 * TunnelLimits.RELAY_COUNT;

    /** Most fan-outs end within these times, and need no receipt. One with an upload waits for the fsyncs of most replicas. */
    private static final int RECEIPT_DELAY_MILLIS = 300;

    private static final int UPLOAD_RECEIPT_DELAY_MILLIS = 800;

    /** Until the first request, a padded probe has the cell size of a lookup. */
    private static final int INITIAL_PROBE_BYTES = 350;

    /** On a faster tunnel, most repairs end before the slowest 1% of the lookups. See journal/graded-redundancy.md. */
    private static final double MIN_HIGH_REDUNDANCY_QUANTILE = 0.75;

    private final OriginContext context;
    private final TunnelPath path;
    private final List<RecordKey> relayKeys;
    private final OriginCipher cipher;
    private final RequestSealer sealer;
    private final ManagedPool pool;
    private final Link link;
    private final TunnelMonitor monitor;
    private final LastRelayCheck lastRelayCheck;
    private final Reassembler reassembler = new Reassembler(SealedRequest.MAX_RESPONSE_BYTES);
    private final PendingRequests pendingRequests;
    private final long creationMillis;
    private final long expiryMillis;
    private long minRoundTripMillis;
    private int probeBytes = INITIAL_PROBE_BYTES;
    private int lastSequence;
    private boolean closed;

    OriginTunnel(
            OriginContext context,
            TunnelPath path,
            OriginCipher cipher,
            Function<Link.Listener, Link> linkFactory,
            long buildStartMillis,
            long roundTripMillis,
            ManagedPool pool) {
        this.context = context;
        this.path = path;
        relayKeys = path.relays().stream().map(Contact::routerKey).toList();
        this.cipher = cipher;
        this.pool = pool;
        sealer = context.exchange().createSealer();
        creationMillis = context.getNowMillis();
        expiryMillis = creationMillis
                + pool.getKind().generateLifetimeMillis(context.environment().random());
        link = linkFactory.apply(this);
        monitor = new TunnelMonitor(context, roundTripMillis, this);
        minRoundTripMillis = creationMillis - buildStartMillis;
        lastRelayCheck = new LastRelayCheck(context, this, pool);
        pendingRequests = new PendingRequests(context.environment(), this::handleLosses);
    }

    @Override
    public Cancellable send(Request request, Consumer<Response> callback) {
        if (closed) {
            return Cancellable.NONE;
        }
        if (context.exchange().getLoadControl().isSaturated()) {
            return context.environment().scheduler().schedule(0, () -> callback.accept(Response.RELAY_BUSY));
        }
        SealedRequest sealedRequest = sealer.sealRequest(request);
        int receiptDelayMillis = request.upload() == null ? RECEIPT_DELAY_MILLIS : UPLOAD_RECEIPT_DELAY_MILLIS;
        List<Frame> frames = Frame.splitMessage(getNextMessageId(), receiptDelayMillis, sealedRequest.encode());
        probeBytes = frames.get(0).payload().length;
        PendingRequests.Entry pending = pendingRequests.addEntry(
                frames, sealedRequest, request.timeoutMillis() + monitor.getProbeTimeoutMillis());
        frames.forEach(frame -> sendFrame(frame, frame.getRole()));
        pending.callback = callback;
        monitor.expectAnswer(receiptDelayMillis);
        return () -> cancelRequest(pending);
    }

    @Override
    public long getRoundTripMillis() {
        return monitor.getRoundTrip().getCurrentMillis();
    }

    @Override
    public QuantileRange getRoundTripQuantiles() {
        return pool.getRoundTripQuantiles(this);
    }

    @Override
    public boolean isWorking() {
        return getHealth().isWorking();
    }

    @Override
    public int getPendingRequestCount() {
        return pendingRequests.getCount();
    }

    @Override
    public List<RecordKey> getRelayKeys() {
        return relayKeys;
    }

    @Override
    public void handleCell(Link source, Cell cell) {
        Frame frame = cipher.openFrame(cell.sequence(), cell.body());
        PendingRequests.Entry pending = pendingRequests.findEntry(frame);
        TunnelHealth previousHealth = getHealth();
        if (frame.type() != FrameType.REFUSAL) {
            if (previousHealth.isOverdue() && frame.type() != FrameType.PROBE) {
                pool.recordLateAnswer();
            }
            if (pending != null && frame.fragmentIndex() == 0) {
                addRoundTripSample(pending.sentMillis + frame.delayMillis());
            }
            monitor.recordAnswer(frame);
            // A frame without an entry belongs to an earlier request, such as a receipt that its response has
            // overtaken.
            monitor.resumeTimeout(pending == null ? FirstHop.NEVER : pending.sentMillis + frame.delayMillis());
            pool.handleAnswer();
        }
        if (pending != null) {
            switch (frame.type()) {
                case MESSAGE -> handleFragment(pending, frame);
                case PROBE -> handleEcho(pending);
                case REFUSAL -> handleRefusal(pending, frame);
                case RECEIPT, UNSUPPORTED -> {}
            }
        }
        if (previousHealth == TunnelHealth.FAILED && getHealth().isWorking()) {
            pool.restoreTunnel(this);
        }
        if (getHealth() != previousHealth) {
            pool.handleHealthChange();
        } else if (frame.type() == FrameType.REFUSAL) {
            pool.scheduleMaintenance();
        }
    }

    @Override
    public void handleStall() {
        if (!pool.hasSeenLateAnswers()) {
            monitor.handleStall();
        }
    }

    @Override
    public void sendProbe(Cell.Role role, boolean padded) {
        Frame probe = Frame.createProbe(getNextMessageId(), padded ? probeBytes : 0);
        pendingRequests.addEntry(List.of(probe), null, 2 * monitor.getProbeTimeoutMillis());
        sendFrame(probe, role);
    }

    @Override
    public void sendKeepalive() {
        link.sendAcknowledgment();
    }

    @Override
    public boolean isPreferred() {
        return pool.getTunnels().indexOf(this) == 0;
    }

    @Override
    public void handleDegradation(FirstHop.@Nullable Failure failure) {
        if (failure != null) {
            context.firstHops().recordFailure(path.firstHop(), failure);
        }
        pool.handleDegradation(this);
    }

    TunnelPath getPath() {
        return path;
    }

    TunnelMonitor getMonitor() {
        return monitor;
    }

    TunnelHealth getHealth() {
        return monitor.getHealth();
    }

    /** Returns the shortest round trip so far. Unlike a mean, it excludes retransmissions, host stalls and the queues of a tunnel in use. */
    long getMinRoundTripMillis() {
        return minRoundTripMillis;
    }

    boolean isLastRelayDisconnected() {
        return lastRelayCheck.isDisconnected();
    }

    long getCreationMillis() {
        return creationMillis;
    }

    /** Returns the monotonic time from which the pool should replace this tunnel. */
    long getExpiryMillis() {
        return expiryMillis;
    }

    void close() {
        if (!closed) {
            closed = true;
            pendingRequests.close();
            monitor.stop();
            link.close();
            context.statistics().recordTunnelClose();
        }
    }

    private void addRoundTripSample(long startMillis) {
        monitor.getRoundTrip().addSample(context.getNetRoundTripMillis(startMillis));
        // The path delay is an estimate, and the minimum would retain its largest error.
        minRoundTripMillis = Math.min(minRoundTripMillis, context.getNowMillis() - startMillis);
    }

    private int getNextMessageId() {
        return (lastSequence + 1) & Frame.MAX_MESSAGE_ID;
    }

    /** A tunnel that has used all sequence numbers sends nothing, so its probes fail and it is replaced. */
    private void sendFrame(Frame frame, Cell.Role role) {
        if (lastSequence < Link.MAX_SEQUENCE) {
            lastSequence++;
            Cell.Redundancy redundancy =
                    frame.type() == FrameType.MESSAGE && getRoundTripQuantiles().min() >= MIN_HIGH_REDUNDANCY_QUANTILE
                            ? Cell.Redundancy.HIGH
                            : Cell.Redundancy.STANDARD;
            link.sendCell(new Cell(lastSequence, role, redundancy, cipher.sealFrame(lastSequence, frame)));
        }
    }

    private void handleFragment(PendingRequests.Entry pending, Frame frame) {
        byte[] message = reassembler.addFragment(0, frame);
        if (message == null || pending.request == null) {

            monitor.expectFragment();
            pendingRequests.recordFragment(pending, monitor.getFragmentTimeoutMillis());
        } else {
            Response response = pending.request.openResponse(message);
            pool.recordResponse();
            lastRelayCheck.handleResponse(pending.request.getTargetCount(), response);
            finishRequest(pending, response);
        }
    }

    private void handleEcho(PendingRequests.Entry pending) {
        // Only the echo of a probe is evidence about the first hop (R12).
        if (pending.request == null) {
            context.firstHops().recordConnectivity(path);
            if (pending.frames.get(0).payload().length > 0) {
                path.firstHop().recordEcho(context.getNowMillis());
            }
            pendingRequests.completeEntry(pending);
        }
    }

    private void handleRefusal(PendingRequests.Entry pending, Frame refusal) {
        if (pending.frames.get(0).payload().length == 0) {
            // No relay truncates a small probe, so one has altered it. That is no answer.
            return;
        }
        boolean wasRefusingAll = monitor.isRefusingAll();
        monitor.recordAnswer(refusal);
        // A tunnel counts once, or one hostile last relay could make the router leave its first hop (R14).
        if (!wasRefusingAll && monitor.isRefusingAll()) {
            context.firstHops().recordFailure(path.firstHop(), FirstHop.Failure.REFUSED_CELLS);
        }
        finishRequest(pending, Response.RELAY_BUSY);
    }

    /** Links do not retransmit without slack, so losses are then no evidence against a relay (O4). */
    private void handleLosses() {
        if (context.mayStart(Priority.OPTIONAL)) {
            monitor.handleLosses();
        }
    }

    private void finishRequest(PendingRequests.Entry pending, Response response) {
        pendingRequests.completeEntry(pending);
        Consumer<Response> callback = pending.callback;
        pending.callback = null;
        if (response.replies().isEmpty()) {
            pool.demoteTunnel(this);
        }
        if (callback != null) {
            callback.accept(response);
        }
    }

    private void cancelRequest(PendingRequests.Entry pending) {
        if (pending.callback != null && context.getNetRoundTripMillis(pending.sentMillis) > getRoundTripMillis()) {
            pool.demoteTunnel(this);
        }
        pending.callback = null;
    }
}

package net.redwater.netdb.core.exchange;

import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import net.redwater.netdb.core.overload.Flow;
import net.redwater.netdb.core.overload.LoadControl;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.record.RouterIdentity;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.runtime.Counter;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.wire.DatagramType;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.core.wire.MalformedMessageException;
import net.redwater.netdb.core.wire.RequestType;
import net.redwater.netdb.core.wire.VersionRange;
import org.jspecify.annotations.Nullable;

/** One router's part in exchanges: as origin, as last relay and as responder. See docs/protocol/exchange.md. */
public final class Exchange {
    /** The name of the counter of membership queries, retransmissions included. */
    public static final String MEMBERSHIP_QUERY_COUNTER = "membership_queries_sent";

    static final int MAX_RELAYED_REQUESTS = 1024;
    static final int MAX_RELAYED_ATTACHMENTS = 4;

    /** The limit of the replies and attachments that relayed requests hold. Half of it is left to those already admitted. */
    static final int MAX_RELAYED_BYTES = 16 << 20;

    private final Environment environment;
    private final LoadControl loadControl;
    private final byte[] prologue;
    private final LongFunction<@Nullable Endpoint> floodfillResolver;
    private final FanOutDispatcher dispatcher;
    private final QueryServer server;
    private final LongSupplier networkTimeMillis;
    private final ReplayGuard replayGuard;
    private final long ownPosition;
    private final RequestSealer floodfillSealer;

    private final Counter membershipQueries;
    private int relayedRequestCount;
    private int relayedByteCount;

    /** Creates an exchange without a bandwidth limit. */
    public Exchange(
            Environment environment,
            NetworkParameters parameters,
            RouterIdentity identity,
            LongFunction<@Nullable Endpoint> floodfillResolver) {
        this(
                environment,
                parameters,
                identity,
                floodfillResolver,
                LoadControl.createUnlimited(environment, parameters));
    }

    /** Creates an exchange whose wall clock has the network's time. */
    public Exchange(
            Environment environment,
            NetworkParameters parameters,
            RouterIdentity identity,
            LongFunction<@Nullable Endpoint> floodfillResolver,
            LoadControl loadControl) {
        this(environment, parameters, identity, floodfillResolver, loadControl, environment.clock()::getWallTimeMillis);
    }

    /**
     * {@code floodfillResolver} returns the endpoint of the floodfill at a position, or null if there is none. {@code
     * networkTimeMillis} is the median of the floodfills' clocks. Queries show it, so it must not depend on this router's clock.
     */
    public Exchange(
            Environment environment,
            NetworkParameters parameters,
            RouterIdentity identity,
            LongFunction<@Nullable Endpoint> floodfillResolver,
            LoadControl loadControl,
            LongSupplier networkTimeMillis) {
        this.environment = environment;
        this.loadControl = loadControl;
        this.floodfillResolver = floodfillResolver;
        prologue = parameters.createNoisePrologue();
        this.networkTimeMillis = networkTimeMillis;
        ownPosition = identity.key().getPosition();
        floodfillSealer = RequestSealer.createDirect(environment, prologue, identity.encryptionKeyPair());
        membershipQueries = environment
                .metrics()
                .getCounter(MEMBERSHIP_QUERY_COUNTER, "Membership queries sent, retransmissions included.");
        dispatcher = new FanOutDispatcher(environment, loadControl);
        replayGuard = new ReplayGuard(environment.clock(), networkTimeMillis, parameters.maxClockSkewMillis());
        server = new QueryServer(environment, loadControl, prologue, identity.encryptionKeyPair(), replayGuard);
    }

    /** Declares that this identity has never run. Otherwise queries that are dated before this process are refused as replays. */
    public void recordFirstStart() {
        replayGuard.recordFirstStart();
    }

    /** {@code supplier} returns by how much another router's estimate of the network's time may be behind this one's. */
    public void setMedianLagSupplier(LongSupplier supplier) {
        replayGuard.setMedianLagSupplier(supplier);
    }

    /** Sets the versions that UNSUPPORTED replies state. */
    public void setOwnVersions(VersionRange versions) {
        server.setOwnVersions(versions);
    }

    public LoadControl getLoadControl() {
        return loadControl;
    }

    /** Sets the handler of {@code type}. Queries of a type without a handler are dropped. */
    public void registerHandler(RequestType type, RequestHandler handler) {
        server.registerHandler(type, handler);
    }

    /** Returns the channel that sends from this router's own address, which its targets therefore learn (R11). */
    public DirectChannel getDirectChannel() {
        return this::sendDirect;
    }

    /** Returns the sealer for the requests of one tunnel, which its last relay executes. */
    public RequestSealer createSealer() {
        long backdatingMillis = environment.random().nextInt(ReplayGuard.MAX_BACKDATING_MILLIS);
        return RequestSealer.createRelayed(
                environment, prologue, () -> networkTimeMillis.getAsLong() - backdatingMillis);
    }

    /** Returns whether this router is below its limits of concurrent relayed requests and of their memory. */
    public boolean canRelay() {
        return relayedRequestCount < MAX_RELAYED_REQUESTS && relayedByteCount < MAX_RELAYED_BYTES / 2;
    }

    /**
     * Executes a request as the last relay of a tunnel. {@code responseConsumer} runs exactly once, after this call has
     * returned. A relay that is at its limit of concurrent requests responds with no replies. Queries and uploads are
     * charged to {@code flow}.
     *
     * @throws MalformedMessageException if {@code encodedRequest} is not an output of {@link SealedRequest#encode}
     */
    public void relayRequest(byte[] encodedRequest, Flow flow, Consumer<byte[]> responseConsumer) {
        FanOutPlan plan = FanOutPlan.decode(encodedRequest);
        if (!QueryNonces.isExpiring(plan.nonce())) {
            // Targets would take its queries for this router's own.
            throw new MalformedMessageException("the nonce of a relayed request lacks the flag of expiry");
        }
        boolean admitted = canRelay();
        relayedRequestCount++;
        FanOut fanOut = new FanOut(
                dispatcher,
                plan,
                Math.min(plan.attachmentLimit(), MAX_RELAYED_ATTACHMENTS),
                index -> admitted
                        ? floodfillResolver.apply(plan.targets().get(index).position())
                        : null,
                flow,
                new FanOut.Listener() {
                    private int retainedByteCount;

                    @Override
                    public boolean tryRetainBytes(int byteCount) {
                        if (relayedByteCount + byteCount > MAX_RELAYED_BYTES) {
                            return false;
                        }
                        retainedByteCount += byteCount;
                        relayedByteCount += byteCount;
                        return true;
                    }

                    @Override
                    public void handleResult(FanOutResult result) {
                        responseConsumer.accept(result.encode());
                    }

                    @Override
                    public void handleClose() {
                        relayedRequestCount--;
                        relayedByteCount -= retainedByteCount;
                    }
                });
        fanOut.start();
    }

    /** Handles a whole datagram whose first byte is {@code type}, or throws {@link MalformedMessageException}. */
    public void handleDatagram(Endpoint source, DatagramType type, byte[] datagram) {

        switch (type) {
            case QUERY -> server.handleQuery(source, QueryDatagram.decode(datagram));
            case PULL -> server.handlePull(source, FragmentRequest.decode(datagram));
            case UPLOAD -> server.handleUpload(source, BlobFragment.decode(datagram));
            case REPLY -> dispatcher.handleReply(source, ReplyDatagram.decode(datagram));
            case BUSY -> dispatcher.handleBusy(source, BusyDatagram.decode(datagram));
            case ATTACHMENT -> dispatcher.handleAttachment(source, BlobFragment.decode(datagram));
            case UPLOAD_REQUEST -> dispatcher.handleUploadRequest(source, FragmentRequest.decode(datagram));
            default -> throw new IllegalArgumentException("type " + type + " does not belong to an exchange");
        }
    }

    private Cancellable sendDirect(Request request, IntPredicate extraQueryLimit, Consumer<Response> callback) {
        SealedRequest sealedRequest = selectDirectSealer(request).sealRequest(request);
        FanOut fanOut = new FanOut(
                dispatcher,
                sealedRequest.getPlan(),
                request.attachmentLimit(),
                index -> request.targets().get(index).floodfill().endpoint(),
                null,
                result -> callback.accept(sealedRequest.openResult(result)));
        fanOut.getQuerySender().setExtraQueryLimit(extraQueryLimit);
        if (request.targets().stream().anyMatch(target -> target.payload()[0] == RequestType.MEMBERSHIP.getCode())) {
            fanOut.getQuerySender().setTransmissionListener(membershipQueries::increment);
        }
        fanOut.start();
        return fanOut;
    }

    /**
     * A floodfill's address is public, so it uses its own key, which authenticates it. Any other router uses a new key for each
     * request, which cannot link its addresses.
     */
    private RequestSealer selectDirectSealer(Request request) {
        boolean isAuthenticated = floodfillResolver.apply(ownPosition) != null
                || request.targets().stream()
                        .map(target -> RequestType.find(target.payload()))
                        .anyMatch(type -> type != null && type.isForFloodfillsOnly());
        return isAuthenticated
                ? floodfillSealer
                : RequestSealer.createDirect(
                        environment, prologue, environment.crypto().generateAgreementKeyPair(environment.random()));
    }
}

package net.redwater.netdb.core.exchange;

import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.overload.Flow;
import net.redwater.netdb.core.overload.LoadControl;
import net.redwater.netdb.core.overload.Priority;
import net.redwater.netdb.core.overload.TrafficClass;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.wire.DatagramType;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.core.wire.Extensions;
import net.redwater.netdb.core.wire.RequestType;
import org.jspecify.annotations.Nullable;

/** The responder's state for one query: enough to repeat its reply, serve its attachment and receive its upload. */
final class ServedQuery implements IncomingRequest {
    /** A reply within this time of its query is a sample of the round trip. The clock may tick during any handler. */
    private static final long MAX_PROMPT_REPLY_MILLIS = 1;

    /** After this time the fragments that were to follow a query are requested, as far as they are missing. */
    private static final long FOLLOWING_UPLOAD_TIMEOUT_MILLIS = 50;

    private final ServerContext context;
    private final Environment environment;
    private final Endpoint source;
    private final QueryDatagram query;
    private final long receivedAtMillis;

    private final Plaintext plaintext;
    private final IntConsumer memoryAccount;

    /** The address token that {@code source} is sent. */
    private final long token;

    private @Nullable Flow flow;
    private boolean shed;
    private Extensions replyExtensions = Extensions.NONE;
    private byte @Nullable [] sealedReply;
    private byte @Nullable [] attachment;
    private long attachmentDelayMillis;
    private boolean refused;
    private int pullCount;
    private boolean attachmentPending;
    private boolean attachmentSent;
    private @Nullable FragmentRequest waitingPull;
    private @Nullable PendingUpload pendingUpload;

    /** What the decryption of a query yields. */
    record Plaintext(byte[] payload, Extensions extensions, QueryCipher queryCipher, RequestCipher requestCipher) {}

    private record PendingUpload(BlobAssembler assembler, Consumer<byte[]> callback, Cancellable timer) {}

    /** {@code memoryAccount} receives the size in bytes of each further array that this query retains. */
    ServedQuery(
            ServerContext context,
            Endpoint source,
            QueryDatagram query,
            Plaintext plaintext,
            IntConsumer memoryAccount) {
        this.context = context;
        environment = context.environment();
        this.source = source;
        this.query = query;
        this.plaintext = plaintext;
        this.memoryAccount = memoryAccount;
        receivedAtMillis = environment.clock().getMonotonicMillis();

        token = context.tokens().issueToken(source);
    }

    /** Answers UNSUPPORTED, unless the query has been answered. {@code ownExtensions} state this router's versions. */
    void refuseAsUnsupported(Extensions ownExtensions) {
        sendReply(true, ReplyContent.createUnsupported(ownExtensions), null, 0);
    }

    /** Returns whether a direct query of the last {@code maxAgeMillis} still awaits its pull or its upload. */
    boolean isDirectTransferPending(long maxAgeMillis) {
        return !QueryNonces.isExpiring(query.nonce())
                && ((attachment != null && !attachmentSent) || pendingUpload != null)
                && environment.clock().getMonotonicMillis() - receivedAtMillis < maxAgeMillis;
    }

    /** Returns whether the query was refused with a BUSY datagram, so that nothing about it needs to be remembered. */
    boolean isShed() {
        return shed;
    }

    @Override
    public boolean isBridged() {
        return query.hasFlag(QueryDatagram.BRIDGED_FLAG);
    }

    @Override
    public Endpoint getSource() {
        return source;
    }

    @Override
    public byte[] getSessionKey() {
        return query.ephemeralKey();
    }

    @Override
    public byte[] getPayload() {
        return plaintext.payload();
    }

    @Override
    public Priority getPriority() {
        return query.priority();
    }

    @Override
    public Extensions getExtensions() {
        return plaintext.extensions();
    }

    @Override
    public void setReplyExtensions(Extensions extensions) {
        replyExtensions = extensions;
    }

    @Override
    public boolean requestAdmission(long key) {
        LoadControl loadControl = context.loadControl();
        flow = loadControl.createFlow(classifyReply(false), key, source);
        shed = !admitOrRefuse(flow);
        return !shed;
    }

    @Override
    public void reply(byte[] payload, byte @Nullable [] attachment) {
        if (!attachmentPending) {
            sendReply(false, createContent(payload), attachment, 0);
        } else if (attachment != null) {
            supplyAttachment(attachment);
        }
    }

    @Override
    public void announceAttachment(long delayMillis) {
        sendReply(false, createContent(new byte[0]), null, Math.max(1, delayMillis));
    }

    @Override
    public void refuse(byte[] payload) {
        sendReply(true, createContent(payload), null, 0);
    }

    @Override
    public void shedHotKeyQuery() {
        shed = true;
        context.refusals().sendBusy(source, query.queryId(), true);
    }

    @Override
    public boolean isUploadSentToAll() {
        return query.hasFlag(QueryDatagram.NO_FLOOD_FLAG);
    }

    @Override
    public void requestUpload(Consumer<byte[]> callback) {
        if (sealedReply != null || pendingUpload != null) {
            return;
        }
        if (query.upload() != null && isTokenValid(query.token())) {
            // The handler may call this from a timer.
            byte[] carriedUpload = query.upload();
            environment.runDeferredTask(() -> deliverUpload(carriedUpload, callback));
            return;
        }
        Runnable requester = () -> sendLatestDatagram(flow != null, false);
        if (query.hasFlag(QueryDatagram.UPLOAD_FOLLOWS_FLAG)) {
            Cancellable timer = environment.scheduler().schedule(FOLLOWING_UPLOAD_TIMEOUT_MILLIS, requester);
            pendingUpload = new PendingUpload(new BlobAssembler(), callback, timer);
        } else {
            pendingUpload = new PendingUpload(new BlobAssembler(), callback, Cancellable.NONE);
            requester.run();
        }
    }

    /** Handles a query with the same source and ID, without decrypting it and without calling the handler again. */
    void handleRetransmission(QueryDatagram repeatedQuery) {
        // A shorter datagram must not trigger the reply to a longer one (R13).
        // Behind a queue the first reply is more likely late than lost. Only upkeep, such as a probe, cannot risk that.
        if (repeatedQuery.sealedPayload().length == query.sealedPayload().length
                && (query.priority() == Priority.UPKEEP
                        || !(isCongested() || context.loadControl().hasStandingQueue()))) {
            sendLatestDatagram(false, true);
        }
    }

    void handlePull(FragmentRequest pull) {
        if ((attachment != null || attachmentPending)
                && isTokenValid(pull.token())
                && pullCount < FragmentRequest.MAX_COUNT_PER_BLOB) {
            pullCount++;
            waitingPull = pull;
            serveWaitingPull();
        }
    }

    void handleUpload(BlobFragment fragment) {
        PendingUpload upload = pendingUpload;
        if (upload == null || !isTokenValid(fragment.token())) {
            return;
        }
        byte[] sealedUpload = upload.assembler().addFragment(fragment);
        if (sealedUpload == null) {
            memoryAccount.accept(fragment.data().length);
        } else {
            endUpload();
            deliverUpload(sealedUpload, upload.callback());
        }
    }

    private void endUpload() {
        if (pendingUpload != null) {
            pendingUpload.timer().cancel();
            pendingUpload = null;
        }
    }

    private void deliverUpload(byte[] sealedUpload, Consumer<byte[]> callback) {
        byte[] upload = plaintext.requestCipher().openUpload(sealedUpload);
        if (upload != null) {
            callback.accept(upload);
        }
    }

    private boolean isTokenValid(long presentedToken) {
        return presentedToken == token || context.tokens().isValid(source, presentedToken);
    }

    private void supplyAttachment(byte[] announcedAttachment) {
        Request.requireInRange("attachment length", announcedAttachment.length, 0, Request.MAX_BLOB_BYTES);
        attachmentPending = false;
        attachment = announcedAttachment;
        memoryAccount.accept(announcedAttachment.length);
        getFlow().chargeOffer(announcedAttachment.length + CryptoSuite.TAG_BYTES);
        serveWaitingPull();
    }

    private void serveWaitingPull() {
        if (attachment != null && waitingPull != null) {
            getFlow().recordPull();
            waitingPull.sendFragments(environment.transport(), source, DatagramType.ATTACHMENT, sealAttachment());
            waitingPull = null;
        }
    }

    /** Seals on demand, because most offers are never pulled. Repeating it yields the same ciphertext. */
    private byte[] sealAttachment() {
        attachmentSent = true;
        return plaintext
                .queryCipher()
                .sealAttachment(Objects.requireNonNull(sealedReply), Objects.requireNonNull(attachment));
    }

    private ReplyContent createContent(byte[] payload) {
        return new ReplyContent(ReplyContent.Status.SERVED, payload, replyExtensions);
    }

    private void sendReply(
            boolean refused, ReplyContent content, byte @Nullable [] offeredAttachment, long delayMillis) {
        int attachmentLength = offeredAttachment == null ? 0 : offeredAttachment.length;
        Request.requireInRange(
                "reply payload length",
                content.encode().length,
                0,
                QueryDatagram.getMaxReplyPayloadBytes(query.sealedPayload()));
        Request.requireInRange("attachment length", attachmentLength, 0, Request.MAX_BLOB_BYTES);
        if (sealedReply != null || shed) {
            return;
        }
        sealedReply = plaintext.queryCipher().sealReply(environment.random(), content);
        attachmentDelayMillis = delayMillis;
        attachmentPending = delayMillis > 0;
        attachment = offeredAttachment;
        this.refused = refused;
        endUpload();
        memoryAccount.accept(sealedReply.length + attachmentLength);
        sendLatestDatagram(flow != null, false);
    }

    /** Sends the UPLOAD_REQUEST or the REPLY, if there is one. A {@code repeated} REPLY only offers its attachment. */
    private void sendLatestDatagram(boolean admitted, boolean repeated) {
        if (pendingUpload != null) {
            if (admitted || admitOrRefuse(getFlow())) {
                sendDatagram(new FragmentRequest(
                                query.queryId(),
                                token,
                                pendingUpload.assembler().getMissingMask())
                        .encode(DatagramType.UPLOAD_REQUEST));
            }
        } else if (sealedReply != null && refused) {
            context.refusals().sendRefusal(source, encodeReply(ReplyDatagram.REFUSED_FLAG, repeated, null));
        } else if (sealedReply != null && (admitted || admitOrRefuse(getFlow()))) {
            sendAnswer(sealedReply, repeated);
        }
    }

    private void sendAnswer(byte[] ciphertext, boolean repeated) {
        boolean offered = attachment != null || attachmentPending;
        int attachmentBytes = attachment == null ? 0 : attachment.length + CryptoSuite.TAG_BYTES;
        boolean fitsIntoReply = attachment != null && ReplyDatagram.canCarry(ciphertext, attachmentBytes);
        // A congested share sends an attachment only for a PULL, which the fan-out then defers until it has a quorum.
        boolean pulled = offered
                && !repeated
                && query.hasFlag(QueryDatagram.PULL_FLAG)
                && (query.isPadded() ? fitsIntoReply : isTokenValid(query.token()))
                && (attachmentPending || !getFlow().isCongested());
        int flags = (offered ? ReplyDatagram.OFFER_FLAG : 0) | (pulled ? ReplyDatagram.PULLED_FLAG : 0);
        if (pulled && fitsIntoReply) {
            sendDatagram(encodeReply(flags, false, sealAttachment()));
            return;
        }
        sendDatagram(encodeReply(flags, repeated, null));
        if (attachment != null) {
            getFlow().chargeOffer(attachmentBytes);
        }
        if (pulled) {
            waitingPull = new FragmentRequest(query.queryId(), token, FragmentRequest.ALL_FRAGMENTS);
            serveWaitingPull();
        }
    }

    private byte[] encodeReply(int flags, boolean repeated, byte @Nullable [] sealedAttachment) {
        boolean deferred = repeated
                || query.hasFlag(QueryDatagram.REPEATED_FLAG)
                || environment.clock().getMonotonicMillis() - receivedAtMillis > MAX_PROMPT_REPLY_MILLIS;
        return new ReplyDatagram(
                        query.queryId(),
                        flags | (deferred ? ReplyDatagram.DEFERRED_FLAG : 0),
                        attachmentDelayMillis,
                        token,
                        Objects.requireNonNull(sealedReply),
                        sealedAttachment)
                .encode();
    }

    private void sendDatagram(byte[] datagram) {
        getFlow().chargeDatagram(datagram.length);
        environment.transport().send(source, datagram);
    }

    private boolean admitOrRefuse(Flow account) {
        boolean admitted = account.admitRequest(query.getRank());
        if (!admitted) {
            context.refusals().sendBusy(source, query.queryId(), false);
        }
        return admitted;
    }

    /** A query of an unknown type has no flow. */
    private boolean isCongested() {
        return RequestType.find(getPayload()) != null && getFlow().isCongested();
    }

    private Flow getFlow() {
        if (flow == null) {
            LoadControl loadControl = context.loadControl();
            flow = loadControl.createFlow(classifyReply(attachment != null), source);
        }
        return flow;
    }

    /** A bridged query gets no share that is reserved for the bridge as a floodfill. */
    private TrafficClass classifyReply(boolean hasAttachment) {
        RequestType type = RequestType.of(getPayload());
        return isBridged()
                ? TrafficClass.of(type, hasAttachment)
                : context.loadControl().classifyReply(type, source, hasAttachment);
    }
}

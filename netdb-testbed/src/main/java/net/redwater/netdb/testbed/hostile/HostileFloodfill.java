package net.redwater.netdb.testbed.hostile;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import net.redwater.netdb.core.attestation.AttestQuery;
import net.redwater.netdb.core.attestation.Attester;
import net.redwater.netdb.core.attestation.Challenge;
import net.redwater.netdb.core.attestation.KeyCapacity;
import net.redwater.netdb.core.directory.DirectoryReply;
import net.redwater.netdb.core.directory.LookupQuery;
import net.redwater.netdb.core.directory.Referral;
import net.redwater.netdb.core.directory.StoreQuery;
import net.redwater.netdb.core.exchange.IncomingRequest;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.exchange.RequestHandler;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.record.RejectionReason;
import net.redwater.netdb.core.record.RouterIdentity;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.record.VersionStamp;
import net.redwater.netdb.core.routing.ReplicaGroups;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.wire.RequestType;
import org.jspecify.annotations.Nullable;

/** Serves directory requests as a {@link MisbehaviorMode} says, in front of the production handlers. */
final class HostileFloodfill {
    private static final int RETRY_AFTER_MILLIS = 5000;

    /** The reply to a reconciliation request that finds nothing to list or fetch. */
    private static final byte[] NOTHING_ATTACHED = {};

    private final Environment environment;
    private final RandomGenerator random;
    private final VersionArchive archive;
    private final RecordForger forger;
    private final Attester attester;
    private final HostileProxy proxy;

    HostileFloodfill(
            Environment environment, NetworkParameters parameters, RouterIdentity identity, RandomGenerator random) {
        this.environment = environment;
        this.random = random;
        archive = new VersionArchive(environment, parameters);
        forger = new RecordForger(environment, parameters, random, archive);
        // With no bandwidth to spare, it demands the longest interval of every proxy.
        attester = new Attester(
                environment, parameters.networkId(), identity.signingKeyPair(), new KeyCapacity(() -> 0), () -> 0);
        proxy = new HostileProxy(random);
    }

    static boolean isDirectoryRequest(RequestType type) {
        return type.getCode() < RequestType.MEMBERSHIP.getCode();
    }

    /** Serves one directory request. {@code mode} is null for honest service, and never {@code MIXED}. */
    void handleRequest(@Nullable MisbehaviorMode mode, IncomingRequest request, RequestHandler honestHandler) {
        if (mode != null && mode.isEvasive() && !AuditMark.isMarked(request)) {
            handleRequest(
                    mode == MisbehaviorMode.EVASIVE_DROP ? MisbehaviorMode.DROP : MisbehaviorMode.STALL,
                    request,
                    honestHandler);
        } else if (mode == MisbehaviorMode.INVALID_ATTACHMENT && isRead(RequestType.of(request.getPayload()))) {
            offerInvalidAttachment(request);
        } else if (mode != null && !MisbehaviorMode.getCommonModes().contains(mode)) {
            handleRequest(null, request, honestHandler);
        } else if (mode == MisbehaviorMode.STALL) {
            honestHandler.handleRequest(new StalledRequest(request, MisbehaviorMode.generateStallMillis(random)));
        } else if (mode == MisbehaviorMode.BUSY) {
            request.refuse(new DirectoryReply.Busy(RETRY_AFTER_MILLIS).encode());
        } else if (mode != MisbehaviorMode.DROP) {
            switch (RequestType.of(request.getPayload())) {
                case LOOKUP -> handleLookup(mode, request, honestHandler);
                case ATTEST -> handleAttest(mode, request, honestHandler);
                case PROXY -> proxy.handleRequest(mode, request, honestHandler);
                case STORE, FLOOD -> handleStore(mode, request, honestHandler);
                default -> handleReconciliation(mode, request, honestHandler);
            }
        }
    }

    private static boolean isRead(RequestType type) {
        return type == RequestType.LOOKUP || type == RequestType.ATTEST || type == RequestType.PROXY;
    }

    private void offerInvalidAttachment(IncomingRequest request) {
        if (random.nextBoolean()) {
            request.announceAttachment(Request.MAX_TIMEOUT_MILLIS);
        } else {
            byte[] attachment = new byte[Request.MAX_BLOB_BYTES];
            random.nextBytes(attachment);
            request.reply(new byte[1], attachment);
        }
    }

    private void handleLookup(@Nullable MisbehaviorMode mode, IncomingRequest request, RequestHandler honestHandler) {
        answerQuery(
                mode,
                request,
                honestHandler,
                LookupQuery.decode(request.getPayload()).routingKey(),
                DirectoryReply.Answer::encode);
    }

    private void handleAttest(@Nullable MisbehaviorMode mode, IncomingRequest request, RequestHandler honestHandler) {
        Challenge challenge = AttestQuery.decode(request.getPayload()).challenge();
        answerQuery(
                mode,
                request,
                honestHandler,
                challenge.routingKey(),
                answer -> attester.createReply(challenge, answer));
    }

    private void answerQuery(
            @Nullable MisbehaviorMode mode,
            IncomingRequest request,
            RequestHandler honestHandler,
            RoutingKey routingKey,
            Function<DirectoryReply.Answer, byte[]> encoder) {
        if (mode == null) {
            honestHandler.handleRequest(archive.observeRecords(routingKey, request));
            return;
        }
        List<SignedRecord> versions = archive.getVersions(routingKey);
        if (mode == MisbehaviorMode.FORGE) {
            RecordForger.Forgery forgery = forger.createForgery(routingKey);
            request.reply(encoder.apply(createAnswer(forgery.stamp())), forgery.attachment());
        } else if (mode == MisbehaviorMode.NOT_FOUND || versions.isEmpty()) {
            request.reply(encoder.apply(createAnswer(VersionStamp.NONE)), null);
        } else {
            // ACK_AND_DROP also answers from the archive, because reconciliation refills the honest store.
            SignedRecord record =
                    mode == MisbehaviorMode.STALE ? selectStaleVersion(versions) : versions.get(versions.size() - 1);
            request.reply(encoder.apply(createAnswer(record.getStamp())), record.getBytes());
        }
    }

    /** Alternates at random between the oldest version, which may have expired, and the oldest that is still valid. */
    private SignedRecord selectStaleVersion(List<SignedRecord> versions) {
        boolean expiredAllowed = random.nextBoolean();
        long nowMillis = environment.clock().getWallTimeMillis();
        return versions.stream()
                .filter(record -> expiredAllowed || !record.getHeader().isExpired(nowMillis))
                .findFirst()
                .orElse(versions.get(0));
    }

    /** Every hostile answer carries a false referral too. */
    private DirectoryReply.Answer createAnswer(VersionStamp stamp) {
        return new DirectoryReply.Answer(
                stamp,
                ReplicaGroups.ALL_GROUPS,
                new Referral(Referral.MAX_PROXY_COUNT, 100),
                environment.clock().getWallTimeMillis());
    }

    private void handleStore(@Nullable MisbehaviorMode mode, IncomingRequest request, RequestHandler honestHandler) {
        StoreQuery query = StoreQuery.decode(request.getPayload());
        RoutingKey routingKey = query.routingKey();
        IncomingRequest observedRequest = archive.observeRecords(routingKey, request);
        if (mode == MisbehaviorMode.ACK_AND_DROP) {
            // The upload goes to one replica at a time, so taking it without flooding also delays the honest ones.
            request.requestUpload(upload -> {});
            request.reply(new DirectoryReply.Stored(false).encode(), null);
        } else if (query.isClaim()
                && RequestType.of(request.getPayload()) == RequestType.STORE
                && (mode == MisbehaviorMode.STALE
                        || mode == MisbehaviorMode.NOT_FOUND
                        || (mode == MisbehaviorMode.FORGE && random.nextBoolean()))) {
            // It grants the claim without keeping a fence, and shows what it would show a lookup.
            answerQuery(
                    mode,
                    request,
                    honestHandler,
                    query.getRecordKey(),
                    answer -> new DirectoryReply.Stored(false, answer.stamp(), false, false).encode());
        } else if (mode == MisbehaviorMode.FORGE && RequestType.of(request.getPayload()) == RequestType.STORE) {
            request.reply(
                    new DirectoryReply.Rejected(RejectionReason.ROLLED_BACK).encode(),
                    forger.createForgery(query.getRecordKey()).attachment());
        } else {
            honestHandler.handleRequest(observedRequest);
        }
    }

    private void handleReconciliation(
            @Nullable MisbehaviorMode mode, IncomingRequest request, RequestHandler honestHandler) {
        if (mode == null) {
            honestHandler.handleRequest(request);
        } else if (mode == MisbehaviorMode.FORGE) {
            honestHandler.handleRequest(new TamperedRequest(request));
        } else {
            request.reply(NOTHING_ATTACHED, null);
        }
    }

    /** Delays the honest handler's reply, refusal or upload request. An announcement of an attachment is not delayed. */
    private final class StalledRequest extends ForwardingRequest {
        private final long delayMillis;

        StalledRequest(IncomingRequest delegate, long delayMillis) {
            super(delegate);
            this.delayMillis = delayMillis;
        }

        @Override
        public void reply(byte[] payload, byte @Nullable [] attachment) {
            environment.scheduler().schedule(delayMillis, () -> super.reply(payload, attachment));
        }

        @Override
        public void refuse(byte[] payload) {
            environment.scheduler().schedule(delayMillis, () -> super.refuse(payload));
        }

        @Override
        public void requestUpload(Consumer<byte[]> callback) {
            environment.scheduler().schedule(delayMillis, () -> super.requestUpload(callback));
        }
    }

    /** Flips a bit in the honest handler's attachment. */
    private final class TamperedRequest extends ForwardingRequest {
        TamperedRequest(IncomingRequest delegate) {
            super(delegate);
        }

        @Override
        public void reply(byte[] payload, byte @Nullable [] attachment) {
            byte[] altered = attachment == null ? null : attachment.clone();
            if (altered != null) {
                RecordForger.flipRandomBit(altered, 0, altered.length, random);
            }
            super.reply(payload, altered);
        }
    }
}

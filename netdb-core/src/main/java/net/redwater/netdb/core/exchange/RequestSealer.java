package net.redwater.netdb.core.exchange;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import net.redwater.netdb.core.crypto.AgreementKeyPair;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.crypto.NoiseN;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.runtime.Environment;
import org.jspecify.annotations.Nullable;

/**
 * Encrypts requests under one key pair, so that each floodfill costs one key agreement on each side, and not one per
 * query. A floodfill can link the queries of one sealer, so a sealer for relayed requests must serve a single tunnel.
 */
public final class RequestSealer {
    /** Holds the secrets of all floodfills in a network of up to about 10,000. */
    private static final int MAX_SECRET_COUNT = 16_384;

    /** A clock that falls this far behind the last nonce has been corrected. Nonces must grow, so a new key is needed. */
    private static final long MAX_CLOCK_REGRESSION_MILLIS = 2000;

    private final Environment environment;
    private final byte[] prologue;
    private final Supplier<AgreementKeyPair> keyPairSupplier;
    private final LongSupplier clockMillis;
    private final boolean expires;
    private @Nullable Session session;
    private long nonce;

    private record Session(AgreementKeyPair keyPair, SecretCache secrets) {}

    private RequestSealer(
            Environment environment,
            byte[] prologue,
            Supplier<AgreementKeyPair> keyPairSupplier,
            LongSupplier clockMillis,
            boolean expires) {
        this.environment = environment;
        this.prologue = prologue;
        this.keyPairSupplier = keyPairSupplier;
        this.clockMillis = clockMillis;
        this.expires = expires;
    }

    /** Targets compare {@code clockMillis} with the network's time, and answer each query of this sealer only once. */
    static RequestSealer createRelayed(Environment environment, byte[] prologue, LongSupplier clockMillis) {
        return new RequestSealer(
                environment,
                prologue,
                () -> environment.crypto().generateAgreementKeyPair(environment.random()),
                clockMillis,
                true);
    }

    /** Direct queries do not expire, because a router learns the network's time from them. Their nonces only count. */
    static RequestSealer createDirect(Environment environment, byte[] prologue, AgreementKeyPair keyPair) {
        long startMillis = environment.clock().getMonotonicMillis();
        return new RequestSealer(
                environment,
                prologue,
                () -> keyPair,
                () -> environment.clock().getMonotonicMillis() - startMillis,
                false);
    }

    public SealedRequest sealRequest(Request request) {
        CryptoSuite crypto = environment.crypto();
        long timeMillis = clockMillis.getAsLong();
        if (session == null || timeMillis < QueryNonces.getTimeMillis(nonce) - MAX_CLOCK_REGRESSION_MILLIS) {
            session = new Session(keyPairSupplier.get(), new SecretCache(environment, MAX_SECRET_COUNT));
            nonce = QueryNonces.getInitial(expires);
        }
        nonce = QueryNonces.computeNext(nonce, timeMillis, expires);

        byte[] requestSecret = environment.generateRandomBytes(RequestCipher.SECRET_BYTES);
        RequestCipher requestCipher = new RequestCipher(crypto, requestSecret);
        List<ByteBuffer> payloads = new ArrayList<>();
        List<byte[]> sealedPayloads = new ArrayList<>();
        List<FanOutPlan.SealedTarget> sealedTargets =
                new ArrayList<>(request.targets().size());
        List<QueryCipher> ciphers = new ArrayList<>(request.targets().size());
        int spareMask = 0;
        for (Request.Target target : request.targets()) {
            byte[] payload = target.encodePayload();
            int payloadIndex = payloads.indexOf(ByteBuffer.wrap(payload));
            if (payloadIndex < 0) {
                payloadIndex = payloads.size();
                payloads.add(ByteBuffer.wrap(payload));
                sealedPayloads.add(requestCipher.sealPayload(payloadIndex, payload));
            }
            int targetIndex = ciphers.size();
            QueryCipher cipher = new QueryCipher(
                    crypto,
                    getSecret(session, target.floodfill()),
                    nonce + targetIndex,
                    sealedPayloads.get(payloadIndex));
            ciphers.add(cipher);
            sealedTargets.add(new FanOutPlan.SealedTarget(
                    target.floodfill().getPosition(), cipher.maskSecret(requestSecret), payloadIndex));
            spareMask |= target.spare() ? 1 << targetIndex : 0;
        }
        FanOutPlan plan = new FanOutPlan(
                session.keyPair().getPublicKey(),
                nonce,
                sealedPayloads,
                sealedTargets,
                spareMask,
                request.rules(),
                request.attachmentLimit(),
                request.upload() == null ? null : requestCipher.sealUpload(request.upload()),
                request.uploadToAll(),
                request.timeoutMillis(),
                request.priority());
        return new SealedRequest(request.targets(), ciphers, plan);
    }

    /** A floodfill that announced a key of low order gets a random secret, so it can neither read nor reply. */
    private byte[] getSecret(Session current, Contact floodfill) {
        long tag = current.secrets().computeTag(floodfill.encryptionKey());
        byte[] secret = current.secrets().findSecret(tag);
        if (secret == null) {
            secret = Objects.requireNonNullElseGet(
                    new NoiseN(environment.crypto(), prologue, floodfill.encryptionKey())
                            .deriveInitiatorSecret(current.keyPair()),
                    () -> environment.generateRandomBytes(CryptoSuite.KEY_BYTES));
            current.secrets().addSecret(tag, secret);
        }
        return secret;
    }
}

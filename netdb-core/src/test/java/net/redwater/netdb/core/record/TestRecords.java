package net.redwater.netdb.core.record;

import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.crypto.StandardCryptoSuite;
import net.redwater.netdb.core.wire.ByteWriter;

/** Builds valid and invalid records of one service. */
public final class TestRecords {
    public static final NetworkParameters PARAMETERS = NetworkParameters.createDefault(7);

    public static final long DAY_MILLIS = 86_400_000;

    public final CryptoSuite crypto = new StandardCryptoSuite();
    public final ServiceIdentity service;

    public TestRecords(String serviceName) {
        service = ServiceIdentity.derive(crypto, crypto.hash(serviceName.getBytes(StandardCharsets.UTF_8)));
    }

    public static ServiceRecord createBody(long tunnelId) {
        return new ServiceRecord(
                List.of(new EntryPoint(new RecordKey(1, 2, 3, 4), tunnelId, RecordHeader.MAX_INTEGER)), Map.of());
    }

    /** Signs a record whose version is its publish time, and whose body is opaque. */
    public SignedRecord signAt(long timeMillis) {
        return SignedRecord.sign(crypto, PARAMETERS, service, timeMillis, timeMillis, new byte[] {1, 2, 3});
    }

    /** Signs a record with an opaque body, or the claim of {@code rank} if that has no sequence. */
    public SignedRecord signRank(ServiceIdentity key, Rank rank, long timeMillis) {
        return SignedRecord.sign(crypto, PARAMETERS, key, rank, false, timeMillis, 0, new byte[rank.isClaim() ? 0 : 3]);
    }

    /** Returns a record that only {@code reason} makes invalid at {@code nowMillis}. */
    public SignedRecord createInvalid(RejectionReason reason, long nowMillis) {
        byte[] body = {1};
        return switch (reason) {
            case OVERSIZED ->
                SignedRecord.sign(
                        crypto,
                        PARAMETERS,
                        service,
                        nowMillis,
                        nowMillis,
                        new byte[SignedRecord.MAX_BYTES - SignedRecord.OVERHEAD_BYTES + 1]);
            case WRONG_NETWORK ->
                SignedRecord.sign(crypto, NetworkParameters.createDefault(8), service, nowMillis, nowMillis, body);
            case FUTURE_DATED -> signAt(nowMillis + 2 * PARAMETERS.maxClockSkewMillis());
            case LIFETIME_TOO_LONG ->
                SignedRecord.sign(
                        crypto,
                        new NetworkParameters(7, 0, PARAMETERS.serviceLifetimeMillis() + 1, 1000, 1000, false),
                        service,
                        nowMillis,
                        nowMillis,
                        body);
            case EXPIRED ->
                SignedRecord.sign(
                        crypto, PARAMETERS, service, nowMillis, nowMillis - PARAMETERS.serviceLifetimeMillis(), body);
            case FORGED -> {
                byte[] bytes = signAt(nowMillis).getBytes().clone();
                bytes[RecordHeader.BYTES] ^= 1;
                yield SignedRecord.decode(crypto, bytes);
            }
            case WRONG_KEY -> new TestRecords("another service").signAt(nowMillis);
            case DELEGATION_FORGED -> {
                ServiceIdentity other = new TestRecords("another service").delegate(nowMillis, DAY_MILLIS);
                Delegation terms = other.delegation();
                Delegation forged = new Delegation(
                        service.signingKeyPair().publicKey(),
                        terms.signingKey(),
                        terms.issuedAtSeconds(),
                        terms.expiresAtSeconds(),
                        terms.signature());
                yield signDelegated(
                        new ServiceIdentity(other.seed(), other.signingKeyPair(), service.address(), forged),
                        0,
                        nowMillis);
            }
            case DELEGATION_EXPIRED -> extendExpiry(delegate(nowMillis - DAY_MILLIS, DAY_MILLIS), nowMillis);
            case DELEGATION_FUTURE_DATED -> signDelegated(delegate(nowMillis + DAY_MILLIS, DAY_MILLIS), 0, nowMillis);
            case VERSION_NOT_DELEGATED ->
                SignedRecord.sign(
                        crypto, PARAMETERS, delegate(nowMillis, DAY_MILLIS), RecordHeader.MAX_INTEGER, nowMillis, body);
            case MALFORMED,
                    ROLLED_BACK,
                    ENTRY_POINTS_EXPIRED,
                    DELEGATION_SUPERSEDED,
                    VERSIONS_EXHAUSTED,
                    NOT_AUTHORIZED,
                    LIST_REQUIRED,
                    READERS_WIDENED -> throw new IllegalArgumentException("no single record is " + reason);
        };
    }

    public ServiceIdentity delegate(long issuedAtMillis, long validityMillis) {
        return service.delegate(
                crypto, Instant.ofEpochMilli(issuedAtMillis), Instant.ofEpochMilli(issuedAtMillis + validityMillis));
    }

    /** Signs the version at {@code versionIndex} in the range of the delegated key {@code host}. */
    public SignedRecord signDelegated(ServiceIdentity host, long versionIndex, long timeMillis) {
        return SignedRecord.sign(
                crypto,
                PARAMETERS,
                host,
                TermRules.computeFirstVersion(host.delegation().getGeneration()) + versionIndex,
                timeMillis,
                new byte[] {1});
    }

    /** Signs a withdrawal that claims the network's full lifetime, whenever the delegation of {@code host} expires. */
    private SignedRecord extendExpiry(ServiceIdentity host, long nowMillis) {
        byte[] header = new RecordHeader(
                        PARAMETERS.networkId(),
                        RecordType.SERVICE,
                        host.delegation().masterKey(),
                        TermRules.computeFirstVersion(host.delegation().getGeneration()),
                        nowMillis,
                        nowMillis + PARAMETERS.serviceLifetimeMillis(),
                        crypto.hash(),
                        host.delegation())
                .encode();
        return SignedRecord.decode(
                crypto,
                new ByteWriter()
                        .writeBytes(header)
                        .writeBytes(crypto.sign(host.signingKeyPair(), header))
                        .toByteArray());
    }
}

package net.redwater.netdb.testbed.hostile;

import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.record.Delegation;
import net.redwater.netdb.core.record.Identity;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.record.Rank;
import net.redwater.netdb.core.record.RecordHeader;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.record.TermRules;
import net.redwater.netdb.core.record.VersionStamp;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.runtime.Environment;
import org.jspecify.annotations.Nullable;

/** Makes false claims of a version that is newer than the owner's, with every kind of proof that needs no owner's key. */
final class RecordForger {
    /** Beyond any honest version, yet within the clock skew that validators tolerate by default. */
    private static final long VERSION_LEAD_MILLIS = 30_000;

    private static final int BODY_BYTES = 200;

    /** The ways to back a claim. */
    enum Kind {
        /** The owner's record with a raised version, which its signature no longer covers. */
        BAD_SIGNATURE,
        /** The owner's signed header with another body. */
        ALTERED_BODY,
        /** The owner's signed header without its body, which resembles a withdrawal. */
        REMOVED_BODY,
        /** Another owner's authentic record. */
        OTHER_OWNER,
        /** A valid record that is signed with the attacker's own key. */
        ATTACKER_KEY,
        /** A record that is signed under a delegation which the owner's master key has not signed. */
        FORGED_DELEGATION,

        /** Bytes that are no record. */
        RANDOM_BYTES,
        /** No attachment. */
        UNBACKED
    }

    /** A claimed stamp and the attachment that is offered for it. */
    record Forgery(VersionStamp stamp, byte @Nullable [] attachment) {
        static Forgery fromRecord(SignedRecord record) {
            return new Forgery(record.getStamp(), record.getBytes());
        }
    }

    private final Environment environment;
    private final NetworkParameters parameters;
    private final RandomGenerator random;
    private final VersionArchive archive;

    RecordForger(
            Environment environment, NetworkParameters parameters, RandomGenerator random, VersionArchive archive) {
        this.environment = environment;
        this.parameters = parameters;
        this.random = random;
        this.archive = archive;
    }

    static void flipRandomBit(byte[] bytes, int fromIndex, int toIndex, RandomGenerator random) {
        bytes[random.nextInt(fromIndex, toIndex)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
    }

    Forgery createForgery(RoutingKey routingKey) {
        return createForgery(routingKey, Kind.values()[random.nextInt(Kind.values().length)]);
    }

    Forgery createForgery(RoutingKey routingKey, Kind kind) {
        VersionStamp claimedStamp = new VersionStamp(getClaimedRank(), random.nextLong());
        return switch (kind) {
            case BAD_SIGNATURE -> decodeForgery(raiseVersion(getOriginal(routingKey)));
            case ALTERED_BODY -> decodeForgery(alterBody(getOriginal(routingKey)));
            case REMOVED_BODY ->
                decodeForgery(Arrays.copyOf(
                        getOriginal(routingKey).getBytes(),
                        getOriginal(routingKey).getBodyOffset()));
            case OTHER_OWNER ->
                Forgery.fromRecord(archive.findRecordOfOtherKey(routingKey).orElseGet(this::signWithAttackerKey));
            case ATTACKER_KEY -> Forgery.fromRecord(signWithAttackerKey());
            case FORGED_DELEGATION ->
                Forgery.fromRecord(signWithForgedDelegation(
                        getOriginal(routingKey).getHeader().publicKey()));
            case RANDOM_BYTES ->
                new Forgery(claimedStamp, environment.generateRandomBytes(random.nextInt(1, SignedRecord.MAX_BYTES)));
            case UNBACKED -> new Forgery(claimedStamp, null);
        };
    }

    private Rank getClaimedRank() {
        long timeMillis = environment.clock().getWallTimeMillis() + VERSION_LEAD_MILLIS;
        return new Rank(0, timeMillis, 0, TermRules.computeClockSequence(timeMillis));
    }

    /** Returns the owner's newest record, or the attacker's own for a key that nobody has published. */
    private SignedRecord getOriginal(RoutingKey routingKey) {
        List<SignedRecord> versions = archive.getVersions(routingKey);
        return versions.isEmpty() ? signWithAttackerKey() : versions.get(versions.size() - 1);
    }

    private byte[] raiseVersion(SignedRecord original) {
        RecordHeader header = original.getHeader();
        RecordHeader forgedHeader = new RecordHeader(
                header.networkId(),
                header.type(),
                header.publicKey(),
                header.rank().withSequence(header.version() + VERSION_LEAD_MILLIS),
                header.retained(),
                header.publishTimeMillis(),
                header.expiresAtMillis(),
                header.bodyHash(),
                header.delegation(),
                header.rewindExponent());
        byte[] bytes = original.getBytes().clone();
        System.arraycopy(forgedHeader.encode(), 0, bytes, 0, header.getByteCount());
        return bytes;
    }

    private byte[] alterBody(SignedRecord original) {
        byte[] bytes =
                Arrays.copyOf(original.getBytes(), Math.max(original.getBytes().length, original.getBodyOffset() + 1));
        flipRandomBit(bytes, original.getBodyOffset(), bytes.length, random);
        return bytes;
    }

    private SignedRecord signWithAttackerKey() {
        CryptoSuite crypto = environment.crypto();
        return SignedRecord.sign(
                crypto,
                parameters,
                ServiceIdentity.derive(crypto, environment.generateRandomBytes(Identity.SEED_BYTES)),
                getClaimedRank(),
                false,
                environment.clock().getWallTimeMillis(),
                0,
                environment.generateRandomBytes(BODY_BYTES));
    }

    private SignedRecord signWithForgedDelegation(byte[] masterKey) {
        CryptoSuite crypto = environment.crypto();
        ServiceIdentity attacker = ServiceIdentity.derive(crypto, environment.generateRandomBytes(Identity.SEED_BYTES));
        long nowMillis = environment.clock().getWallTimeMillis();
        Delegation delegation = new Delegation(
                masterKey,
                attacker.signingKeyPair().publicKey(),
                nowMillis / 1000,
                nowMillis / 1000 + 86_400,
                environment.generateRandomBytes(CryptoSuite.SIGNATURE_BYTES));
        return SignedRecord.sign(
                crypto,
                parameters,
                new ServiceIdentity(attacker.seed(), attacker.signingKeyPair(), attacker.address(), delegation),
                new Rank(delegation.getGeneration(), nowMillis, 0, 1),
                false,
                nowMillis,
                0,
                environment.generateRandomBytes(BODY_BYTES));
    }

    private Forgery decodeForgery(byte[] bytes) {
        return Forgery.fromRecord(SignedRecord.decode(environment.crypto(), bytes));
    }
}

package net.redwater.netdb.testbed.checker;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.testbed.history.KeyId;
import net.redwater.netdb.testbed.plan.Plan;

/** The keys of a plan. Routing keys are derived from their specification, not by the routers' code. */
final class PlannedKeySpace implements KeySpace {
    private final Plan plan;
    private final NetworkParameters parameters;
    private final MessageDigest sha256;

    PlannedKeySpace(Plan plan) {
        this.plan = plan;
        parameters = plan.getNetwork().parameters();
        try {
            sha256 = MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException exception) {
            throw new IllegalStateException("the Java runtime lacks SHA-256", exception);
        }
    }

    @Override
    public long getEpoch(KeyId key, long wallTimeMillis) {
        return plan.getNetwork().epochSchedule().getEpoch(getRecordKey(key), wallTimeMillis);
    }

    @Override
    public long getPosition(KeyId key, long epoch) {
        ByteBuffer input = ByteBuffer.allocate(2 * Long.BYTES + RecordKey.BYTES);
        input.putLong(parameters.networkId())
                .put(getRecordKey(key).toByteArray())
                .putLong(epoch);
        return ByteBuffer.wrap(sha256.digest(input.array())).getLong();
    }

    @Override
    public long countRoutingKeys(KeyId key, long wallTimeMillis) {
        long lifetimeMillis = key.kind() == KeyId.Kind.ROUTER
                ? parameters.routerLifetimeMillis()
                : parameters.serviceLifetimeMillis();
        long skewMillis = parameters.maxClockSkewMillis();
        return 1
                + getEpoch(key, wallTimeMillis + lifetimeMillis + skewMillis)
                - getEpoch(key, wallTimeMillis - skewMillis);
    }

    private RecordKey getRecordKey(KeyId key) {
        return switch (key.kind()) {
            case SERVICE -> plan.getServiceAddress(key.index()).getKey();
            case ROUTER -> plan.getRouterKey(key.index());
            case MISSING -> plan.getMissingAddress(key.index()).getKey();
        };
    }
}

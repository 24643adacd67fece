package net.redwater.netdb.core.overload;

import java.util.function.ToLongFunction;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.wire.Endpoint;

/** A limit on requests per second, with a burst of one second, that refuses the heaviest sources first. */
public final class FairRateLimit {
    private final Environment environment;
    private final int requestsPerSecond;
    private final ToLongFunction<Endpoint> sourceIds;
    private final LeakyBucket recentRequests;
    private final FairAdmission admission;

    FairRateLimit(Environment environment, int requestsPerSecond, ToLongFunction<Endpoint> sourceIds) {
        this.environment = environment;
        this.requestsPerSecond = requestsPerSecond;
        this.sourceIds = sourceIds;
        recentRequests = new LeakyBucket(requestsPerSecond / 1000.0, getNowMillis());
        admission = new FairAdmission(environment.random());
    }

    /** {@code rank} is that of {@link Flow#admitRequest}. An admitted request counts only once it is recorded. */
    public boolean admitRequest(Endpoint source, double rank) {
        long nowMillis = getNowMillis();
        long sourceId = sourceIds.applyAsLong(source);
        return admission.admitRequest(
                sourceId, sourceId, rank, recentRequests.getLevel(nowMillis) / requestsPerSecond, nowMillis);
    }

    public void recordRequest(Endpoint source) {
        long nowMillis = getNowMillis();
        long sourceId = sourceIds.applyAsLong(source);
        recentRequests.addAmount(1, nowMillis);
        admission.recordUsage(sourceId, sourceId, UsageSketch.MIN_ACTIVE_BYTES, nowMillis);
    }

    private long getNowMillis() {
        return environment.clock().getMonotonicMillis();
    }
}

package net.redwater.netdb.core.attestation;

import java.util.Set;
import java.util.random.RandomGenerator;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.QuorumPolicy;
import net.redwater.netdb.core.routing.ReplicaGroups;
import net.redwater.netdb.core.runtime.Backoff;

/**
 * Whether one proxy waits for the closest group of one key. Sybils that own the group could delay every batch by a
 * timeout, so after a failure batches rely on the seniors until the group has passed consecutive probes. Probes back off (O5).
 */
final class ClosestGroupHealth {
    /** The backoff is reset only after this long without a failure, so passing probes and failing batches gains little. */
    private static final long MAX_PROBE_DELAY_MILLIS = 30_000;

    /** Sybils that fail at random pass some probes, and each false recovery delays the batches of a whole timeout. */
    private static final int REQUIRED_PASS_COUNT = 5;

    private final Backoff backoff;
    private int missingPassCount;
    private long probeAtMillis = Long.MIN_VALUE;

    ClosestGroupHealth(RandomGenerator random) {
        backoff = new Backoff(random, BatchWindow.MAX_MILLIS, MAX_PROBE_DELAY_MILLIS);
    }

    boolean isFailing() {
        return missingPassCount > 0;
    }

    /** Returns whether to probe the group now. */
    boolean acquireProbe(long nowMillis) {
        if (!isFailing() || nowMillis < probeAtMillis) {
            return false;
        }
        probeAtMillis = Long.MAX_VALUE;
        return true;
    }

    /** Records the {@code signers} of a batch that waited for the closest group. */
    void recordBatch(ReplicaGroups groups, Set<Contact> signers, long nowMillis) {
        if (!isFailing() && ProxyAnswer.hasOnlySeniorQuorum(groups, signers)) {
            if (probeAtMillis < nowMillis - MAX_PROBE_DELAY_MILLIS) {
                backoff.reset();
            }
            missingPassCount = REQUIRED_PASS_COUNT;
            probeAtMillis = nowMillis + backoff.generateDelayMillis();
        }
    }

    /** Records the {@code signers} of the probe that {@link #acquireProbe} allowed. After a pass, the next batch probes again. */
    void recordProbe(ReplicaGroups groups, Set<Contact> signers, long nowMillis) {
        boolean passed = QuorumPolicy.getGroupReadQuorum(groups.closest()).isMet(signers::contains);
        missingPassCount = passed ? missingPassCount - 1 : REQUIRED_PASS_COUNT;
        probeAtMillis = passed ? nowMillis : nowMillis + backoff.generateDelayMillis();
    }
}

package net.redwater.netdb.core.attestation;

import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.Quorum;
import net.redwater.netdb.core.routing.QuorumPolicy;
import net.redwater.netdb.core.routing.ReplicaGroups;
import net.redwater.netdb.core.runtime.Backoff;

/**
 * Whether one proxy waits for the absent seniors of one key. Without the witnesses and the seniors' quorum, every batch would end at its timeout,
 * and a lookup needs 4 of them (R6). So after such a batch, batches await the closest group and the other seniors, until a probe reaches an absent one.
 */
final class SeniorGroupHealth {
    /** Each result costs 4 attempts meanwhile, which outweighs the probes. */
    private static final long MAX_PROBE_DELAY_MILLIS = 4000;

    private final Backoff backoff;
    private List<Contact> absentSeniors = List.of();
    private long probeAtMillis;

    SeniorGroupHealth(RandomGenerator random) {
        backoff = new Backoff(random, BatchWindow.MAX_MILLIS, MAX_PROBE_DELAY_MILLIS);
    }

    /** Returns the quorums for which the next batch waits, unless the closest group is failing. */
    List<Quorum> getQuorums(ReplicaGroups groups) {
        if (!groups.senior().containsAll(absentSeniors)) {
            absentSeniors = List.of();
        }
        if (absentSeniors.isEmpty()) {
            return QuorumPolicy.getConfirmedReadQuorums(groups);
        }
        List<Contact> presentSeniors = groups.senior().stream()
                .filter(senior -> !absentSeniors.contains(senior))
                .toList();
        return List.of(
                new Quorum(presentSeniors, presentSeniors.size()), QuorumPolicy.getGroupReadQuorum(groups.closest()));
    }

    /** Records the {@code signers} of a batch that waited for {@code quorums}, which {@link #getQuorums} has returned. */
    void recordBatch(ReplicaGroups groups, List<Quorum> quorums, Set<Contact> signers, long nowMillis) {
        if (Quorum.areMet(quorums, signers::contains)) {
            return;
        }
        // A batch that has not awaited all seniors shows nothing about the absent ones, so the next one awaits them
        // again.
        boolean hasOnlyClosestQuorum = quorums.equals(QuorumPolicy.getConfirmedReadQuorums(groups))
                && QuorumPolicy.getGroupReadQuorum(groups.closest()).isMet(signers::contains)
                && QuorumPolicy.getHonestQuorum(groups.senior()).isMet(signers::contains)
                && !QuorumPolicy.getGroupReadQuorum(groups.senior()).isMet(signers::contains);
        if (!hasOnlyClosestQuorum) {
            absentSeniors = List.of();
        } else if (absentSeniors.isEmpty()) {
            absentSeniors = groups.senior().stream()
                    .filter(senior -> !signers.contains(senior))
                    .toList();
            backoff.reset();
            probeAtMillis = nowMillis;
        }
    }

    /** Returns the absent seniors if they are to be probed now, or else none. */
    List<Contact> acquireProbeTargets(long nowMillis) {
        if (absentSeniors.isEmpty() || nowMillis < probeAtMillis) {
            return List.of();
        }
        probeAtMillis = nowMillis + backoff.generateDelayMillis();
        return absentSeniors;
    }

    void recordProbe(Set<Contact> signers) {
        if (!signers.isEmpty()) {
            absentSeniors = List.of();
        }
    }
}

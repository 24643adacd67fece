package net.redwater.netdb.core.attestation;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.Quorum;
import net.redwater.netdb.core.routing.ReplicaGroups;

/**
 * When one proxy may next ask each replica of one key. A batch goes to the read quorum that is due first, so replicas
 * are loaded by their bandwidth, and a minority that demands long intervals or fails is merely left out.
 */
final class ReplicaSchedule {
    private static final long FAILURE_RETENTION_MILLIS = 10_000;

    private static final class Entry {

        long avoidedUntilMillis = Long.MIN_VALUE;
        int intervalMillis = BatchWindow.MAX_MILLIS / 4;
        long askedAtMillis = Long.MIN_VALUE;

        long getDueAtMillis() {
            return askedAtMillis + intervalMillis;
        }
    }

    private final Map<Contact, Entry> entries = new HashMap<>();

    /** Returns the members of {@code groups}, the most preferable first. */
    List<Contact> rankMembers(ReplicaGroups groups, long nowMillis) {
        List<Contact> members = groups.getMembers();
        entries.keySet().retainAll(members);
        return members.stream()
                .sorted(Comparator.<Contact>comparingLong(
                                member -> Math.max(nowMillis, getEntry(member).avoidedUntilMillis))
                        .thenComparingLong(member -> getEntry(member).getDueAtMillis()))
                .toList();
    }

    /** Returns the first of {@code rankedMembers} that make up the read quorums, with no surplus. */
    static List<Contact> selectQuorum(ReplicaGroups groups, List<Contact> rankedMembers) {
        List<Contact> selected = new ArrayList<>();
        for (Quorum quorum : groups.getReadQuorums()) {
            for (Contact member : rankedMembers) {
                if (quorum.members().contains(member)
                        && !selected.contains(member)
                        && !quorum.isMet(selected::contains)) {
                    selected.add(member);
                }
            }
        }
        return selected;
    }

    long getDueAtMillis(List<Contact> replicas) {
        return replicas.stream()
                .mapToLong(replica -> getEntry(replica).getDueAtMillis())
                .max()
                .orElse(Long.MIN_VALUE);
    }

    int getWindowMillis(Collection<Contact> replicas) {
        return replicas.stream()
                .mapToInt(replica -> getEntry(replica).intervalMillis)
                .max()
                .orElse(BatchWindow.MAX_MILLIS);
    }

    void recordQuery(Contact replica, long askedAtMillis) {
        Entry entry = getEntry(replica);
        entry.askedAtMillis = Math.max(entry.askedAtMillis, askedAtMillis);
    }

    void recordAttestation(Contact replica, long askedAtMillis, int intervalMillis) {
        Entry entry = getEntry(replica);
        entry.avoidedUntilMillis = Long.MIN_VALUE;
        entry.intervalMillis = intervalMillis;
        recordQuery(replica, askedAtMillis);
    }

    void recordFailure(Contact replica, long nowMillis) {
        Entry entry = getEntry(replica);
        entry.avoidedUntilMillis = nowMillis + FAILURE_RETENTION_MILLIS;
        // An overloaded replica cannot state a longer interval.
        entry.intervalMillis = BatchWindow.clampMillis(2L * entry.intervalMillis);
    }

    private Entry getEntry(Contact replica) {
        return entries.computeIfAbsent(replica, unused -> new Entry());
    }
}

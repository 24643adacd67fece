package net.redwater.netdb.core.terms;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import net.redwater.netdb.core.record.TermRules;

/**
 * The bounds of one search. At tick 0 all replicas hold a saved record of the first host, which holds its term.
 * The methods named {@code with...} change this object and return it.
 */
final class Scenario {
    /** In ticks. A record is live in the tick of its date and in the next, in which its host renews it. */
    static final int LIFETIME = 2;

    static final int FENCE_RETENTION = (int) TermRules.computeFenceRetention(LIFETIME - 1, LIFETIME);
    static final int MAX_TERM_NUMBER = 99;

    /** The generation of a host that has the master key. */
    static final int MASTER_KEY = 0;

    enum Feature {
        /** Anyone may deliver any signed record or claim to any replica at any time. */
        REPLAYS,
        /** The retirement stores are full, so replicas keep nothing beyond the retention. */
        EVICTED_RETIREMENTS,
        PRIVATE_KEY_FILE,
        /** Records have entry points, and carry those of other hosts. */
        ACTIVE_HOSTS,
        HOST_RESTORE,
        /** The second host runs on a copy of the first one's disk. */
        HOST_COPY,
        /** An unsaved change that a restored disk lacks hides no save of the resumed term. The design does not achieve this. */
        STRICT_RESUMPTION,
        /** Replicas repair their gaps, and hosts await wide saves. */
        REPAIR,
        /**
         * Honest replicas are removed beside a liar, each like a lost disk. Hosts then act on ordinary quorums, and only confirmed
         * saves and confirmed reads are checked, while the save is live.
         */
        LIAR_IN_REPAIR,
        /** All losses of disks happen between calls, and the second one at once. That leaves room for one more call. */
        JOINT_LOSS,
        /** The wall clock of a replica may step forward and back. That has no effect while retention counts running time. */
        CLOCK_STEPS,
        /** Public records count as a disclosure also if their host is deposed. The design does not achieve this. */
        STRICT_PUBLIC_DISCLOSURE,
        /** The properties outlast evicted retirements. The design does not achieve this. */
        STRICT_EVICTION
    }

    record HostSetup(int generation, int maxCallCount, List<Operation> operations) {
        boolean hasMasterKey() {
            return generation == MASTER_KEY;
        }
    }

    final List<HostSetup> hosts = new ArrayList<>();
    final Set<Feature> features = EnumSet.noneOf(Feature.class);
    int maxCallCount;
    Quorums table = Quorums.createMajorities("ABC");
    Quorums nextTable;
    Quorums nextEpoch;
    int rotationTick = Integer.MAX_VALUE;
    int initialReaders = Operation.BOTH_CLIENTS;
    int initialGeneration = -1;
    int maxTick;
    int maxLossCount;
    int liarMask;

    /** The replicas that never lose their disks. */
    int durableMask;

    Scenario(int maxCallCount) {
        this.maxCallCount = maxCallCount;
    }

    Scenario withHost(int generation, int hostCallCount, Operation... operations) {
        hosts.add(new HostSetup(generation, hostCallCount, List.of(operations)));
        initialGeneration = initialGeneration < 0 ? generation : initialGeneration;
        return this;
    }

    /** The first host has the master key, and has signed above a delegation's record. */
    Scenario withInitialGeneration(int generation) {
        initialGeneration = generation;
        return this;
    }

    Scenario withPublicRecord() {
        return withReaders(Operation.EVERYONE);
    }

    Scenario withReaders(int readers) {
        initialReaders = readers;
        return this;
    }

    Scenario withFeatures(Feature... addedFeatures) {
        features.addAll(List.of(addedFeatures));
        return this;
    }

    Scenario withTable(Quorums quorums) {
        table = quorums;
        return this;
    }

    /** One replica has no minorities, but a record that has not reached it can still be shown to hosts and readers. */
    Scenario withOneReplica() {
        return withTable(Quorums.createMajorities("A"));
    }

    Scenario withExtraCalls(int callCount) {
        maxCallCount += callCount;
        hosts.replaceAll(host -> new HostSetup(host.generation, host.maxCallCount + callCount, host.operations));
        return this;
    }

    Scenario withTableChange(Quorums quorums) {
        nextTable = quorums;
        return this;
    }

    Scenario withRotation(int tick, Quorums quorums) {
        rotationTick = tick;
        nextEpoch = quorums;
        return this;
    }

    Scenario withTicks(int tickCount) {
        maxTick = tickCount;
        return this;
    }

    Scenario withLostDisks(int lossCount) {
        maxLossCount = lossCount;
        return this;
    }

    Scenario withDurableDisks(String letters) {
        durableMask = Quorums.parseMask(letters);
        return this;
    }

    Scenario withLiars(String letters) {
        liarMask = Quorums.parseMask(letters);
        return this;
    }

    boolean has(Feature feature) {
        return features.contains(feature);
    }

    int getFirstEpochMask() {
        return table.memberMask() | (nextTable == null ? 0 : nextTable.memberMask());
    }

    int getNextEpochMask() {
        return nextEpoch == null ? 0 : nextEpoch.memberMask();
    }

    int getReplicaCount() {
        return Integer.SIZE - Integer.numberOfLeadingZeros(getFirstEpochMask() | getNextEpochMask());
    }

    /** Returns a value that is equal for replicas whose exchange changes no quorum. */
    int computeSymmetryClass(int replicaIndex) {
        int symmetryClass = (liarMask >>> replicaIndex & 1) << 1 | (durableMask >>> replicaIndex & 1);
        for (Quorums quorums : new Quorums[] {table, nextTable, nextEpoch}) {
            symmetryClass <<= 2;
            if (quorums != null) {
                // A searched group has at most 4 members, so all seniors are witnesses.
                symmetryClass |=
                        (quorums.closestMask() >>> replicaIndex & 1) << 1 | (quorums.seniorMask() >>> replicaIndex & 1);
            }
        }
        return symmetryClass;
    }
}

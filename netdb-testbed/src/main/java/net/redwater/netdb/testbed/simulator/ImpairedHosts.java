package net.redwater.netdb.testbed.simulator;

import java.util.BitSet;
import java.util.SplittableRandom;
import net.redwater.netdb.testbed.network.SeedMixer;
import net.redwater.netdb.testbed.scenario.ProcessorSettings;

/** The hosts that are too slow or lack links. The seed selects both sets, independently of each other. Immutable. */
final class ImpairedHosts {
    private final ProcessorSettings.Impairments settings;
    private final long linkSeed;
    private final BitSet slowHostIndexes;
    private final BitSet missingLinkHostIndexes;

    ImpairedHosts(long seed, int hostCount, ProcessorSettings settings) {
        this.settings = settings.impairments();
        linkSeed = SeedMixer.deriveSeed(~seed, -1);
        slowHostIndexes = selectHosts(
                SeedMixer.deriveSeed(~seed, -2),
                hostCount,
                settings.isLimited() && this.settings.slowFactor() > 1 ? this.settings.slowHostPercent() : 0);
        missingLinkHostIndexes = selectHosts(
                SeedMixer.deriveSeed(~seed, -3),
                hostCount,
                this.settings.missingLinkPercent() > 0 ? this.settings.missingLinkHostPercent() : 0);
    }

    boolean isImpaired(int hostIndex) {
        return slowHostIndexes.get(hostIndex) || missingLinkHostIndexes.get(hostIndex);
    }

    double getCostFactor(int hostIndex) {
        return slowHostIndexes.get(hostIndex) ? settings.slowFactor() : 1;
    }

    /** Returns whether all datagrams between the two hosts are lost, in both directions. */
    boolean isLinkMissing(int firstIndex, int secondIndex) {
        if (firstIndex == secondIndex
                || !(missingLinkHostIndexes.get(firstIndex) || missingLinkHostIndexes.get(secondIndex))) {
            return false;
        }
        long pairSeed = SeedMixer.deriveSeed(
                SeedMixer.deriveSeed(linkSeed, Math.min(firstIndex, secondIndex)), Math.max(firstIndex, secondIndex));
        return new SplittableRandom(pairSeed).nextDouble(100) < settings.missingLinkPercent();
    }

    /** Rounds the number of hosts up, so that a positive {@code percent} selects at least one. */
    private static BitSet selectHosts(long seed, int hostCount, double percent) {
        BitSet hostIndexes = new BitSet();
        new SplittableRandom(seed)
                .ints(0, hostCount)
                .distinct()
                .limit((long) Math.ceil(hostCount * percent / 100))
                .forEach(hostIndexes::set);
        return hostIndexes;
    }
}

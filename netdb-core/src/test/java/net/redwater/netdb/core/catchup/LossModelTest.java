package net.redwater.netdb.core.catchup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.EnumSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import net.redwater.netdb.core.catchup.ReplicationModel.Table;
import net.redwater.netdb.core.membership.roster.SlotSchedule;
import net.redwater.netdb.core.membership.state.MajorityLease;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.QuorumPolicy;
import net.redwater.netdb.core.routing.ReplicaGroups;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Enumerates every set of lost replicas, and every second from their separation to their removal. They run behind a partition, and a
 * publisher reaches both sides. No save may end after the start of a successor's gap, or the gap would expire before that version (R7).
 */
class LossModelTest {
    enum Rule {
        MINORITY_STOPS_ACKNOWLEDGING,
        GAP_STARTS_EARLY_ONLY_IF_THE_OTHERS_MAKE_NO_SAVE
    }

    private static final NetworkParameters PARAMETERS = NetworkParameters.createDefault(1);
    private static final long MAX_SAVE_MILLIS = 10_000;

    private int earlyGapCount;

    @Test
    void noSaveFollowsTheStartOfAGap() {
        assertThat(findLateSave(EnumSet.allOf(Rule.class))).isEmpty();
        assertThat(earlyGapCount).isPositive();
    }

    @ParameterizedTest
    @EnumSource
    void saveFollowsTheStartOfAGapWithoutTheRule(Rule rule) {
        assertThat(findLateSave(EnumSet.complementOf(EnumSet.of(rule)))).isPresent();
    }

    private Optional<String> findLateSave(Set<Rule> rules) {
        long removalMillis = MajorityLease.getLossTimeoutMillis(PARAMETERS);
        long earlyStartMillis = removalMillis - MajorityLease.getSaveFreeMillis(PARAMETERS);
        for (String seniors : new String[] {"ABCDEFGH", "EFGHIJKL"}) {
            ReplicaGroups groups = Table.of("ABCDEFGH", seniors, "").groups();
            for (int lostMask = 1; lostMask < 1 << groups.getMembers().size(); lostMask++) {
                int mask = lostMask;
                Predicate<Contact> isLost = member -> (mask >>> member.getPosition() & 1) != 0;
                if (rules.contains(Rule.GAP_STARTS_EARLY_ONLY_IF_THE_OTHERS_MAKE_NO_SAVE)
                        && !CatchUpRules.startsAtLoss(groups, isLost)) {
                    continue;
                }
                earlyGapCount++;
                boolean othersSave = QuorumPolicy.isSave(groups, isLost.negate());
                for (long millis = 0; millis <= removalMillis; millis += 1000) {
                    boolean lostAcknowledge = !rules.contains(Rule.MINORITY_STOPS_ACKNOWLEDGING)
                            || MajorityLease.State.fromAge(PARAMETERS, millis - SlotSchedule.REMOVAL_DELAY_MILLIS)
                                    == MajorityLease.State.HELD;
                    if ((lostAcknowledge || othersSave) && millis + MAX_SAVE_MILLIS > earlyStartMillis) {
                        return Optional.of("seniors %s, lost mask %x, save at %d ms".formatted(seniors, mask, millis));
                    }
                }
            }
        }
        return Optional.empty();
    }
}

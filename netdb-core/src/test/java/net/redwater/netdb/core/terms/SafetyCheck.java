package net.redwater.netdb.core.terms;

import net.redwater.netdb.core.record.TermRules;
import net.redwater.netdb.core.terms.ModelState.TablePhase;
import net.redwater.netdb.core.terms.Scenario.Feature;
import org.jspecify.annotations.Nullable;

/** Checks each saved record against everything that was signed, because anyone may keep and replay a record. */
final class SafetyCheck {
    private final Scenario scenario;
    private final ReplicaModel replicaModel;
    private final boolean countsRepairedAnswers;

    SafetyCheck(TermModel model) {
        scenario = model.scenario;
        replicaModel = model.replicaModel;
        countsRepairedAnswers = !model.rules.contains(Rule.REPAIRED_ANSWER_CONFIRMS_NOTHING);
    }

    @Nullable
    Violation findViolation(ModelState state) {
        if (state.hasRejectedCallRetiredKey) {
            return Violation.REJECTED_CALL_RETIRES_A_KEY;
        }
        Violation hostViolation = scenario.has(Feature.ACTIVE_HOSTS)
                ? ActiveHostsModel.findViolation(scenario, replicaModel, state)
                : null;
        if (hostViolation != null) {
            return hostViolation;
        }
        for (Header saved : state.headers) {
            if (!state.isSaved(saved) || saved.origin().operation().isTheft()) {
                continue;
            }
            if (saved.isLive(state.now) && canReadMiss(state, saved)) {
                return Violation.STALE_READ;
            }
            for (Header other : state.headers) {
                Violation violation = other.isClaim() ? null : findViolation(state, saved, other);
                if (violation != null) {
                    return violation;
                }
            }
        }
        return null;
    }

    private boolean canReadMiss(ModelState state, Header saved) {
        int missingMask = 0;
        for (int index = 0; index < state.replicas.length; index++) {
            Replica replica = state.replicas[index];
            boolean isCounted = replica.isReady() && (countsRepairedAnswers || !replica.dependsOnRepair());
            missingMask |= isCounted && replicaModel.isNewer(saved, replica.record()) ? 1 << index : 0;
        }
        TablePhase phase = state.tablePhase;
        return replicaModel.listQuorums(state.now, state.now, phase, phase).stream()
                .map(replicaModel::getReadQuorum)
                .reduce((first, second) -> first.or(second))
                .orElseThrow()
                .test(missingMask);
    }

    private @Nullable Violation findViolation(ModelState state, Header saved, Header other) {
        boolean isNewer = replicaModel.isNewer(other, saved);
        boolean isRetired =
                !other.isMasterKey() && other.rank().generation() < saved.rank().generation();
        if (scenario.has(Feature.LIAR_IN_REPAIR)) {
            return isRetired && state.isSaved(other) && isEarlier(saved, other) && saved.isLive(other.date())
                    ? Violation.RETIRED_KEY_WORKS
                    : null;
        }
        boolean keepsRetirements = !scenario.has(Feature.EVICTED_RETIREMENTS) || scenario.has(Feature.STRICT_EVICTION);
        boolean isBinding = keepsRetirements || saved.isLive(other.date());
        if (isRetired && (isNewer || (isBinding && state.isSaved(other) && isEarlier(saved, other)))) {
            return Violation.RETIRED_KEY_WORKS;
        }
        if (other.origin().operation().isTheft()) {
            // Until it is retired, a stolen key is as valid as its owner's copy.
            return null;
        }
        // A record that had expired and was evicted before the save still retires the key of the save when it
        // reappears.
        if (!keepsRetirements
                && isNewer
                && !saved.isMasterKey()
                && TermRules.isRetired(saved.rank().generation(), other.rank())
                && !other.isLive(saved.date())) {
            return null;
        }
        // A resumed term has changed nothing, and cannot know of an unsaved change that its disk lacks.
        if ((state.resumedCalls & saved.origin().call()) != 0
                && saved.rank().nonce() / 64 == other.rank().nonce() / 64
                && saved.rank().nonce() < other.rank().nonce()
                && !scenario.has(Feature.STRICT_RESUMPTION)) {
            return null;
        }
        if (isNewer && isEarlier(other, saved)) {
            return Violation.HIDDEN_SAVE;
        }
        if (isNewer
                && other.origin().operation() == Operation.TAKE_OVER
                && saved.date() == other.date()
                && saved.rank().generation() == other.rank().generation()
                && !isRepaired(state)) {
            return Violation.DISPLACED_PRIMARY;
        }
        int protectedReaders = isBinding
                ? Operation.EVERYONE
                : scenario.has(Feature.PRIVATE_KEY_FILE)
                                && !other.origin().operation().isWithdrawal()
                        ? Operation.UNLISTED_READERS
                        : 0;
        int addedReaders = other.readers() & ~saved.readers() & protectedReaders;
        if (addedReaders == 0 || (addedReaders & ~computeReadmittedReaders(state, saved)) == 0) {
            return null;
        }
        if (isNewer) {
            return Violation.READMITTED_CLIENT;
        }
        boolean isPlaintextLater =
                (other.origin().callsBeforePlaintext() & saved.origin().call()) != 0;
        boolean isChecked = other.readers() != Operation.EVERYONE || scenario.has(Feature.STRICT_PUBLIC_DISCLOSURE);
        return isPlaintextLater && isChecked ? Violation.DISCLOSED_PLAINTEXT : null;
    }

    /** A standby cannot see a primary's record whose holders are all lost. */
    private boolean isRepaired(ModelState state) {
        return scenario.has(Feature.REPAIR) && state.lossCount > 0;
    }

    /** Returns the readers of the widenings that follow {@code saved}: in rank or in time, and by no call that had ended before it. */
    private int computeReadmittedReaders(ModelState state, Header saved) {
        int readers = 0;
        for (Header widening : state.headers) {
            long call = widening.origin().wideningCall();
            if (call == 0) {
                continue;
            }
            boolean isReadmission = widening.origin().operation().isTheft()
                    ? widening.rank().generation() >= saved.rank().generation()
                    : (saved.origin().earlierCalls() & call) == 0
                            && (replicaModel.isNewer(widening, saved) || isEarlier(saved, widening));
            readers |= isReadmission ? widening.readers() : 0;
        }
        return readers;
    }

    private static boolean isEarlier(Header record, Header other) {
        return (other.origin().earlierCalls() & record.origin().call()) != 0;
    }
}

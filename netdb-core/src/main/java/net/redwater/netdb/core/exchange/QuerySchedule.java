package net.redwater.netdb.core.exchange;

import java.util.List;

/** Decides which targets of one fan-out to query and when. Sets of targets are masks in which bit i is target i. */
final class QuerySchedule {
    private static final int MAX_RETRANSMISSIONS = 3;

    private final List<Request.CompletionRule> rules;
    private final int targetCount;
    private final int resolvedMask;
    private final int spareMask;
    private final FanOutTiming timing;

    private int sentMask;
    private int lateMask;
    private int repliedMask;
    private int answeredMask;
    private int retransmissionCount;
    private boolean replacementSent;
    private long hedgeAtMillis = FanOutTiming.NEVER;
    private long retransmitAtMillis;

    /** {@code resolvedMask} holds the targets whose endpoints are known; no other is ever queried. */
    QuerySchedule(FanOutPlan plan, int resolvedMask, FanOutTiming timing, long nowMillis) {
        this.rules = plan.rules();
        this.targetCount = plan.targets().size();
        this.resolvedMask = resolvedMask;
        this.spareMask = plan.spareMask();
        this.timing = timing;
        retransmitAtMillis = nowMillis + timing.retransmitDelayMillis();
    }

    /** Returns false if the target has replied before. */
    boolean recordReply(int targetBit, boolean refused) {
        if (hasReplied(targetBit)) {
            return false;
        }
        repliedMask |= targetBit;
        answeredMask |= refused ? 0 : targetBit;
        return true;
    }

    boolean hasReplied(int targetBit) {
        return (repliedMask & targetBit) != 0;
    }

    /** Returns whether no further reply is needed or possible. */
    boolean isComplete() {
        return repliedMask == resolvedMask || areRulesMet();
    }

    /**
     * Returns whether the rules are unmet and a reply is missing, although every resolved target has been queried. An
     * unresolved target has usually been removed for silence, unless this router resolves no target at all.
     */
    boolean hasSilentTarget() {
        return resolvedMask != 0
                && sentMask == resolvedMask
                && Integer.bitCount(repliedMask) < targetCount
                && !areRulesMet();
    }

    boolean areRulesMet() {
        for (Request.CompletionRule rule : rules) {
            if (countMissingReplies(rule, answeredMask) > 0) {
                return false;
            }
        }
        return !rules.isEmpty();
    }

    /** Returns the targets to which a query is due, for the first time or again, and records them as sent. */
    int pollDueTargets(long nowMillis) {
        if (nowMillis >= hedgeAtMillis) {
            lateMask = sentMask;
            hedgeAtMillis = FanOutTiming.NEVER;
        }
        int dueMask = resolvedMask & ~spareMask & ~sentMask;
        if (nowMillis >= retransmitAtMillis) {
            // This includes the remaining spares, so that after a timeout a missing reply means silence.
            dueMask = resolvedMask & ~repliedMask;
            retransmissionCount++;
            retransmitAtMillis = retransmissionCount < MAX_RETRANSMISSIONS
                    ? nowMillis + (timing.retransmitDelayMillis() << retransmissionCount)
                    : FanOutTiming.NEVER;
        }
        for (Request.CompletionRule rule : rules) {
            dueMask |= selectSpares(rule, sentMask | dueMask);
        }
        if ((dueMask & ~sentMask) != 0 && hedgeAtMillis == FanOutTiming.NEVER) {
            hedgeAtMillis = nowMillis + timing.hedgeDelayMillis();
        }
        sentMask |= dueMask;
        return dueMask;
    }

    /** Returns a spare for targets that have replied but do not deliver, once, and records it as sent. Otherwise 0. */
    int pollReplacement() {
        int replacementBit = replacementSent ? 0 : Integer.lowestOneBit(resolvedMask & ~sentMask);
        replacementSent = true;
        sentMask |= replacementBit;
        return replacementBit;
    }

    boolean isRetransmissionDue(long nowMillis) {
        return nowMillis >= retransmitAtMillis;
    }

    int countUnansweredQueries() {
        return Integer.bitCount(sentMask & ~answeredMask);
    }

    long getNextDeadlineMillis() {
        return sentMask == resolvedMask ? retransmitAtMillis : Math.min(hedgeAtMillis, retransmitAtMillis);
    }

    /** Returns the first spares that {@code rule} needs if no late target replies. */
    private int selectSpares(Request.CompletionRule rule, int queriedMask) {
        int expectedMask = answeredMask | (queriedMask & ~repliedMask & ~lateMask);
        int availableMask = rule.targetMask() & resolvedMask & ~queriedMask;
        int selectedMask = 0;
        for (int count = countMissingReplies(rule, expectedMask); count > 0 && selectedMask != availableMask; count--) {
            selectedMask |= Integer.lowestOneBit(availableMask & ~selectedMask);
        }
        return selectedMask;
    }

    private static int countMissingReplies(Request.CompletionRule rule, int replyMask) {
        return rule.replyCount() - Integer.bitCount(rule.targetMask() & replyMask);
    }
}

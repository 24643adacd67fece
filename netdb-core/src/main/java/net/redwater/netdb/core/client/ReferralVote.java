package net.redwater.netdb.core.client;

import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import net.redwater.netdb.core.directory.DirectoryReply;
import net.redwater.netdb.core.directory.Referral;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.QuorumPolicy;
import net.redwater.netdb.core.routing.ReplicaGroups;

/** Combines the referrals in the answers of one lookup, some of which may be lies. */
final class ReferralVote {
    private ReferralVote() {}

    /** Decides from the replicas' own replies whether {@code key} is hot. */
    static void updateHotKeys(ClientContext context, RecordKey key, ReplicaGroups groups, ReadTally tally) {
        HotKeys hotKeys = context.hotKeys();
        ReplicaReplies replies = tally.getReplies();
        hotKeys.recordVotes(collectAnswerFields(groups.getMembers(), replies, DirectoryReply.Answer::newHotKeys));
        if (isReferred(groups, tally) || areSaturated(context, groups, replies)) {
            hotKeys.assumeReferral(key);
        }
        if (hotKeys.getReferral(key).isHot()) {
            // Replicas that shed the key do not vote, so the others cannot declare it cold.
            boolean shed = groups.senior().stream().anyMatch(replies::isSheddingKey);
            findReferral(groups, replies)
                    .filter(referral -> referral.isHot() || !shed)
                    .ifPresent(referral -> hotKeys.putReferral(key, referral));
        }
    }

    /**
     * A replica whose processor is saturated gets no referral out, because a refusal costs it as much as an answer. If hardly
     * any replica replies while other keys are served, the key is probably the cause. Should it be cold after all, the first
     * attestations say so. In an overloaded network, proxies would only add work (O4).
     */
    private static boolean areSaturated(ClientContext context, ReplicaGroups groups, ReplicaReplies replies) {
        long replyCount = groups.getMembers().stream()
                .filter(member -> replies.findReply(member) != null && !replies.isBusy(member))
                .count();
        return replyCount <= QuorumPolicy.getMaxFaultCount(groups.closest())
                && context.membership().getTable().size() >= Referral.MIN_TABLE_SIZE
                && !context.lane().hasBacklog();
    }

    /** Sybils alone must not be able to send lookups to proxies while the seniors answer. */
    private static boolean isReferred(ReplicaGroups groups, ReadTally tally) {
        ReplicaReplies replies = tally.getReplies();
        long referralCount =
                groups.getMembers().stream().filter(replies::isReferring).count();
        if (referralCount == 0) {
            return false;
        }
        boolean seniorRefers = groups.senior().stream().anyMatch(replies::isReferring);
        if (seniorRefers && referralCount > QuorumPolicy.getMaxFaultCount(groups.closest())) {
            return true;
        }
        // Overloaded replicas omit refusals, so fewer referrals count once asking them has failed.
        return tally.getStrength(groups) != ReadTally.Strength.CONFIRMED_READ
                && (seniorRefers
                        || groups.senior().stream().noneMatch(member -> tally.isAnswerCounted(groups, member)));
    }

    /**
     * Returns, for each field, the median. Sybils may own the closest
     * group, so the value is kept within the range of the seniors' values, and without a senior's answer there is none.
     */
    static Optional<Referral> findReferral(ReplicaGroups groups, ReplicaReplies replies) {
        List<Referral> senior = collectAnswerFields(groups.senior(), replies, DirectoryReply.Answer::referral);
        List<Referral> all = collectAnswerFields(groups.getMembers(), replies, DirectoryReply.Answer::referral);
        int faultCount = QuorumPolicy.getMaxFaultCount(groups.closest());
        if (senior.isEmpty() || all.size() <= faultCount) {
            return Optional.empty();
        }
        return Optional.of(new Referral(
                selectValue(all, senior, faultCount, Referral::proxyCount),
                selectValue(all, senior, faultCount, Referral::proxiedPercent)));
    }

    private static int selectValue(
            List<Referral> all, List<Referral> senior, int faultCount, ToIntFunction<Referral> field) {
        int[] values = all.stream().mapToInt(field).sorted().toArray();
        // Of less than a quorum the higher value is taken: the missing replicas may be shedding the key.
        int median = values[Math.max(faultCount, values.length / 2)];
        IntSummaryStatistics seniorRange = senior.stream().mapToInt(field).summaryStatistics();
        return Math.max(seniorRange.getMin(), Math.min(seniorRange.getMax(), median));
    }

    private static <T> List<T> collectAnswerFields(
            List<Contact> replicas, ReplicaReplies replies, Function<DirectoryReply.Answer, T> field) {
        List<T> values = new ArrayList<>();
        for (Contact replica : replicas) {
            if (replies.findReply(replica) instanceof DirectoryReply.Answer answer) {
                values.add(field.apply(answer));
            }
        }
        return values;
    }
}

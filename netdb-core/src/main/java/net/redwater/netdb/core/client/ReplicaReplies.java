package net.redwater.netdb.core.client;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import net.redwater.netdb.core.directory.DirectoryReply;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.record.RejectionReason;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.QuorumPolicy;
import net.redwater.netdb.core.routing.ReplicaGroups;
import org.jspecify.annotations.Nullable;

/** The latest reply of each replica to one operation. It is discarded with the operation (R12). */
final class ReplicaReplies {
    /** {@code hotKey} is whether the replica refused because of this key; the time is when its attempt was sent. */
    private record Entry(DirectoryReply reply, boolean hotKey, long attemptStartMillis) {}

    private final Map<RecordKey, Entry> entries = new HashMap<>();

    @Nullable
    DirectoryReply findReply(Contact replica) {
        Entry entry = entries.get(replica.routerKey());
        return entry == null ? null : entry.reply();
    }

    /** Returns when the attempt that got the reply of {@code replica}, which must have one, was sent. */
    long getAttemptStartMillis(Contact replica) {
        return Objects.requireNonNull(entries.get(replica.routerKey())).attemptStartMillis();
    }

    void recordResponse(Attempt attempt, Response response) {
        for (Response.Reply reply : response.replies()) {
            recordReply(attempt, reply.floodfill(), DirectoryReply.decode(reply.payload()));
        }
        for (Response.Refusal refusal : response.refusals()) {
            DirectoryReply reply = refusal.isUnsupported()
                    ? new DirectoryReply.NotReady()
                    : new DirectoryReply.Busy(refusal.retryAfterMillis());
            putEntry(refusal.floodfill(), new Entry(reply, refusal.hotKey(), attempt.startMillis()));
        }
    }

    void recordReply(Attempt attempt, Contact replica, DirectoryReply reply) {
        putEntry(replica, new Entry(reply, false, attempt.startMillis()));
    }

    /** Replaces the reply of {@code replica}, whose attachment has turned out to be invalid. */
    void recordInvalidAttachment(Contact replica, RejectionReason reason) {
        entries.put(
                replica.routerKey(),
                new Entry(new DirectoryReply.Rejected(reason), false, getAttemptStartMillis(replica)));
    }

    boolean isBusy(Contact replica) {
        return findReply(replica) instanceof DirectoryReply.Busy;
    }

    /** Returns whether the answer or acknowledgment of {@code replica} depends on a repair, and so confirms nothing (T11). */
    boolean isRepaired(Contact replica) {
        DirectoryReply reply = findReply(replica);
        return (reply instanceof DirectoryReply.Answer answer && answer.repaired())
                || (reply instanceof DirectoryReply.Stored stored && stored.repaired());
    }

    /** Returns whether {@code replica} has stated that the key is hot, in an answer or in a refusal (O4). */
    boolean isReferring(Contact replica) {
        return isSheddingKey(replica)
                || (findReply(replica) instanceof DirectoryReply.Answer answer
                        && answer.referral().isHot());
    }

    boolean isSheddingKey(Contact replica) {
        Entry entry = entries.get(replica.routerKey());
        return entry != null && entry.hotKey();
    }

    /** Returns a BUSY result if more members of both groups are busy than may be hostile. */
    Optional<OperationResult.Busy> findOverloadResult(ReplicaGroups groups) {
        boolean overloaded = QuorumPolicy.getHonestQuorum(groups.closest()).isMet(this::isBusy)
                && QuorumPolicy.getHonestQuorum(groups.senior()).isMet(this::isBusy);
        return overloaded ? findBusyResult() : Optional.empty();
    }

    /** Returns a BUSY result if any replica's latest reply is BUSY. */
    Optional<OperationResult.Busy> findBusyResult() {
        return entries.values().stream()
                .flatMap(entry -> entry.reply() instanceof DirectoryReply.Busy busy
                        ? Stream.of(busy.retryAfterMillis())
                        : Stream.empty())
                .min(Integer::compare)
                .map(OperationResult.Busy::new);
    }

    /** Returns a REJECTED result if more members of {@code group} than may be hostile share one reason. */
    Optional<OperationResult.Rejected> findRejectedResult(List<Contact> group) {
        List<RejectionReason> reasons = group.stream()
                .flatMap(member -> findReply(member) instanceof DirectoryReply.Rejected rejected
                        ? Stream.of(rejected.reason())
                        : Stream.empty())
                .toList();
        // A newer version is no fault of the record: the publisher continues above it, or has superseded this one
        // itself.
        return reasons.stream()
                .filter(reason -> reason != RejectionReason.ROLLED_BACK)
                .filter(reason -> Collections.frequency(reasons, reason) > QuorumPolicy.getMaxFaultCount(group))
                .findFirst()
                .map(OperationResult.Rejected::new);
    }

    /**
     * The reply to the later attempt wins, but no refusal replaces a success: that stays valid if the replica restarts, and a
     * last relay can forge refusals.
     */
    private void putEntry(Contact replica, Entry entry) {
        entries.merge(replica.routerKey(), entry, (previous, next) -> {
            if (isSuccess(previous.reply()) && isRefusal(next.reply())) {
                return previous;
            }
            boolean isBetter = isRefusal(previous.reply()) && isSuccess(next.reply());
            return isBetter || next.attemptStartMillis() >= previous.attemptStartMillis() ? next : previous;
        });
    }

    private static boolean isSuccess(DirectoryReply reply) {
        return reply instanceof DirectoryReply.Answer || reply instanceof DirectoryReply.Stored;
    }

    private static boolean isRefusal(DirectoryReply reply) {
        return reply instanceof DirectoryReply.Busy || reply instanceof DirectoryReply.NotReady;
    }
}

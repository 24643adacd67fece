package net.redwater.netdb.core.client;

import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import net.redwater.netdb.core.directory.DirectoryReply;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.record.BodyCodec;
import net.redwater.netdb.core.record.InvalidRecordException;
import net.redwater.netdb.core.record.LookupTarget;
import net.redwater.netdb.core.record.RecordBody;
import net.redwater.netdb.core.record.RejectionReason;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.record.VersionStamp;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.QuorumPolicy;
import net.redwater.netdb.core.routing.ReplicaGroups;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.wire.MalformedMessageException;
import org.jspecify.annotations.Nullable;

/** Verifies the answers of one lookup (R1), and counts them by {@link QuorumPolicy}. */
final class ReadTally {
    /** The strongest quorum that the answers make, weakest first. */
    enum Strength {
        NONE,
        /** It intersects every save (R6). */
        READ,
        /** It also shares an honest senior with every confirmed save. */
        SENIOR_READ,
        /** It has the quorums of both groups, or the confirmed ones but needs a repaired replica or an outdated table. */
        BOTH_GROUPS_READ,
        CONFIRMED_READ
    }

    private final ClientContext context;
    private final LookupTarget target;
    private final ReplicaReplies replies = new ReplicaReplies();
    private final ShownRecords records;

    /** The wall time that chose the routing key, and that of the latest response. */
    private final long startWallMillis;

    private long responseWallMillis;

    ReadTally(ClientContext context, LookupTarget target, long startWallMillis) {
        this.startWallMillis = startWallMillis;
        this.context = context;
        this.target = target;
        records = new ShownRecords(context.network().parameters(), startWallMillis);
    }

    ReplicaReplies getReplies() {
        return replies;
    }

    /** Returns the newest authentic record received, which may have expired. */
    @Nullable
    SignedRecord getNewestRecord() {
        return records.findNewestRecord();
    }

    /** Returns whether a replica has shown an expired version that may yield, and is at least {@code stamp}. */
    boolean hasObsoleteRecordFrom(VersionStamp stamp) {
        return records.hasObsoleteRecordFrom(stamp);
    }

    VersionStamp getNewestStamp() {
        return records.getHighestStamp();
    }

    void recordResponse(Attempt attempt, Response response) {
        responseWallMillis = context.environment().clock().getWallTimeMillis();
        replies.recordResponse(attempt, response);
        for (Response.Reply reply : response.replies()) {
            if (reply.attachment() != null
                    && DirectoryReply.decode(reply.payload()) instanceof DirectoryReply.Answer claim) {
                try {
                    verifyClaim(claim, reply.attachment());
                } catch (InvalidRecordException exception) {
                    replies.recordInvalidAttachment(reply.floodfill(), exception.getReason());
                }
            }
        }
    }

    /**
     * Counts {@code answers}, whose signatures are verified, as the replicas' own replies. Returns false, and counts
     * nothing, if there are none or {@code record} does not back them all. That is the proxy's fault, not theirs (R14).
     */
    boolean recordAttestedAnswers(Attempt attempt, Map<Contact, DirectoryReply.Answer> answers, byte[] record) {
        try {
            for (DirectoryReply.Answer answer : answers.values()) {
                verifyClaim(answer, record);
            }
        } catch (InvalidRecordException exception) {
            return false;
        }
        responseWallMillis = context.environment().clock().getWallTimeMillis();
        answers.forEach((replica, answer) -> replies.recordReply(attempt, replica, answer));
        return !answers.isEmpty();
    }

    Strength getStrength(ReplicaGroups groups) {
        Predicate<Contact> isCounted = member -> isAnswerCounted(groups, member);
        // Saves may have left the groups of an expired table (R8).
        if (!context.membership().isReadable()) {
            return Strength.NONE;
        }
        if (QuorumPolicy.isConfirmedRead(groups, isCounted)) {
            boolean needsRepairedReplica =
                    !QuorumPolicy.isConfirmedRead(groups, isCounted.and(member -> !replies.isRepaired(member)));
            return context.membership().isReady() && !needsRepairedReplica
                    ? Strength.CONFIRMED_READ
                    : Strength.BOTH_GROUPS_READ;
        }
        if (QuorumPolicy.getGroupReadQuorum(groups.senior()).isMet(isCounted)) {
            boolean closestAnswered =
                    QuorumPolicy.getGroupReadQuorum(groups.closest()).isMet(isCounted);
            return closestAnswered ? Strength.BOTH_GROUPS_READ : Strength.SENIOR_READ;
        }
        return isResultPlausible(groups) && isRead(groups) ? Strength.READ : Strength.NONE;
    }

    /** Returns whether more replicas than may lie have provisional answers, and another is missing, which may prove a rollback (R7). */
    boolean isProvisional(ReplicaGroups groups) {
        Predicate<Contact> isProvisional =
                member -> replies.findReply(member) instanceof DirectoryReply.Answer answer && answer.provisional();
        return (QuorumPolicy.getHonestQuorum(groups.closest()).isMet(isProvisional)
                        || QuorumPolicy.getHonestQuorum(groups.senior()).isMet(isProvisional))
                && groups.getMembers().stream().anyMatch(member -> isMissing(groups, member));
    }

    /** Returns whether {@code replica} has no answer that counts, and may still give one. */
    boolean isMissing(ReplicaGroups groups, Contact replica) {
        return !isAnswerCounted(groups, replica) && !isProvenFaulty(replica);
    }

    /**
     * Returns whether every replica has either an answer that counts or no reply at all. Saturated replicas and a disconnected
     * last relay leave whole groups silent, so more replicas than may lie must have answered.
     */
    boolean lacksOnlySilentReplicas(ReplicaGroups groups) {
        int answerCount = 0;
        for (Contact member : groups.getMembers()) {
            if (isAnswerCounted(groups, member)) {
                answerCount++;
            } else if (replies.findReply(member) != null) {
                return false;
            }
        }
        return answerCount > QuorumPolicy.getMaxFaultCount(groups.closest());
    }

    /** Sybils that own the closest group, and their last relays, must not be able to deny a record by themselves. */
    boolean isResultPlausible(ReplicaGroups groups) {
        return QuorumPolicy.getHonestQuorum(groups.senior()).isMet(member -> isAnswerCounted(groups, member))
                || hasLiveBody();
    }

    /** Returns whether the newest record is live, and has a live entry point that this reader may see. */
    boolean hasLiveBody() {
        if (!hasLiveRecord()) {
            return false;
        }
        Environment environment = context.environment();
        try {
            RecordBody body = BodyCodec.decode(environment.crypto(), target, Objects.requireNonNull(getNewestRecord()));
            return body != null && body.findLivePart(environment.clock().getSystemTimeMillis()) != null;
        } catch (MalformedMessageException exception) {
            return false;
        }
    }

    boolean isRead(ReplicaGroups groups) {
        return QuorumPolicy.isRead(groups, member -> isAnswerCounted(groups, member))
                || QuorumPolicy.isSingleGroupRead(groups, this::getReadyGroupMask);
    }

    /**
     * An answer counts once a signed record at least as new as its version has arrived (R1), if its replica is ready (R7) and
     * shares this router's time (R6). By another time, the routing key may be of the wrong epoch, and a live record expired.
     */
    boolean isAnswerCounted(ReplicaGroups groups, Contact replica) {
        int readyGroupMask = getReadyGroupMask(replica);
        return readyGroupMask != 0 && groups.isAnswerCounted(replica.getPosition(), readyGroupMask);
    }

    private int getReadyGroupMask(Contact replica) {
        return replies.findReply(replica) instanceof DirectoryReply.Answer answer
                        && isTimeShared(answer)
                        && isBacked(answer)
                ? answer.getGroupMask(target.getRecordType())
                : 0;
    }

    /** Returns whether {@code replica} has answered with another time than this router's, or with a record from its future. */
    boolean hasClockConflict(Contact replica) {
        DirectoryReply reply = replies.findReply(replica);
        return reply instanceof DirectoryReply.Answer answer
                ? !isTimeShared(answer)
                : new DirectoryReply.Rejected(RejectionReason.FUTURE_DATED).equals(reply);
    }

    private boolean isTimeShared(DirectoryReply.Answer answer) {
        return answer.isTimeWithin(
                startWallMillis,
                responseWallMillis,
                context.network().parameters().maxClockSkewMillis());
    }

    boolean hasUnbackedClaim(Contact replica) {
        return replies.findReply(replica) instanceof DirectoryReply.Answer answer && !isBacked(answer);
    }

    private boolean isBacked(DirectoryReply.Answer answer) {
        return records.isBacked(answer.stamp());
    }

    /** Returns a number that grows with each replica that is heard for the first time, and with each answer that counts. */
    int measureProgress(ReplicaGroups groups) {
        int progress = 0;
        for (Contact member : groups.getMembers()) {
            progress += isAnswerCounted(groups, member) ? 2 : hasUnbackedClaim(member) ? 1 : 0;
        }
        return progress;
    }

    /** Returns whether so many of the closest group hold the newest record that later lookups will find it too. */
    boolean isNewestRecordReplicated(ReplicaGroups groups) {
        return QuorumPolicy.getGroupReadQuorum(groups.closest())
                .isMet(member -> replies.findReply(member) instanceof DirectoryReply.Answer answer
                        && answer.stamp().equals(getNewestStamp()));
    }

    boolean hasLiveRecord() {
        SignedRecord record = getNewestRecord();
        return record != null
                && VersionMemory.SeenVersion.of(record)
                        .isLive(context.environment().clock());
    }

    /** Returns whether the newest record was live at the start, and expires before the lookup's timeout. */
    boolean expiresDuringLookup() {
        SignedRecord record = getNewestRecord();
        return record != null
                && !record.getHeader().isExpired(startWallMillis)
                && record.getHeader().isExpired(startWallMillis + AttemptScheduler.OPERATION_TIMEOUT_MILLIS);
    }

    /** Returns whether {@code replica} sent what no honest one would. A future date may be this clock's error. */
    boolean isProvenFaulty(Contact replica) {
        DirectoryReply reply = replies.findReply(replica);
        return reply instanceof DirectoryReply.Stored
                || (reply instanceof DirectoryReply.Rejected rejected
                        && rejected.reason() != RejectionReason.FUTURE_DATED);
    }

    /** Makes the newest record at least as new as {@code claim}, taking it from {@code attachment} if necessary. */
    private void verifyClaim(DirectoryReply.Answer claim, byte[] attachment) throws InvalidRecordException {
        if (isBacked(claim)) {
            return;
        }
        SignedRecord record = context.validateAttachment(target.getKey(), attachment);
        records.addRecord(record);
        if (claim.stamp().isNewerThan(record.getStamp())) {
            throw new InvalidRecordException(RejectionReason.WRONG_KEY);
        }
    }
}

package net.redwater.netdb.core.client;

import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import net.redwater.netdb.core.directory.DirectoryReply;
import net.redwater.netdb.core.directory.StoreQuery;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.record.InvalidRecordException;
import net.redwater.netdb.core.record.RejectionReason;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.record.VersionStamp;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.Quorum;
import net.redwater.netdb.core.routing.QuorumPolicy;
import net.redwater.netdb.core.routing.ReplicaGroups;
import net.redwater.netdb.core.routing.RoutingKey;
import org.jspecify.annotations.Nullable;

/**
 * Counts the confirmations of one store, or the grants of one claim, by {@link QuorumPolicy}, in every table that a reader may be using (R8). They are
 * authenticated replies to the publisher, which therefore need not believe any floodfill about another.
 */
final class WriteTally {
    /** The strongest quorum that the confirmations make, weakest first. */
    enum Strength {
        NONE,
        /** No save, but every read of the seniors or of the witnesses finds the version. */
        SENIORS_ONLY,
        /** It intersects every read, but the record needs a wide save (T10). */
        NARROW_SAVE,
        /** It intersects every read (R6). */
        SAVE,
        /** It also withstands the liars that the closest group tolerates. */
        CLOSEST_SAVE,
        /** It has the quorums of a confirmed save, but only with repaired replicas (T11). */
        REPAIRED_SAVE,
        CONFIRMED_SAVE
    }

    private final ClientContext context;
    private final RoutingKey routingKey;
    private final SignedRecord record;
    private final ReplicaReplies replies;
    private final ShownRecords shownRecords;
    private final boolean needsWideSave;

    WriteTally(
            ClientContext context,
            RoutingKey routingKey,
            SignedRecord record,
            ReplicaReplies replies,
            ShownRecords shownRecords,
            boolean needsWideSave) {
        this.needsWideSave = needsWideSave;
        this.shownRecords = shownRecords;
        this.context = context;
        this.routingKey = routingKey;
        this.record = record;
        this.replies = replies;
    }

    /** A confirmed save is wide, and a confirmed claim need not be. */
    List<Quorum> getConfirmedQuorums() {
        if (!record.isClaim()) {
            return getQuorums(QuorumPolicy::getConfirmedSaveQuorums);
        }
        return getQuorums(needsWideSave ? QuorumPolicy::getWideClaimQuorums : QuorumPolicy::getConfirmedClaimQuorums);
    }

    /** The two kinds of confirmation make no quorum together: a catch-up may lie between a slow one and a prompt one. */
    Strength getStrength() {
        return Collections.max(
                List.of(getStrength(this::hasConfirmedPromptly), getStrength(this::hasConfirmedWithoutCatchUp)));
    }

    private Strength getStrength(Predicate<Contact> confirmed) {
        boolean isNarrow = needsWideSave && !isWide(confirmed);
        if (!context.membership().isWritable() || (isNarrow && record.isClaim())) {
            return Strength.NONE;
        }
        List<Quorum> confirmedQuorums = getQuorums(
                record.isClaim() ? QuorumPolicy::getConfirmedClaimQuorums : QuorumPolicy::getConfirmedSaveQuorums);
        if (Quorum.areMet(confirmedQuorums, confirmed)) {
            return Quorum.areMet(confirmedQuorums, confirmed.and(member -> !replies.isRepaired(member)))
                    ? Strength.CONFIRMED_SAVE
                    : Strength.REPAIRED_SAVE;
        }
        if (Quorum.areMet(getQuorums(QuorumPolicy::getSaveQuorums), confirmed)) {
            if (isNarrow) {
                return Strength.NARROW_SAVE;
            }
            return Quorum.areMet(getClosestQuorums(), confirmed) ? Strength.CLOSEST_SAVE : Strength.SAVE;
        }
        return Quorum.areMet(getQuorums(QuorumPolicy::getSeniorSaveQuorums), confirmed)
                ? Strength.SENIORS_ONLY
                : Strength.NONE;
    }

    private boolean isWide(Predicate<Contact> confirmed) {
        return context.membership().getWriteTables().stream()
                .allMatch(table -> QuorumPolicy.isWide(table.getReplicas(routingKey), confirmed));
    }

    /** Returns whether the grants of a claim make a save, and it needs a wide one that they do not make (T10). */
    boolean isNarrowClaim() {
        return record.isClaim()
                && needsWideSave
                && Quorum.areMet(getQuorums(QuorumPolicy::getSaveQuorums), this::hasStored)
                && !isWide(this::hasStored);
    }

    private boolean hasStored(Contact replica) {
        return replies.findReply(replica) instanceof DirectoryReply.Stored;
    }

    /** Returns whether a save lacks only replicas that are catching up. */
    boolean isBlockedByGaps(ReplicaGroups groups) {
        Predicate<Contact> hasStored = this::hasStored;
        return !QuorumPolicy.isSave(groups, hasStored)
                && QuorumPolicy.isSave(
                        groups, hasStored.or(member -> replies.findReply(member) instanceof DirectoryReply.NotReady));
    }

    /** Returns whether the closest group would have made its quorum, had its busy members confirmed. */
    boolean isClosestGroupBusy() {
        return !Quorum.areMet(getClosestQuorums(), this::hasConfirmed)
                && Quorum.areMet(getClosestQuorums(), member -> hasConfirmed(member) || replies.isBusy(member));
    }

    boolean haveAllRejected(ReplicaGroups groups) {
        return groups.getMembers().stream()
                .allMatch(member ->
                        replies.findReply(member) instanceof DirectoryReply.Rejected && !claimsNewerVersion(member));
    }

    boolean hasConfirmed(Contact replica) {
        return hasConfirmedPromptly(replica) || hasConfirmedWithoutCatchUp(replica);
    }

    /** A replica that has lost its confirmation catches up from one of the rest of the quorum, which then has the version or says so. */
    private boolean hasConfirmedWithoutCatchUp(Contact replica) {
        return replies.findReply(replica) instanceof DirectoryReply.Stored stored
                && !stored.afterCatchUp()
                && shownRecords.isBacked(stored.shownStamp())
                && context.getMonotonicMillis() - replies.getAttemptStartMillis(replica)
                        <= StoreQuery.SLOW_ATTEMPT_MILLIS;
    }

    /** A refusal never counts: most come without their record, which may be another host's or an expired one. */
    private boolean hasConfirmedPromptly(Contact replica) {
        return replies.findReply(replica) instanceof DirectoryReply.Stored stored
                && shownRecords.isBacked(stored.shownStamp())
                && context.getMonotonicMillis() - replies.getAttemptStartMillis(replica) <= StoreQuery.ATTEMPT_MILLIS;
    }

    /** Returns whether the seniors' part of a confirmed save holds, which intersects every save. */
    boolean hasSeniorSave() {
        List<Quorum> quorums = getQuorums(QuorumPolicy::getSeniorSaveQuorums);
        return Quorum.areMet(quorums, this::hasConfirmedPromptly)
                || Quorum.areMet(quorums, this::hasConfirmedWithoutCatchUp);
    }

    /** Returns whether more replicas than may lie have provisional grants, and another is missing, which may prove a rollback (R7). */
    boolean isProvisional(ReplicaGroups groups) {
        Predicate<Contact> isProvisional =
                member -> replies.findReply(member) instanceof DirectoryReply.Stored stored && stored.provisional();
        return (QuorumPolicy.getHonestQuorum(groups.closest()).isMet(isProvisional)
                        || QuorumPolicy.getHonestQuorum(groups.senior()).isMet(isProvisional))
                && !groups.getMembers().stream().allMatch(this::hasConfirmed);
    }

    /** Returns the stamp above which the grant of {@code replica} should have its record attached. */
    VersionStamp getKnownStamp(Contact replica) {
        return replies.findReply(replica) instanceof DirectoryReply.Stored stored
                        && shownRecords.isBacked(stored.shownStamp())
                ? Collections.max(List.of(stored.shownStamp(), shownRecords.getHighestStamp()))
                : shownRecords.getHighestStamp();
    }

    /**
     * Keeps the records of the grants in {@code response}, and returns the highest header of its refusals. A newer or tied header counts only
     * with the owner's signature (R1).
     */
    @Nullable
    SignedRecord readAttachments(Response response) {
        SignedRecord newest = record;
        for (Response.Reply reply : response.replies()) {
            boolean isGrant =
                    record.isClaim() && DirectoryReply.decode(reply.payload()) instanceof DirectoryReply.Stored;
            if (reply.attachment() == null || !(isGrant || claimsNewerVersion(reply.floodfill()))) {
                continue;
            }
            try {
                SignedRecord header = context.validator().validateShownHeader(reply.attachment());
                if (!header.getKey().equals(record.getKey()) || (isGrant && header.isClaim())) {
                    throw new InvalidRecordException(RejectionReason.WRONG_KEY);
                }
                if (isGrant) {
                    shownRecords.addRecord(header);
                } else if (header.getStamp().isNewerOrTied(newest.getStamp())
                        && !header.getStamp().equals(record.getStamp())) {
                    newest = header;
                }
            } catch (InvalidRecordException exception) {
                replies.recordInvalidAttachment(reply.floodfill(), exception.getReason());
            }
        }
        return newest.equals(record) ? null : newest;
    }

    private List<Quorum> getClosestQuorums() {
        return getQuorums(groups -> List.of(QuorumPolicy.getGroupSaveQuorum(groups.closest())));
    }

    private List<Quorum> getQuorums(Function<ReplicaGroups, List<Quorum>> selector) {
        return context.membership().getWriteTables().stream()
                .flatMap(table -> selector.apply(table.getReplicas(routingKey)).stream())
                .distinct()
                .toList();
    }

    private boolean claimsNewerVersion(Contact replica) {
        return replies.findReply(replica) instanceof DirectoryReply.Rejected rejected
                && rejected.reason() == RejectionReason.ROLLED_BACK;
    }
}

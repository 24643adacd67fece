package net.redwater.netdb.core.membership.backup;

import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import net.redwater.netdb.core.exchange.IncomingRequest;
import net.redwater.netdb.core.membership.roster.Member;
import net.redwater.netdb.core.membership.roster.Roster;
import net.redwater.netdb.core.membership.state.GrowthMemory;
import net.redwater.netdb.core.membership.state.LocalRoster;
import net.redwater.netdb.core.membership.state.MembershipContext;
import net.redwater.netdb.core.membership.state.MembershipStore;
import net.redwater.netdb.core.membership.state.TableReachability;
import net.redwater.netdb.core.routing.NetworkRecovery;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import org.jspecify.annotations.Nullable;

/** A founder's part: it issues backups while its roster has later members, and restores the newest one if it has forgotten them. */
public final class BackupIssuer {
    /** One poll of the seeds, and one of the founders. */
    private static final int INITIAL_POLL_COUNT = 2;

    private record Issue(long contentId, long wallMillis) {
        static Issue decode(byte[] bytes) {
            ByteReader reader = new ByteReader(bytes);
            return new Issue(reader.readLong(), Member.readTime(reader));
        }

        byte[] encode() {
            return new ByteWriter().writeLong(contentId).writeLong(wallMillis).toByteArray();
        }
    }

    private final MembershipContext context;
    private final LocalRoster local;
    private final MembershipStore store;
    private final Runnable restoreListener;

    /** The backups up to this time are from before this founder saw the last later member leave, or have been restored. */
    private long obsoleteWallMillis = Long.MIN_VALUE;

    /** The time of the latest recovery whose survivors are all founders, or {@link Long#MIN_VALUE}. */
    private long recoveryMillis = Long.MIN_VALUE;

    private @Nullable RosterBackup backup;
    private @Nullable Roster observedRoster;
    private int failedPollCount;
    private boolean polled;
    private boolean departureKnown;
    private boolean laterMemberSeen;
    /** The content ID and the time of the latest backup that is stored as issued, or null. */
    private @Nullable Issue latestIssue;
    /** A backup from after this time and before {@code startWallMillis} proves that the disk was restored. */
    private long rollbackWallMillis = Long.MAX_VALUE;

    private long startWallMillis;
    private Roster loadedRoster;

    public BackupIssuer(MembershipContext context, LocalRoster local, MembershipStore store, Runnable restoreListener) {
        this.context = context;
        this.local = local;
        this.store = store;
        this.restoreListener = restoreListener;
        loadedRoster = local.getRoster();
    }

    /** Runs after the roster has been loaded. */
    public void load() {
        for (long wallMillis : store.loadTimes(MembershipStore.RowKind.OBSOLETE_BACKUP_TIME)) {
            obsoleteWallMillis = wallMillis;
            departureKnown = true;
        }
        if (context.isFounder(context.getOwnPosition())) {
            loadRecovery();
        }
        startWallMillis = context.getWallMillis();
        loadedRoster = local.getRoster();
        for (Issue issue : store.load(MembershipStore.RowKind.BACKUP_ISSUE, Issue::decode)) {
            latestIssue = issue;
            rollbackWallMillis = Math.max(issue.wallMillis(), obsoleteWallMillis);
        }
    }

    /** Stores what the recovery means for the backups, because it may be taken out of the network file again. */
    private void loadRecovery() {
        store.loadTimes(MembershipStore.RowKind.RECOVERY_TIME).forEach(wallMillis -> recoveryMillis = wallMillis);
        NetworkRecovery recovery = context.network().recovery();
        if (recovery != null) {
            // A time in the future would make every backup obsolete, also after its correction.
            long wallMillis = Math.min(recovery.timeMillis(), context.getWallMillis());
            if (recovery.survivorKeys().stream().allMatch(key -> context.isFounder(key.getPosition()))) {
                recoveryMillis = wallMillis;
                store.putTime(MembershipStore.RowKind.RECOVERY_TIME, wallMillis);
            }
            if (local.wereLaterMembersRemovedAtLoad()) {
                recordDeparture(Math.max(obsoleteWallMillis, wallMillis));
            }
        }
        obsoleteWallMillis = Math.max(obsoleteWallMillis, recoveryMillis);
    }

    public long getRecoveryMillis() {
        return recoveryMillis;
    }

    /** Returns whether this founder has seen the last later member leave, or has had a recovery since {@code wallMillis}, or ever if that is empty. */
    public boolean haveLaterMembersLeftSince(OptionalLong wallMillis) {
        return departureKnown
                || (recoveryMillis != Long.MIN_VALUE
                        && recoveryMillis + context.getParameters().maxClockSkewMillis()
                                >= wallMillis.orElse(Long.MIN_VALUE));
    }

    /** No backup is restored before the seeds and the founders have been polled, because they may know the current roster. */
    public void recordPoll(boolean succeeded) {
        polled = polled || succeeded || ++failedPollCount == INITIAL_POLL_COUNT;
    }

    public GrowthMemory getGrowthMemory() {
        if (!context.isFounder(context.getOwnPosition())) {
            return laterMemberSeen || context.hasLaterMembers(local.getRoster())
                    ? GrowthMemory.NONE
                    : GrowthMemory.ONLY_FOUNDERS;
        }
        if (backup != null || local.getOrigin() == LocalRoster.Origin.BACKUP) {
            return GrowthMemory.NONE;
        }
        if (departureKnown) {
            return GrowthMemory.LATER_MEMBERS_LEFT;
        }
        return recoveryMillis == Long.MIN_VALUE ? GrowthMemory.ONLY_FOUNDERS : GrowthMemory.RECOVERED;
    }

    /** Notes that the founders which have just confirmed the roster saw the last later member leave. A lost disk has forgotten that. */
    public void recordReportedDeparture() {
        if (!departureKnown && backup == null && context.isFounder(context.getOwnPosition())) {
            recordDeparture(Math.max(context.getWallMillis(), obsoleteWallMillis + 1));
        }
    }

    private void recordDeparture(long wallMillis) {
        departureKnown = true;
        obsoleteWallMillis = wallMillis;
        store.putTime(MembershipStore.RowKind.OBSOLETE_BACKUP_TIME, wallMillis);
    }

    public void handleRosterChange() {
        Roster roster = local.getRoster();
        laterMemberSeen = laterMemberSeen || context.hasLaterMembers(roster);
        if (roster.equals(observedRoster) || local.isErased() || !context.isFounder(context.getOwnPosition())) {
            return;
        }
        observedRoster = roster;
        long wallMillis =
                Math.max(context.getWallMillis(), (backup == null ? obsoleteWallMillis : backup.issueWallMillis()) + 1);
        if (context.hasLaterMembers(roster)) {
            Roster excerpt = selectExcerpt(roster);
            if (backup == null || backup.contentId() != excerpt.getDigest().high()) {
                backup = issueBackup(excerpt, wallMillis);
            }
        } else if (backup != null) {
            backup = null;
            recordDeparture(wallMillis);
        }
    }

    /** The backup of the stored roster keeps its time, so that a restored disk does not date it after the lost ones. */
    private RosterBackup issueBackup(Roster excerpt, long wallMillis) {
        long contentId = excerpt.getDigest().high();
        if (latestIssue == null
                || latestIssue.contentId() != contentId
                || latestIssue.wallMillis() <= obsoleteWallMillis) {
            latestIssue = new Issue(contentId, wallMillis);
            store.put(MembershipStore.RowKind.BACKUP_ISSUE, 0, latestIssue.encode());
        }
        return RosterBackup.create(context, contentId, latestIssue.wallMillis(), excerpt.getMembers());
    }

    public void handleRequest(IncomingRequest request, ByteReader reader) {
        Member holder = local.getRoster().findMember(reader.readLong());
        long heldContentId = reader.readLong();
        long heldWallMillis = Member.readTime(reader);
        reader.requireEnd();
        if (polled && mayProveRollback(heldWallMillis)) {
            request.requestUpload(bytes -> {
                boolean restored = undoRollback(context.decodeOrNull(() -> RosterBackup.decode(bytes)));
                request.reply((restored ? BackupVerdict.RESTORING : BackupVerdict.KEEP).encode(), null);
            });
        } else if (backup != null) {
            boolean isDue = heldContentId != backup.contentId()
                    && local.isFresh()
                    && holder != null
                    && request.isSentBy(holder.getContact());
            request.reply(BackupVerdict.KEEP.encode(), isDue ? backup.encode() : null);
        } else if (heldContentId == RosterBackup.NO_CONTENT_ID
                || !polled
                || !context.isFounder(context.getOwnPosition())) {
            request.reply(BackupVerdict.KEEP.encode(), null);
        } else if (heldWallMillis > obsoleteWallMillis) {
            request.requestUpload(bytes -> {
                restoreBackup(context.decodeOrNull(() -> RosterBackup.decode(bytes)));
                request.reply(BackupVerdict.RESTORING.encode(), null);
            });
        } else {
            request.reply((local.isFresh() ? BackupVerdict.DELETE : BackupVerdict.KEEP).encode(), null);
        }
    }

    private boolean mayProveRollback(long issueWallMillis) {
        return issueWallMillis > rollbackWallMillis && issueWallMillis < startWallMillis;
    }

    /**
     * Restores a backup that the disk has forgotten, if the members that the roster lacks make a split in it. A roster that has
     * gained members since the start may be newer than the backup.
     */
    private boolean undoRollback(@Nullable RosterBackup offered) {
        if (offered == null || !mayProveRollback(offered.issueWallMillis()) || !offered.isAuthentic(context)) {
            return false;
        }
        rollbackWallMillis = offered.issueWallMillis();
        Roster roster = new Roster(context.getCrypto(), offered.members());
        if (local.getOrigin() != LocalRoster.Origin.BACKUP
                && (countUnlistedMembers(local.getRoster(), loadedRoster) > 0
                        || !new TableReachability(roster.size(), countUnlistedMembers(roster, local.getRoster()))
                                .isSplit())) {
            return false;
        }
        backup = null;
        observedRoster = null;
        departureKnown = false;
        store.delete(MembershipStore.RowKind.OBSOLETE_BACKUP_TIME, 0);
        // The backups that this process has issued are of the outdated roster.
        obsoleteWallMillis = context.getWallMillis();
        local.restoreRoster(roster);
        restoreListener.run();
        return true;
    }

    /** Returns how many members of {@code roster} {@code other} lacks, apart from those that a recovery has removed. */
    private int countUnlistedMembers(Roster roster, Roster other) {
        return (int) roster.getMembers().stream()
                .filter(member -> other.findMember(member.getPosition()) == null && !context.isDeclaredLost(member))
                .count();
    }

    private void restoreBackup(@Nullable RosterBackup offered) {
        if (offered != null
                && backup == null
                && offered.issueWallMillis() > obsoleteWallMillis
                && offered.isAuthentic(context)) {
            obsoleteWallMillis = offered.issueWallMillis();
            // A recovery can have removed the later members without this founder having seen them leave.
            if (offered.members().stream()
                    .anyMatch(member -> !context.isFounder(member.getPosition()) && !context.isDeclaredLost(member))) {
                local.restoreRoster(new Roster(context.getCrypto(), offered.members()));
                restoreListener.run();
            }
        }
    }

    /** Of a large roster, the oldest later members are kept: they change least, and are the hardest for Sybils to become. */
    private Roster selectExcerpt(Roster roster) {
        List<Member> oldestFirst = roster.getMembers().stream()
                .sorted(Comparator.<Member, Boolean>comparing(member -> context.isFounder(member.getPosition()))
                        .thenComparingLong(Member::getOptInMillis))
                .limit(RosterBackup.MAX_MEMBER_COUNT)
                .toList();
        return new Roster(
                context.getCrypto(),
                oldestFirst.stream()
                        .limit(Member.countFitting(oldestFirst, 0, RosterBackup.MAX_MEMBER_BYTES))
                        .sorted(Comparator.comparing(Member::getPosition, Long::compareUnsigned))
                        .toList());
    }
}

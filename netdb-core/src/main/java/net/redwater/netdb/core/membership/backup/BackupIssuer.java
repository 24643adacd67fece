package net.redwater.netdb.core.membership.backup;

import java.util.Comparator;
import net.redwater.netdb.core.exchange.IncomingRequest;
import net.redwater.netdb.core.membership.roster.Member;
import net.redwater.netdb.core.membership.roster.Roster;
import net.redwater.netdb.core.membership.state.GrowthMemory;
import net.redwater.netdb.core.membership.state.LocalRoster;
import net.redwater.netdb.core.membership.state.MembershipContext;
import net.redwater.netdb.core.membership.state.MembershipStore;
import net.redwater.netdb.core.routing.NetworkRecovery;
import net.redwater.netdb.core.wire.ByteReader;
import org.jspecify.annotations.Nullable;

/** A founder's part: it issues backups while its roster has later members, and restores the newest one if it has forgotten them. */
public final class BackupIssuer {
    /** One poll of the seeds, and one of the founders. */
    private static final int INITIAL_POLL_COUNT = 2;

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

    public BackupIssuer(MembershipContext context, LocalRoster local, MembershipStore store, Runnable restoreListener) {
        this.context = context;
        this.local = local;
        this.store = store;
        this.restoreListener = restoreListener;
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

    /** No backup is restored before the seeds and the founders have been polled, because they may know the current roster. */
    public void recordPoll(boolean succeeded) {
        polled = polled || succeeded || ++failedPollCount == INITIAL_POLL_COUNT;
    }

    public GrowthMemory getGrowthMemory() {
        if (!context.isFounder(context.getOwnPosition())
                || backup != null
                || local.getOrigin() == LocalRoster.Origin.BACKUP) {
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
        if (roster.equals(observedRoster) || local.isErased() || !context.isFounder(context.getOwnPosition())) {
            return;
        }
        observedRoster = roster;
        long wallMillis =
                Math.max(context.getWallMillis(), (backup == null ? obsoleteWallMillis : backup.issueWallMillis()) + 1);
        if (context.hasLaterMembers(roster)) {
            Roster excerpt = selectExcerpt(roster);
            if (backup == null || backup.contentId() != excerpt.getDigest().high()) {
                backup = RosterBackup.create(context, excerpt.getDigest().high(), wallMillis, excerpt.getMembers());
            }
        } else if (backup != null) {
            backup = null;
            recordDeparture(wallMillis);
        }
    }

    public void handleRequest(IncomingRequest request, ByteReader reader) {
        Member holder = local.getRoster().findMember(reader.readLong());
        long heldContentId = reader.readLong();
        long heldWallMillis = Member.readTime(reader);
        reader.requireEnd();
        if (backup != null) {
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
        return new Roster(
                context.getCrypto(),
                roster.getMembers().stream()
                        .sorted(Comparator.<Member, Boolean>comparing(member -> context.isFounder(member.getPosition()))
                                .thenComparingLong(Member::getOptInMillis))
                        .limit(RosterBackup.MAX_MEMBER_COUNT)
                        .sorted(Comparator.comparing(Member::getPosition, Long::compareUnsigned))
                        .toList());
    }
}

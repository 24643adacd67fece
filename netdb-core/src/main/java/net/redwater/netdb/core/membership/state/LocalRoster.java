package net.redwater.netdb.core.membership.state;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import net.redwater.netdb.core.membership.roster.Member;
import net.redwater.netdb.core.membership.roster.Roster;
import net.redwater.netdb.core.membership.roster.RosterDelta;
import net.redwater.netdb.core.membership.roster.SlotSchedule;
import net.redwater.netdb.core.routing.FloodfillTable;
import net.redwater.netdb.core.routing.NetworkRecovery;
import net.redwater.netdb.core.wire.Endpoint;
import org.jspecify.annotations.Nullable;

/** One router's roster, its recent versions, and how far it can be trusted. */
public final class LocalRoster {
    /** The versions that a router offers as the base of a delta. */
    public static final int BASE_COUNT = 3;

    /** A listed floodfill serves deltas from versions that are up to 4 minutes old even if every slot brings a change. */
    private static final int SERVED_VERSION_COUNT = 24;

    /** After the removal of one member in this many, the roster is saved at once, so that a restart lists few removed ones (R15). */
    private static final int UNSAVED_REMOVAL_DIVISOR = 50;

    /** Limits disk writes to about 350 bytes a second; the stored roster is only a starting point for a poll. */
    private static final long SAVE_DELAY_MILLIS_PER_MEMBER = 250;

    /** A floodfill whose polls and contacts are closer together was not silent for the removal delay. The margin is for clocks. */
    private static final long MAX_CONTACT_GAP_MILLIS = SlotSchedule.REMOVAL_DELAY_MILLIS - SlotSchedule.SLOT_MILLIS;

    /** A floodfill undoes a removal that the majority has not made after two polls, and a router after one more. */
    private static final long DISPUTE_MILLIS = 75_000;

    /** How long a founder that has lost its roster waits for backups of it, which arrive about twice a second. */
    private static final long BACKUP_TIMEOUT_MILLIS = 5000;

    /** Where the roster came from. */
    public enum Origin {
        FOUNDERS,
        PARTIAL_IMPORT,
        IMPORT,
        DISK,
        /** A founder's own earlier roster, or an excerpt of it, which another floodfill has kept. Its erased members take it from the seeds. */
        BACKUP,
        POLL
    }

    private final MembershipContext context;
    private final MembershipStore store;
    private final TableTimeline timeline;
    private final List<Roster> versions = new ArrayList<>(BASE_COUNT + 1);
    /** Bounded by {@code minFormerTableSize}. */
    private final Set<Endpoint> erasedVolunteerEndpoints = new HashSet<>();

    private Origin origin = Origin.FOUNDERS;
    private long confirmedMonotonicMillis;

    /** The latest confirmation that no {@link #recordInterruption interruption} closely preceded. */
    private long leaseMonotonicMillis = Long.MIN_VALUE / 2;

    private long suspectUntilMillis = Long.MIN_VALUE;

    /** When every removal for this floodfill's latest long silence has happened. */
    private long removalDeadlineMillis = Long.MIN_VALUE;

    /** The entry that those removals concern. A floodfill that is listed again after its removal has another. */
    private @Nullable Member silentEntry;

    /** When every publisher knows of this floodfill's latest removal. */
    private long removalKnownMillis = Long.MIN_VALUE;

    private long contactMillis = Long.MIN_VALUE / 2;

    /** Whether a restart or a long silence precedes the next poll. */
    private boolean silencePending;

    private long backupDeadlineMillis = Long.MIN_VALUE / 2;
    private @Nullable Roster offeredRoster;
    private long offerMillis;
    private int restoreCount;
    private int minFormerTableSize;
    private boolean hasRunBefore;
    private boolean laterMembersRemovedAtLoad;
    private boolean disputeCounted;
    private boolean freshlyConfirmed;
    private boolean cutOff;
    private boolean degraded;
    private boolean saveScheduled;
    private long unsavedRemovalCount;

    public LocalRoster(MembershipContext context, MembershipStore store, TableTimeline timeline) {
        this.context = context;
        this.store = store;
        this.timeline = timeline;
        initializeRoster(context.getFounders(), Origin.FOUNDERS);
    }

    public void initializeRoster(Roster roster, Origin rosterOrigin) {
        origin = rosterOrigin;
        versions.clear();
        versions.add(roster);
        timeline.resetTables(roster);
    }

    /** {@code restarted} is true for a floodfill that has run before, and has stored no roster only if none has changed. */
    public void load(boolean restarted) {
        if (restarted) {
            origin = origin == Origin.FOUNDERS ? Origin.DISK : origin;
        }
        store.load(MembershipStore.RowKind.ROSTER, bytes -> context.cache().decodeRoster(context.getCrypto(), bytes))
                .forEach(roster -> initializeRoster(roster, Origin.DISK));
        if (restarted) {
            recordInterruption();
        }
        if (origin == Origin.DISK && hasLostMembers()) {
            boolean hadLaterMembers = context.hasLaterMembers(getRoster());
            initializeRoster(removeLostMembers(getRoster()), Origin.DISK);
            laterMembersRemovedAtLoad = hadLaterMembers && !context.hasLaterMembers(getRoster());
            // The recovery may be taken out of the network file again.
            saveRoster();
        }
        // Like a router that has joined, it must not depend on the seeds after a restart.
        if (origin == Origin.IMPORT) {
            saveRoster();
        }
    }

    /** Returns whether a recovery removed the last later member from the stored roster. */
    public boolean wereLaterMembersRemovedAtLoad() {
        return laterMembersRemovedAtLoad;
    }

    public Roster getRoster() {
        return versions.get(0);
    }

    /** Returns the recent rosters, newest first. */
    public List<Roster> getVersions() {
        return versions;
    }

    public FloodfillTable getTable() {
        return timeline.getTable();
    }

    /** Returns the time since the latest activation in the current table. */
    public long getActivationAgeMillis() {
        int stage = getRoster().getStage(context.getWallMillis());
        return context.getWallMillis() - (stage == 0 ? 0 : getRoster().getStageEndMillis(stage - 1));
    }

    public Origin getOrigin() {
        return origin;
    }

    /** Returns whether the roster is only a list of peers from which to get a table. */
    public boolean lacksTable() {
        return origin == Origin.FOUNDERS || origin == Origin.PARTIAL_IMPORT;
    }

    /** Returns whether this router has run before, and has neither stored nor polled a roster. */
    public boolean isErased() {
        return origin == Origin.BACKUP || (hasRunBefore && lacksTable());
    }

    /** Returns whether that shows the stored roster to be from before the growth of the table, which discards it. */
    public boolean recordFormerTableSize(int minTableSize) {
        minFormerTableSize = minTableSize;
        boolean outdated =
                origin == Origin.DISK && !context.hasLaterMembers(getRoster()) && mayLaterMembersServeAlone();
        if (outdated) {
            initializeRoster(context.getFounders(), Origin.FOUNDERS);
        }
        return outdated;
    }

    /** Notes that the volunteer at {@code source} has lost its roster too, so that it is on no other side of a split. */
    public void recordErasedVolunteer(Endpoint source) {
        if (hasLostLaterMembers()) {
            erasedVolunteerEndpoints.add(source);
        }
    }

    /** Returns whether this founder has lost a roster whose later members may be the other side of a split. */
    public boolean hasLostLaterMembers() {
        return lacksTable() && mayLaterMembersServeAlone();
    }

    private boolean mayLaterMembersServeAlone() {
        int laterCount = minFormerTableSize - context.getFounders().size() - erasedVolunteerEndpoints.size();
        return context.isFounder(context.getOwnPosition())
                && laterCount > 0
                && new TableReachability(minFormerTableSize, laterCount).isSplit();
    }

    /** Replaces a roster that has lost its later members, and revokes its confirmations. */
    public void restoreRoster(Roster roster) {
        if (origin != Origin.BACKUP) {
            // The first backup may be an old one from a former member.
            startBackupTimeout();
            restoreCount++;
        }
        leaseMonotonicMillis = Long.MIN_VALUE / 2;
        silencePending = true;
        initializeRoster(removeLostMembers(roster), Origin.BACKUP);
    }

    /**
     * Restores the {@code roster} of seeds that have no table themselves, once they have voted for it for the backup timeout, in which
     * they may restore a newer one. Their polls need the votes of its erased members.
     */
    public void offerRestoredRoster(Roster roster) {
        if (!roster.equals(offeredRoster)) {
            offeredRoster = roster;
            offerMillis = context.getMonotonicMillis();
        }
        if (context.getMonotonicMillis() - offerMillis > BACKUP_TIMEOUT_MILLIS
                && roster.findMember(context.identity().key()) != null) {
            initializeRoster(roster, Origin.BACKUP);
        }
    }

    public int getRestoreCount() {
        return restoreCount;
    }

    /** Returns for how much longer a founder that has lost its roster must expect a backup, or a newer one. */
    public long getBackupTimeoutLeftMillis() {
        return Math.max(0, backupDeadlineMillis - context.getMonotonicMillis());
    }

    /** Returns whether this founder has just restarted without later members. Its disk may be from before the network grew. */
    public boolean mayAwaitLaterMembers() {
        return getBackupTimeoutLeftMillis() > 0
                && !isErased()
                && context.isFounder(context.getOwnPosition())
                && !context.hasLaterMembers(getRoster());
    }

    private void startBackupTimeout() {
        backupDeadlineMillis = context.getMonotonicMillis() + BACKUP_TIMEOUT_MILLIS;
    }

    /** Returns whether a majority confirmed the roster within the last view lag, by a verified clock. */
    public boolean isFresh() {
        return getAgeMillis() < SlotSchedule.MAX_VIEW_LAG_MILLIS
                && context.clock().isVerified();
    }

    /** Returns whether this router may vote fresh. Only a member checks stale votes by an exact count, so no other vouches for them. */
    public boolean mayVoteFresh() {
        return isFresh() && (freshlyConfirmed || findOwnEntry() != null);
    }

    /** Returns whether a poll confirmed the roster within the last read lag. Only then may a floodfill admit or remove members. */
    public boolean isRecentlyConfirmed() {
        return getAgeMillis() < SlotSchedule.MAX_READ_LAG_MILLIS;
    }

    /** Returns the time since a poll confirmed the roster, or {@link Long#MAX_VALUE} if none has since the start. */
    public long getAgeMillis() {
        return origin == Origin.POLL ? context.getMonotonicMillis() - confirmedMonotonicMillis : Long.MAX_VALUE;
    }

    /** Returns for how much longer every save is sure to count in this roster's table, beyond the view lag too (R8). */
    public long getReadLeaseLeftMillis() {
        return leaseMonotonicMillis + SlotSchedule.MAX_READ_LAG_MILLIS - context.getMonotonicMillis();
    }

    /** Returns for how much longer answers can count in this roster's table without another poll. */
    public long getReadableLeftMillis() {
        return Math.max(getReadLeaseLeftMillis(), Math.max(0, SlotSchedule.MAX_VIEW_LAG_MILLIS - getAgeMillis()));
    }

    /**
     * Notes that others may be finding this floodfill silent. They probe a suspect only now and then, so a later silence may
     * remove it sooner than the removal delay, and its polls extend no lease meanwhile.
     */
    public void recordInterruption() {
        suspectUntilMillis = context.getMonotonicMillis()
                + RemovalSchedule.getSuspicionMillis(getTable().size());
    }

    /** Notes that this router has run before, so that it may have been silent for any time. */
    public void recordRestart() {
        silencePending = true;
        hasRunBefore = true;
        startBackupTimeout();
    }

    public boolean hasRunBefore() {
        return hasRunBefore;
    }

    /** Returns whether this router is in its own roster and has run before, so that it may be a replica of saved records. */
    public boolean isRestartedMember() {
        return hasRunBefore && findOwnEntry() != null;
    }

    /** Notes that this floodfill reached most others at {@code monotonicMillis}, which dates a silence better than polls do. */
    public void recordContact(long monotonicMillis) {
        silencePending |= isLongSilenceAt(monotonicMillis);
        contactMillis = monotonicMillis;
    }

    /** Returns whether the next poll ends a restart or a long silence. */
    public boolean isReturning() {
        return silencePending || isLongSilenceAt(context.getMonotonicMillis());
    }

    private boolean isLongSilenceAt(long monotonicMillis) {
        return origin == Origin.POLL
                && monotonicMillis - Math.max(confirmedMonotonicMillis, contactMillis) > MAX_CONTACT_GAP_MILLIS;
    }

    /** Returns whether others may have removed this floodfill, for a silence that has ended, since its latest poll began (R8). */
    public boolean isRemovalPossible() {
        return confirmedMonotonicMillis < removalDeadlineMillis
                && silentEntry != null
                && silentEntry.hasSameTimes(findOwnEntry());
    }

    /** Returns whether a publisher may not know of this floodfill's removal yet, even if it has been listed again since (R8). */
    public boolean isRemovalRecent() {
        return context.getMonotonicMillis() < removalKnownMillis;
    }

    /** Returns the monotonic time from which a poll ends {@link #isRemovalPossible}. */
    public long getRemovalDeadlineMillis() {
        return removalDeadlineMillis;
    }

    /** Returns whether this floodfill reaches so few others that the rest may remove it. No poll counts meanwhile. */
    public boolean isCutOff() {
        return cutOff;
    }

    /** Also revokes the confirmations of polls that began after {@code sinceMonotonicMillis}. */
    public void markCutOff(long sinceMonotonicMillis) {
        cutOff = true;
        confirmedMonotonicMillis = Math.min(confirmedMonotonicMillis, sinceMonotonicMillis);
        leaseMonotonicMillis = Math.min(leaseMonotonicMillis, sinceMonotonicMillis);
    }

    /** Returns whether so many members fail this floodfill's probes, or have opted out, that some keys cannot be saved. */
    public boolean isDegraded() {
        return degraded;
    }

    public void setDegraded(boolean nowDegraded) {
        degraded = nowDegraded;
    }

    public void clearCutOff() {
        cutOff = false;
    }

    /** Applies the result of a poll that began at {@code pollMonotonicMillis}. */
    public void applyPollResult(
            RosterDelta delta, boolean ownEntryDisputed, boolean byFreshVotes, long pollMonotonicMillis) {
        freshlyConfirmed = byFreshVotes;
        // Only after two view lags is it certain that no ready router uses the old table.
        boolean obsolete = getAgeMillis() > 2 * SlotSchedule.MAX_VIEW_LAG_MILLIS;
        Member previousEntry = findOwnEntry();
        applyDelta(delta);
        updateRemovalDeadline(previousEntry, ownEntryDisputed);
        if (obsolete) {
            timeline.resetTables(getRoster());
        }
        if (origin == Origin.PARTIAL_IMPORT) {
            versions.subList(1, versions.size()).clear();
        }
        if (origin == Origin.BACKUP) {
            saveRoster();
        }
        origin = Origin.POLL;
        confirmedMonotonicMillis = pollMonotonicMillis;
        if (pollMonotonicMillis >= suspectUntilMillis) {
            leaseMonotonicMillis = pollMonotonicMillis;
        }
        assert !cutOff : "no poll counts while this floodfill is cut off (R15)";
        assert Math.max(confirmedMonotonicMillis, leaseMonotonicMillis) <= context.getMonotonicMillis()
                : "a lease must not start in the future (R8)";
    }

    /** Liars can dispute an entry, so that counts only once, and only after a silence of which this floodfill knows (R14). */
    private void updateRemovalDeadline(@Nullable Member previousEntry, boolean ownEntryDisputed) {
        long nowMillis = context.getMonotonicMillis();
        boolean wasSilent = isReturning();
        silencePending = false;
        if (findOwnEntry() == null && (wasSilent || previousEntry != null)) {
            // A floodfill that was running at its removal may have been kept by some others, whose votes prolong old
            // tables.
            removalKnownMillis = nowMillis + (wasSilent ? SlotSchedule.MAX_WRITE_LAG_MILLIS : DISPUTE_MILLIS);
        }
        if (wasSilent) {
            removalDeadlineMillis =
                    Math.max(removalDeadlineMillis, nowMillis + SlotSchedule.MAX_REMOVAL_EVIDENCE_AGE_MILLIS);
            silentEntry = findOwnEntry() == null ? previousEntry : findOwnEntry();
            disputeCounted = false;
        }
        if (ownEntryDisputed && !disputeCounted && confirmedMonotonicMillis < removalDeadlineMillis) {
            removalDeadlineMillis = nowMillis + DISPUTE_MILLIS;
            disputeCounted = true;
        }
    }

    private @Nullable Member findOwnEntry() {
        return getRoster().findMember(context.getOwnPosition());
    }

    /** Derives the tables again. If {@code discardTables}, the earlier ones came from a wrong clock and nobody else used them. */
    public void handleClockAdjustment(boolean discardTables) {
        if (discardTables) {
            timeline.resetTables(getRoster());
        } else {
            timeline.updateTables(getRoster());
        }
    }

    /** Returns whether the roster has members that the network file declares lost, because too few would remain without them. */
    public boolean hasLostMembers() {
        return !findLostMembers(getRoster()).isEmpty();
    }

    private List<RosterDelta.Change> findLostMembers(Roster roster) {
        return context.network().recovery() == null
                ? List.of()
                : roster.getMembers().stream()
                        .filter(context::isDeclaredLost)
                        .map(member -> RosterDelta.Change.createRemoval(member.getPosition()))
                        .toList();
    }

    private Roster removeLostMembers(Roster roster) {
        List<RosterDelta.Change> removals = findLostMembers(roster);
        return roster.size() - removals.size() < NetworkRecovery.MIN_SURVIVOR_COUNT
                ? roster
                : context.cache().applyDelta(context.getCrypto(), roster, new RosterDelta(removals));
    }

    /** Returns the roster that {@link #applyDelta} would give. */
    public Roster computeRoster(RosterDelta delta) {
        return removeLostMembers(context.cache().applyDelta(context.getCrypto(), getRoster(), delta));
    }

    public void applyDelta(RosterDelta delta) {
        Roster roster = computeRoster(delta);
        if (!roster.equals(getRoster())) {
            versions.remove(roster);
            versions.add(0, roster);
            int limit = roster.findMember(context.getOwnPosition()) == null ? BASE_COUNT : SERVED_VERSION_COUNT;
            versions.subList(Math.min(limit, versions.size()), versions.size()).clear();
            unsavedRemovalCount += delta.changes().stream()
                    .filter(change -> change.member() == null)
                    .count();
            if (limit == SERVED_VERSION_COUNT
                    && !lacksTable()
                    && origin != Origin.BACKUP
                    && unsavedRemovalCount * UNSAVED_REMOVAL_DIVISOR > roster.size()) {
                saveRoster();
            } else {
                scheduleSave();
            }
        }
        timeline.updateTables(roster);
    }

    private void scheduleSave() {
        if (saveScheduled) {
            return;
        }
        saveScheduled = true;
        // The first roster is saved at once, so that a restart does not depend on the seeds.
        long delayMillis =
                lacksTable() ? 0 : SAVE_DELAY_MILLIS_PER_MEMBER * getRoster().size();
        context.schedule(delayMillis, () -> {
            saveScheduled = false;
            if (origin != Origin.PARTIAL_IMPORT) {
                saveRoster();
            }
        });
    }

    private void saveRoster() {
        unsavedRemovalCount = 0;
        store.put(MembershipStore.RowKind.ROSTER, 0, getRoster().encode());
    }
}

package net.redwater.netdb.core.membership.poll;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.membership.hotkey.HotKeyVote;
import net.redwater.netdb.core.membership.roster.Member;
import net.redwater.netdb.core.membership.roster.Roster;
import net.redwater.netdb.core.membership.roster.RosterDelta;
import net.redwater.netdb.core.membership.roster.VersionSupport;
import net.redwater.netdb.core.membership.state.ClockComparison;
import net.redwater.netdb.core.membership.state.GrowthMemory;
import net.redwater.netdb.core.membership.state.LocalRoster;
import net.redwater.netdb.core.membership.state.MembershipContext;
import net.redwater.netdb.core.membership.state.PeerSample;
import net.redwater.netdb.core.membership.state.SharedSettings;
import net.redwater.netdb.core.membership.state.SplitState;
import net.redwater.netdb.core.membership.state.TableReachability;
import net.redwater.netdb.core.overload.Priority;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.FloodfillTable;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.VersionRange;
import org.jspecify.annotations.Nullable;

/** One attempt to learn how the majority of some peers' rosters differs from the local one. */
public final class RosterPoll {
    /** A change of more than one entry in this many is too large to leave undecided or to take from a small sample. */
    private static final int LARGE_CHANGE_DIVISOR = 20;

    /** Honest floodfills can tie on a member that returns just as it is removed, so even a small roster allows this many. */
    private static final int MAX_TIED_ENTRY_COUNT = 3;

    private static final int MAX_CONCURRENT_DOWNLOADS = 4;
    private static final int MIN_UNANIMOUS_VOTER_COUNT = 4;

    /** What the replies must include for the poll to count. */
    public enum Requirement {
        /** Votes from most of the sample. Stale ones count, or a network could never start. */
        MAJORITY,
        /** That, or a few fresh votes: most floodfills may be down, or may have left an old table. */
        MAJORITY_OR_FRESH,
        /** Votes from most of the sample, or a few fresh ones that are most of its replies: any number of seeds may have left. */
        MAJORITY_OR_FRESH_REPLIES,
        /** Fresh votes from most of the sample. */
        FRESH_MAJORITY
    }

    /**
     * How the sample responded. BUSY counts as a reply (O4).
     *
     * @param cutOffPeers the peers whose votes do not count, because they may have been removed
     * @param recordsLost whether all voters have just restarted with empty record stores
     * @param degraded whether most voters miss so many members that some keys cannot be saved
     * @param laterMembersLeft whether most voters, and enough, are fresh founders that saw the last later member leave
     * @param splitStartMillis the wall time by which most voters were split, or {@link SplitState#NOT_SPLIT}
     * @param stalled whether this router was itself paused or overloaded
     * @param otherSettings null unless at least half of the peers have another network file
     * @param requiredVersion the protocol version below which most of the sample, silent peers included, speak none
     */
    public record Availability(
            List<Contact> silentPeers,
            List<Contact> cutOffPeers,
            boolean anyReplied,
            boolean majorityReplied,
            boolean overloaded,
            boolean recordsLost,
            boolean degraded,
            boolean laterMembersLeft,
            long splitStartMillis,
            boolean stalled,
            @Nullable SharedSettings otherSettings,
            int requiredVersion) {
        static final Availability NONE = new Availability(
                List.of(),
                List.of(),
                false,
                false,
                false,
                false,
                false,
                false,
                SplitState.NOT_SPLIT,
                false,
                null,
                VersionRange.INITIAL.min());
    }

    /**
     * The outcome of a poll.
     *
     * @param delta the majority's changes, or null if the poll failed
     * @param large whether {@code delta} changes a large share of the roster
     * @param contested whether {@code delta} has a change that is not unanimous
     * @param conclusive false if a single liar may have kept changes out of {@code delta}
     * @param freshVoteOpposed whether stale votes were counted against a fresh one for another roster
     * @param ownEntryDisputed whether so many voters lack this router that other routers' polls may remove it
     * @param freshlyConfirmed whether enough voters are fresh, and no stale vote for another roster was counted
     * @param listingCount the number of voters whose entries {@code delta} keeps, and that are known to list this router and each other
     */
    public record Result(
            @Nullable RosterDelta delta,
            boolean large,
            boolean contested,
            boolean conclusive,
            boolean freshVoteOpposed,
            boolean ownEntryDisputed,
            boolean freshlyConfirmed,
            int listingCount,
            Availability availability,
            List<HotKeyVote> hotKeyVotes,
            long startMonotonicMillis) {
        Result toFailure() {
            return new Result(
                    null, false, false, false, false, false, false, 0, availability, hotKeyVotes, startMonotonicMillis);
        }

        /** Returns this result with only the changes that {@code later} has too, or a failure if that poll failed. */
        Result intersectWith(Result later) {
            return delta == null || later.delta == null
                    ? later
                    : new Result(
                            delta.intersectWith(later.delta),
                            large,
                            false,
                            conclusive,
                            freshVoteOpposed,
                            ownEntryDisputed,
                            freshlyConfirmed,
                            listingCount,
                            availability,
                            hotKeyVotes,
                            startMonotonicMillis);
        }
    }

    private record ReceivedVote(Response.Reply reply, Vote vote) {
        boolean isErased() {
            return vote.freshness() == Vote.Freshness.ERASED;
        }

        boolean isStaleAndDegraded() {
            return vote.freshness() == Vote.Freshness.STALE && vote.degraded();
        }
    }

    private final MembershipContext context;
    private final List<Roster> bases;
    private final VoteTally tally;
    private final Consumer<Result> callback;
    private final long startMonotonicMillis;

    /** Whether this router has a table, and its roster is no longer that of the founders. */
    private final boolean hasChangedRoster;

    /** Whether the votes of erased floodfills may decide. They give a first table only to a founder that has waited for a backup, and knows of no later members. */
    private final boolean acceptsErasedVotes;

    private final boolean isNewRouter;
    private final boolean isErasedVolunteer;
    private final boolean isRestored;
    private final boolean awaitsBackups;
    private final LongPredicate hasBackup;
    private final Priority priority;
    private final ClockComparison.Start clockStart;
    private final Consumer<ClockComparison> clockListener;
    private final Queue<VoteTally.Ballot> unknownBallots = new ArrayDeque<>();
    private final Map<VoteTally.Ballot, RosterDownload> downloads = new LinkedHashMap<>();
    private Cancellable request = Cancellable.NONE;
    private long downloadTimeoutMillis;
    private boolean downloadTimedOut;
    private boolean responded;
    private boolean freshVoteOpposed;
    private boolean hasEnoughFresh;
    private boolean unconfirmed;
    private boolean growthForgotten;
    private Availability availability = Availability.NONE;
    private List<HotKeyVote> hotKeyVotes = List.of();
    private final Map<Contact, Contact> movedPeers = new HashMap<>();

    public RosterPoll(
            MembershipContext context,
            LocalRoster local,
            LongPredicate hasBackup,
            Consumer<ClockComparison> clockListener,
            Consumer<Result> callback) {
        this.clockListener = clockListener;

        this.context = context;
        this.callback = callback;
        List<Roster> versions = local.getVersions();
        bases = List.copyOf(versions.subList(0, Math.min(LocalRoster.BASE_COUNT, versions.size())));
        tally = new VoteTally(context.cache(), local.getRoster());
        versions.forEach(tally::addRoster);
        startMonotonicMillis = context.getMonotonicMillis();
        hasChangedRoster = !local.lacksTable() && !local.getRoster().equals(context.getFounders());
        this.hasBackup = hasBackup;
        boolean expectsBackup = local.getBackupTimeoutLeftMillis() > 0;
        acceptsErasedVotes = !local.lacksTable()
                || (context.isFounder(context.getOwnPosition()) && !expectsBackup && !local.hasLostLaterMembers());
        boolean isFounder = context.isFounder(context.getOwnPosition());
        isNewRouter = local.lacksTable() && !isFounder;
        isErasedVolunteer = local.isErased() && !isFounder;
        isRestored = local.getOrigin() == LocalRoster.Origin.BACKUP && isFounder;
        awaitsBackups = expectsBackup && isRestored;
        priority = local.lacksTable() ? Priority.FIRST_ATTEMPT : Priority.UPKEEP;
        clockStart = new ClockComparison.Start(context);
    }

    /** {@code timeoutMillis} limits the wait for the votes, and {@code newDownloadTimeoutMillis} all downloads of their rosters. */
    public void start(PeerSample sample, Requirement requirement, int timeoutMillis, long newDownloadTimeoutMillis) {
        downloadTimeoutMillis = newDownloadTimeoutMillis;
        if (sample.peers().isEmpty()) {
            request = context.schedule(0, () -> finishPoll(null));
            return;
        }
        ByteWriter payload = context.createPollWriter(bases.size());
        bases.forEach(base -> payload.writeLong(base.getDigest().high()));
        request = context.sendToAll(
                sample.peers(),
                payload.toByteArray(),
                getReplyCount(sample),
                timeoutMillis,
                priority,
                response -> handleResponse(
                        response, sample, requirement, context.wasStalled(startMonotonicMillis, timeoutMillis)));
    }

    /** A large sample nearly always includes a dead peer, whose vote is not worth a timeout. */
    private static int getReplyCount(PeerSample sample) {
        int peerCount = sample.peers().size();
        return Math.max(RosterRefresher.NARROW_PEER_COUNT, peerCount - peerCount / 4);
    }

    /** Cancels the poll and returns true, unless it has its votes and is downloading. */
    boolean cancelIfWaiting() {
        request.cancel();
        return !responded;
    }

    /** Sends no more requests, and does not run the callback. */
    void cancel() {
        request.cancel();
        downloads.values().forEach(RosterDownload::cancel);
    }

    private void handleResponse(Response response, PeerSample sample, Requirement requirement, boolean stalled) {
        responded = true;
        List<ReceivedVote> votes = decodeVotes(response);
        availability = assessAvailability(response, sample, votes, stalled);
        if (availability.otherSettings() != null) {
            finishPoll(null);
            return;
        }
        clockListener.accept(clockStart.compareTimes(
                sample,
                votes.stream().map(received -> received.vote().time()).toList(),
                sample.wereAllAwaited(
                        getReplyCount(sample),
                        response.replies().size() + response.refusals().size())));
        long forgetfulCount = votes.stream()
                .filter(received -> hasChangedRoster && mayUnknownMembersServeAlone(received.vote()))
                .count();
        growthForgotten = forgetfulCount >= getMinVoterCount(sample) && 2 * forgetfulCount > votes.size();
        votes.removeIf(received -> !isCounted(received.vote(), received.reply().floodfill()));
        List<ReceivedVote> freshVotes = votes.stream()
                .filter(received -> received.vote().freshness() == Vote.Freshness.FRESH)
                .toList();
        hotKeyVotes = votes.stream()
                .map(received -> new HotKeyVote(
                        received.reply().floodfill().endpoint(),
                        received.vote().pushSecret(),
                        received.vote().hotKeys()))
                .toList();
        boolean hasMajority = votes.size() >= sample.getMajorityCount();
        int minVoterCount = getMinVoterCount(sample);
        // Erased voters abstain, or they would confirm the founders' roster to each other and then outvote the network.
        if (votes.stream().filter(received -> !received.isErased()).count() >= minVoterCount) {
            votes.removeIf(ReceivedVote::isErased);
        }
        hasEnoughFresh = freshVotes.size() >= minVoterCount;
        boolean sufficient = switch (requirement) {
            case MAJORITY -> hasMajority;
            case MAJORITY_OR_FRESH -> hasMajority || hasEnoughFresh;

            case MAJORITY_OR_FRESH_REPLIES ->
                hasMajority
                        || (hasEnoughFresh
                                && 2 * freshVotes.size()
                                        > sample.peers().size()
                                                - availability.silentPeers().size());
            case FRESH_MAJORITY -> freshVotes.size() >= sample.getMajorityCount();
        };
        unconfirmed = !acceptsErasedVotes && votes.stream().anyMatch(ReceivedVote::isErased);
        if (!sufficient || awaitsBackups || (unconfirmed && !isErasedVolunteer)) {
            votes.forEach(this::collectMovedPeers);
            finishPoll(null);
            return;
        }
        // Peers that return from a partition must not outvote the others; nor may a few liars decide alone by claiming
        // to be the only fresh ones.
        boolean hasFreshThird = freshVotes.size() >= 2 && 3 * freshVotes.size() > votes.size();
        // The honest floodfills of a minority stay stale for as long as the split lasts, so only a majority overrules
        // them.
        boolean ignoreStale = hasFreshThird
                && freshVotes.size()
                        > votes.stream()
                                .filter(ReceivedVote::isStaleAndDegraded)
                                .count();
        freshVoteOpposed = !ignoreStale
                && !freshVotes.isEmpty()
                && votes.stream()
                                .map(received -> received.vote().rosterDigest())
                                .distinct()
                                .count()
                        > 1;
        // The fresh voters may be honest too, and only a member checks the stale ones' table by an exact count.
        if (hasFreshThird && freshVoteOpposed && bases.get(0).findMember(context.getOwnPosition()) == null) {
            finishPoll(null);
            return;
        }

        votes.forEach(this::applyAttachedDelta);
        (ignoreStale ? freshVotes : votes)
                .forEach(received -> tally.addVote(received.reply().floodfill(), received.vote()));
        unknownBallots.addAll(tally.getUnknownBallots());
        // The first download runs alone, because it brings most pages of the others.
        advanceDownloads(1);
        if (!downloads.isEmpty()) {
            request = context.schedule(downloadTimeoutMillis, this::handleDownloadTimeout);
        }
    }

    /** A liar can serve a false roster so slowly that the table expires, and no other poll starts before this one ends. */
    private void handleDownloadTimeout() {
        downloadTimedOut = true;
        cancel();
        downloads.clear();
        unknownBallots.clear();
        advanceDownloads(0);
    }

    /** Returns whether the result rests on erased votes, which give this router a roster to restore, but no table. */
    boolean isUnconfirmed() {
        return unconfirmed;
    }

    /** Returns whether most voters have forgotten later members of the roster that make a split. */
    boolean isGrowthForgotten() {
        return growthForgotten;
    }

    /** Returns whether the later members that {@code result} lacks make a split in the polled roster's table. */
    boolean losesLaterMembers(Roster result) {
        return mayLaterMembersServeAlone(member -> result.findMember(member.getPosition()) == null);
    }

    /** Returns, after too few votes, each silent peer for which a voter has another address, and its contact with that address. */
    Map<Contact, Contact> getMovedPeers() {
        return movedPeers;
    }

    boolean hasDownloadTimedOut() {
        return downloadTimedOut;
    }

    /**
     * A floodfill that has lost its roster starts from the founders. That is no vote for undoing every change since then, even if
     * other such founders have confirmed it.
     */
    private boolean isCounted(Vote vote, Contact voter) {
        if (hasChangedRoster ? mayUnknownMembersServeAlone(vote) : isNewRouter && vote.awaitsBackups()) {
            return false;
        }
        boolean undoesChanges = hasChangedRoster
                && vote.rosterDigest().equals(context.getFounders().getDigest());
        return switch (vote.freshness()) {
            case FRESH ->
                !undoesChanges || (isRestored ? reportsDeparture(vote, voter) : !hasBackup.test(voter.getPosition()));
            case STALE, ERASED -> !undoesChanges;
            case CUT_OFF -> false;
        };
    }

    private boolean reportsDeparture(Vote vote, Contact voter) {
        return vote.freshness() == Vote.Freshness.FRESH
                && vote.growthMemory() == GrowthMemory.LATER_MEMBERS_LEFT
                && context.isFounder(voter.getPosition());
    }

    /** Two of up to 5 peers are more than may be hostile, and only the changes that both have are adopted. */
    private static int getMinVoterCount(PeerSample sample) {
        return sample.peers().size() <= 5 ? 2 : 3;
    }

    /** Returns whether the roster has so many later members which the voter neither remembers nor declares lost that they make a split. */
    private boolean mayUnknownMembersServeAlone(Vote vote) {
        boolean recovered = vote.growthMemory() == GrowthMemory.RECOVERED;
        if (!recovered && vote.growthMemory() != GrowthMemory.ONLY_FOUNDERS) {
            return false;
        }
        return mayLaterMembersServeAlone(member -> !(recovered && member.activationMillis() <= vote.recoveryMillis()));
    }

    private FloodfillTable getPolledTable() {
        return context.cache()
                .getTable(context.getCrypto(), bases.get(0), bases.get(0).getStage(context.getWallMillis()));
    }

    private boolean mayLaterMembersServeAlone(Predicate<Member> filter) {
        FloodfillTable table = getPolledTable();
        long laterCount = bases.get(0).getMembers().stream()
                .filter(member -> table.contains(member.getKey())
                        && !context.isFounder(member.getPosition())
                        && filter.test(member))
                .count();
        return new TableReachability(table.size(), (int) laterCount).isSplit();
    }

    private Availability assessAvailability(
            Response response, PeerSample sample, List<ReceivedVote> votes, boolean stalled) {
        List<Contact> silentPeers = new ArrayList<>(sample.peers());
        response.replies().forEach(reply -> silentPeers.remove(reply.floodfill()));
        response.refusals().forEach(refusal -> silentPeers.remove(refusal.floodfill()));
        int replyCount = sample.peers().size() - silentPeers.size();
        long overloadedCount = response.refusals().stream()
                        .filter(refusal -> !refusal.isUnsupported())
                        .count()
                + votes.stream()
                        .filter(received -> received.vote().overloaded())
                        .count();
        long departureCount = votes.stream()
                .filter(received ->
                        reportsDeparture(received.vote(), received.reply().floodfill()))
                .count();
        return new Availability(
                silentPeers,
                votes.stream()
                        .filter(received -> received.vote().freshness() == Vote.Freshness.CUT_OFF)
                        .map(received -> received.reply().floodfill())
                        .toList(),
                replyCount > 0,
                replyCount >= sample.getMajorityCount(),
                2 * overloadedCount > replyCount,
                votes.stream().allMatch(received -> received.vote().recordsLost()),
                2
                                * votes.stream()
                                        .filter(received -> received.vote().degraded())
                                        .count()
                        > votes.size(),
                departureCount >= getMinVoterCount(sample) && 2 * departureCount > votes.size(),
                votes.stream()
                        .mapToLong(received -> received.vote().splitStartMillis())
                        .filter(startMillis -> startMillis != SplitState.NOT_SPLIT
                                && isSplitReported(votes, startMillis, getMinVoterCount(sample)))
                        .min()
                        .orElse(SplitState.NOT_SPLIT),
                stalled,
                findOtherSettings(response, votes.size() + (sample.includesSelf() ? 1 : 0)),
                computeRequiredVersion(response, sample));
    }

    /** Peers that state nothing count against a new version, so that liars gain nothing by being the only ones that reply. */
    private static int computeRequiredVersion(Response response, PeerSample sample) {
        List<VersionRange> ranges = new ArrayList<>();
        response.replies().forEach(reply -> ranges.add(VersionRange.of(reply.extensions())));
        response.refusals()
                .forEach(refusal ->
                        ranges.add(Objects.requireNonNullElse(refusal.supportedVersions(), VersionRange.INITIAL)));
        // A single seed does not decide.
        int sampleSize = Math.max(2, sample.peers().size() + (sample.includesSelf() ? 1 : 0));
        ranges.addAll(Collections.nCopies(sampleSize - ranges.size(), VersionRange.INITIAL));
        return VersionSupport.compute(ranges).requiredVersion();
    }

    /**
     * Returns whether most voters were split by {@code startMillis}. Those that were established since may have missed a recent
     * start, and abstain. For an earlier one, a few old liars would be the majority of the rest.
     */
    private boolean isSplitReported(List<ReceivedVote> votes, long startMillis, int minVoterCount) {
        Predicate<ReceivedVote> isSplit = received -> received.vote().splitStartMillis() <= startMillis;
        List<ReceivedVote> olderVotes = votes.stream()
                .filter(received -> {
                    Member voter =
                            bases.get(0).findMember(received.reply().floodfill().getPosition());
                    return voter == null || voter.activationMillis() <= startMillis;
                })
                .toList();
        long olderCount = olderVotes.stream().filter(isSplit).count();
        return 2 * votes.stream().filter(isSplit).count() > votes.size()
                || (startMillis
                                >= context.getWallMillis()
                                        - context.getParameters().getMaxRetentionMillis()
                        && olderCount >= minVoterCount
                        && 2 * olderCount > olderVotes.size());
    }

    /** Returns the most common other settings, if no fewer peers have other settings than have this router's. */
    private @Nullable SharedSettings findOtherSettings(Response response, int agreeingCount) {
        List<SharedSettings> others = response.replies().stream()
                .filter(reply -> reply.payload().length == SharedSettings.BYTES)
                .map(reply -> SharedSettings.decode(reply.payload()))
                .filter(settings -> !settings.equals(context.settings()))
                .toList();
        return others.isEmpty() || others.size() < agreeingCount
                ? null
                : Collections.max(others, Comparator.comparingInt(settings -> Collections.frequency(others, settings)));
    }

    private List<ReceivedVote> decodeVotes(Response response) {
        List<ReceivedVote> votes = new ArrayList<>();
        for (Response.Reply reply : context.documents().filterPollReplies(response.replies())) {
            Vote vote = Vote.fromReply(context, reply);
            if (vote != null) {
                votes.add(new ReceivedVote(reply, vote));
            }
        }
        return votes;
    }

    private void collectMovedPeers(ReceivedVote received) {
        byte[] attachment = received.reply().attachment();
        RosterDelta delta = attachment == null ? null : context.decodeOrNull(() -> RosterDelta.decode(attachment));
        if (delta == null) {
            return;
        }
        for (RosterDelta.Change change : delta.changes()) {
            Member listed = bases.get(0).findMember(change.position());
            Member reported = change.member();
            if (listed != null && reported != null && availability.silentPeers().contains(listed.getContact())) {
                Contact peer = listed.getContact();
                movedPeers.putIfAbsent(
                        peer,
                        new Contact(
                                peer.routerKey(),
                                peer.encryptionKey(),
                                reported.getContact().endpoint()));
            }
        }
    }

    /** A false delta does no harm: it gives a roster with another digest, for which the peer has not voted. */
    private void applyAttachedDelta(ReceivedVote received) {
        byte[] attachment = received.reply().attachment();
        Vote vote = received.vote();
        if (attachment == null || vote.baseIndex() >= bases.size() || tally.isKnown(vote.rosterDigest())) {
            return;
        }
        RosterDelta delta = context.decodeOrNull(() -> RosterDelta.decode(attachment));
        if (delta != null) {
            tally.addRoster(context.cache().applyDelta(context.getCrypto(), bases.get(vote.baseIndex()), delta));
        }
    }

    /** Downloads unknown rosters until the remaining ones cannot change much. */
    private void advanceDownloads(int maxDownloadCount) {
        VoteTally.Outcome outcome = tally.countVotes();
        boolean exhausted = unknownBallots.isEmpty() && downloads.isEmpty();
        if (outcome != null
                && isLarge(
                        outcome.undecidedCount(), outcome.accepted().changes().size())
                && (!exhausted || outcome.undecidedCount() > MAX_TIED_ENTRY_COUNT)) {
            outcome = null;
        }
        if ((outcome != null && outcome.conclusive()) || exhausted) {
            finishPoll(outcome);
            return;
        }
        while (downloads.size() < maxDownloadCount && !unknownBallots.isEmpty()) {
            startDownload(unknownBallots.remove());
        }
    }

    private void startDownload(VoteTally.Ballot ballot) {
        RosterDownload download = new RosterDownload(context, tally, ballot, roster -> {
            downloads.remove(ballot);
            if (roster != null) {
                tally.addRoster(roster);
            }
            advanceDownloads(MAX_CONCURRENT_DOWNLOADS);
        });
        downloads.put(ballot, download);
        download.start();
    }

    /** A new router's roster holds only the founders, so the accepted changes measure the network's size better. */
    private boolean isLarge(int changeCount, int acceptedCount) {
        return changeCount > Math.max(bases.get(0).size(), acceptedCount) / LARGE_CHANGE_DIVISOR;
    }

    /** A voter that lacks another may have removed it, and the word of a removed member must not complete a third (R15). */
    private int countListingVoters(RosterDelta delta) {
        List<Long> keptPositions = tally.getVoters().stream()
                .map(Contact::getPosition)
                .filter(position -> bases.get(0).findMember(position) != null && !delta.affectsPosition(position))
                .toList();
        FloodfillTable electorate = context.electorate().getSettledVoters(getPolledTable());
        return tally.countVoters(
                voter -> keptPositions.contains(voter.getPosition()) && electorate.contains(voter.routerKey()),
                roster -> roster.findMember(context.getOwnPosition()) != null
                        && keptPositions.stream().allMatch(position -> roster.findMember(position) != null));
    }

    private void finishPoll(VoteTally.@Nullable Outcome outcome) {
        cancel();
        RosterDelta delta = outcome == null ? null : outcome.accepted();
        boolean large = delta != null && isLarge(delta.changes().size(), 0);
        boolean contested =
                delta != null && !delta.changes().isEmpty() && !tally.isUnanimous(delta, MIN_UNANIMOUS_VOTER_COUNT);
        boolean conclusive = outcome != null && outcome.conclusive();
        callback.accept(new Result(
                delta,
                large,
                contested,
                conclusive,
                freshVoteOpposed,
                tally.isEntryDisputed(context.getOwnPosition()),
                hasEnoughFresh && !freshVoteOpposed,
                delta == null ? 0 : countListingVoters(delta),
                availability,
                hotKeyVotes,
                startMonotonicMillis));
    }
}

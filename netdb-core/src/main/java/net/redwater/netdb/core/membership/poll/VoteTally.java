package net.redwater.netdb.core.membership.poll;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import net.redwater.netdb.core.membership.roster.Digest;
import net.redwater.netdb.core.membership.roster.Member;
import net.redwater.netdb.core.membership.roster.MembershipCache;
import net.redwater.netdb.core.membership.roster.Roster;
import net.redwater.netdb.core.membership.roster.RosterDelta;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.wire.Extensions;
import org.jspecify.annotations.Nullable;

/**
 * Decides each roster entry by the majority of a poll's voters. Voting per entry, not per roster, gives a result even
 * when clock skew or gossip in flight leaves no two voters with the same roster.
 */
final class VoteTally {
    /** The peers that voted for one roster. */
    record Ballot(Digest rosterDigest, int pageCount, List<Contact> voters) {}

    /**
     * @param accepted the changes that more than half of the voters have made
     * @param undecidedCount how many changes have neither such a majority for them nor against them
     * @param conclusive false if a change is undecided only because of as few opponents as may well be liars
     */
    record Outcome(RosterDelta accepted, int undecidedCount, boolean conclusive) {}

    private final MembershipCache cache;
    private final Roster base;
    private final List<Ballot> ballots = new ArrayList<>();
    private final Map<Digest, Roster> knownRosters = new LinkedHashMap<>();

    VoteTally(MembershipCache cache, Roster base) {
        this.cache = cache;
        this.base = base;
    }

    void addVote(Contact voter, Vote vote) {
        for (Ballot ballot : ballots) {
            if (ballot.rosterDigest().equals(vote.rosterDigest()) && ballot.pageCount() == vote.pageCount()) {
                ballot.voters().add(voter);
                return;
            }
        }
        ballots.add(new Ballot(vote.rosterDigest(), vote.pageCount(), new ArrayList<>(List.of(voter))));
    }

    /** Supplies the content behind a digest. */
    void addRoster(Roster roster) {
        knownRosters.put(roster.getDigest(), roster);
    }

    boolean isKnown(Digest rosterDigest) {
        return knownRosters.containsKey(rosterDigest);
    }

    Roster getBase() {
        return base;
    }

    List<Roster> getKnownRosters() {
        return List.copyOf(knownRosters.values());
    }

    List<Contact> getVoters() {
        return ballots.stream().flatMap(ballot -> ballot.voters().stream()).toList();
    }

    /** Returns the ballots whose roster is unknown: the most voted for first, and of those the cheapest to download. */
    List<Ballot> getUnknownBallots() {
        return ballots.stream()
                .filter(ballot -> !isKnown(ballot.rosterDigest()))
                .sorted(Comparator.<Ballot>comparingInt(
                                ballot -> -ballot.voters().size())
                        .thenComparingInt(Ballot::pageCount))
                .toList();
    }

    /** Returns null unless the rosters of more than half of the voters are known. */
    @Nullable
    Outcome countVotes() {
        int voterCount =
                ballots.stream().mapToInt(ballot -> ballot.voters().size()).sum();
        int unknownCount = 0;
        Map<RosterDelta.Change, Integer> supportCounts = new LinkedHashMap<>();
        for (Ballot ballot : ballots) {
            Roster roster = knownRosters.get(ballot.rosterDigest());
            int voteCount = ballot.voters().size();
            if (roster == null) {
                unknownCount += voteCount;
            } else if (2 * voteCount > voterCount) {
                return new Outcome(cache.getDelta(base, roster), 0, true);
            } else {
                cache.getDelta(base, roster).changes().stream()
                        .flatMap(this::streamImpliedChanges)
                        .forEach(change -> supportCounts.merge(change, voteCount, Integer::sum));
            }
        }
        if (2 * unknownCount >= voterCount) {
            return null;
        }
        return decideChanges(supportCounts, voterCount, unknownCount);
    }

    /** Returns whether at least {@code minVoterCount} peers voted, and each is known to have all of {@code delta}. */
    boolean isUnanimous(RosterDelta delta, int minVoterCount) {
        return getVoters().size() >= minVoterCount
                && ballots.stream()
                        .map(ballot -> knownRosters.get(ballot.rosterDigest()))
                        .allMatch(roster -> roster != null && delta.isAppliedIn(roster));
    }

    /** Returns whether a fifth of the voters, and at least 2, are known to lack the member at {@code position}. */
    boolean isEntryDisputed(long position) {
        int opponentCount = countVoters(voter -> true, roster -> roster.findMember(position) == null);
        return opponentCount >= 2 && 5 * opponentCount >= getVoters().size();
    }

    /** Returns the number of voters that satisfy {@code voterFilter}, and whose roster is known and satisfies {@code rosterFilter}. */
    int countVoters(Predicate<Contact> voterFilter, Predicate<Roster> rosterFilter) {
        int voterCount = 0;
        for (Ballot ballot : ballots) {
            Roster roster = knownRosters.get(ballot.rosterDigest());
            if (roster != null && rosterFilter.test(roster)) {
                voterCount += (int) ballot.voters().stream().filter(voterFilter).count();
            }
        }
        return voterCount;
    }

    /**
     * An entry gets other times only after its removal, and voters that differ in its extensions still agree on the rest of it. The
     * implied changes come first, so that an accepted {@code change} overrides them.
     */
    private Stream<RosterDelta.Change> streamImpliedChanges(RosterDelta.Change change) {
        Member previous = base.findMember(change.position());
        if (change.member() == null || change.member().hasSameTimes(previous)) {
            return Stream.of(change);
        }
        Stream<RosterDelta.Change> listings =
                Stream.of(removeExtensions(change), change).distinct();
        return previous == null
                ? listings
                : Stream.concat(Stream.of(RosterDelta.Change.createRemoval(change.position())), listings);
    }

    private static RosterDelta.Change removeExtensions(RosterDelta.Change change) {
        Member member = change.member();
        return member == null || member.extensions().isEmpty()
                ? change
                : RosterDelta.Change.createListing(member.withExtensions(Extensions.NONE));
    }

    private static Outcome decideChanges(
            Map<RosterDelta.Change, Integer> supportCounts, int voterCount, int unknownCount) {
        List<RosterDelta.Change> accepted = new ArrayList<>();
        Set<RosterDelta.Change> undecided = new HashSet<>();
        boolean conclusive = true;
        for (Map.Entry<RosterDelta.Change, Integer> support : supportCounts.entrySet()) {
            if (2 * support.getValue() > voterCount) {
                accepted.add(support.getKey());
            } else if (2 * (support.getValue() + unknownCount) >= voterCount) {
                undecided.add(removeExtensions(support.getKey()));
                int opponentCount = voterCount - unknownCount - support.getValue();
                conclusive &= opponentCount > Math.max(1, voterCount / 6);
            }
        }
        return new Outcome(RosterDelta.of(accepted), undecided.size(), conclusive);
    }
}

package net.redwater.netdb.core.membership.poll;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.membership.hotkey.HotKeyList;
import net.redwater.netdb.core.membership.roster.Member;
import net.redwater.netdb.core.membership.roster.MembershipCache;
import net.redwater.netdb.core.membership.roster.Roster;
import net.redwater.netdb.core.membership.roster.RosterDelta;
import net.redwater.netdb.core.membership.state.PeerTime;
import net.redwater.netdb.core.record.RouterIdentity;
import net.redwater.netdb.core.record.TestRecords;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.Floodfill;
import net.redwater.netdb.core.runtime.ClockJump;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.core.wire.VersionRange;
import org.junit.jupiter.api.Test;

class VoteTallyTest {
    private final CryptoSuite crypto = new TestRecords("service").crypto;
    private final MembershipCache cache = new MembershipCache();
    private final Floodfill floodfill = createFloodfill(1);
    private final Roster base = cache.getTrustedRoster(crypto, List.of(floodfill, createFloodfill(2)));
    private final VoteTally tally = new VoteTally(cache, base);
    private final RosterDelta.Change removal = RosterDelta.Change.createRemoval(floodfill.getPosition());
    private final RosterDelta.Change relisting = RosterDelta.Change.createListing(new Member(floodfill, 60_000));

    @Test
    void votersThatListAMemberAgainSupportTheRemovalOfItsFormerEntry() {
        addVotes(3);
        addVotes(4, removal);
        addVotes(5, relisting);
        assertThat(tally.countVotes().accepted().changes()).containsExactly(removal);
    }

    @Test
    void majorityForTheNewEntryOverridesTheRemoval() {
        addVotes(4, relisting);
        addVotes(3, relisting, RosterDelta.Change.createListing(new Member(createFloodfill(3), 60_000)));
        addVotes(5, removal);
        assertThat(tally.countVotes().accepted().changes()).containsExactly(relisting);
    }

    @Test
    void addressChangeIsNoVoteForARemoval() {
        Member moved = base.findMember(floodfill.getPosition())
                .withContact(Contact.of(createIdentity(1), Endpoint.ofIpv4(9, 9)));
        addVotes(5);
        addVotes(2, removal);
        addVotes(5, RosterDelta.Change.createListing(moved));
        assertThat(tally.countVotes().accepted().changes()).isEmpty();
    }

    @Test
    void votersThatDifferOnlyInTheExtensionsOfAnEntrySupportItsListing() {
        Member member = new Member(createFloodfill(3), 60_000);
        addVotes(1);
        addVotes(1, createListing(member, new VersionRange(1, 2)));
        addVotes(1, createListing(member, new VersionRange(2, 3)));
        assertThat(tally.countVotes().accepted().changes()).containsExactly(RosterDelta.Change.createListing(member));
    }

    @Test
    void majorityForAnEntryKeepsItsExtensions() {
        Member member = new Member(createFloodfill(3), 60_000);
        RosterDelta.Change upgraded = createListing(member, new VersionRange(1, 2));
        addVotes(1, upgraded);
        addVotes(1, upgraded, removal);
        addVotes(1, RosterDelta.Change.createListing(member));
        assertThat(tally.countVotes().accepted().changes()).containsExactly(upgraded);
    }

    @Test
    void tieOnAnEntryWithExtensionsCountsOnce() {
        addVotes(2);
        addVotes(2, createListing(new Member(createFloodfill(3), 60_000), new VersionRange(1, 2)));
        assertThat(tally.countVotes().undecidedCount()).isEqualTo(1);
    }

    private static RosterDelta.Change createListing(Member member, VersionRange versions) {
        return RosterDelta.Change.createListing(member.withExtensions(versions.toExtensions()));
    }

    private void addVotes(int voteCount, RosterDelta.Change... changes) {
        Roster roster = cache.applyDelta(crypto, base, RosterDelta.of(List.of(changes)));
        tally.addRoster(roster);
        Vote vote = new Vote(
                Vote.Freshness.FRESH,
                false,
                false,
                new PeerTime(0, true, ClockJump.NONE),
                roster.getDigest(),
                roster.getPageCount(),
                0,
                HotKeyList.EMPTY);
        for (int index = 0; index < voteCount; index++) {
            tally.addVote(createFloodfill(10 + tally.getVoters().size()).contact(), vote);
        }
    }

    private Floodfill createFloodfill(int index) {
        return new Floodfill(Contact.of(createIdentity(index), Endpoint.ofIpv4(index, 1)), 0);
    }

    private RouterIdentity createIdentity(int index) {
        return RouterIdentity.derive(crypto, crypto.hash(new byte[] {(byte) index}));
    }
}

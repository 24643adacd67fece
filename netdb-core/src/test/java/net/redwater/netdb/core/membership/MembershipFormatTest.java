package net.redwater.netdb.core.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.IntRange;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.crypto.StandardCryptoSuite;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.membership.hotkey.HotKeyList;
import net.redwater.netdb.core.membership.maintenance.Gossip;
import net.redwater.netdb.core.membership.poll.Vote;
import net.redwater.netdb.core.membership.probe.ProbeReply;
import net.redwater.netdb.core.membership.roster.Announcement;
import net.redwater.netdb.core.membership.roster.Digest;
import net.redwater.netdb.core.membership.roster.Member;
import net.redwater.netdb.core.membership.roster.MembershipCache;
import net.redwater.netdb.core.membership.roster.Roster;
import net.redwater.netdb.core.membership.roster.RosterDelta;
import net.redwater.netdb.core.membership.state.GrowthMemory;
import net.redwater.netdb.core.membership.state.MembershipMessage;
import net.redwater.netdb.core.membership.state.PeerTime;
import net.redwater.netdb.core.membership.state.SharedSettings;
import net.redwater.netdb.core.membership.state.SplitState;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.record.RouterIdentity;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.Floodfill;
import net.redwater.netdb.core.runtime.ClockJump;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.core.wire.MalformedMessageException;
import org.junit.jupiter.api.Test;

class MembershipFormatTest {
    private static final CryptoSuite CRYPTO = new StandardCryptoSuite();
    private static final List<Consumer<byte[]>> PARSERS = List.of(
            Roster::decodeMembers,
            RosterDelta::decode,
            Vote::decode,
            ProbeReply::decode,
            Gossip::decode,
            bytes -> Announcement.decode(CRYPTO, bytes),
            bytes -> Announcement.decodeList(CRYPTO, bytes));

    private final MembershipCluster cluster = MembershipCluster.start(3, 1);

    @Provide
    Arbitrary<Roster> rosters() {
        // Few distinct positions, so that two rosters share some entries and differ in others.
        return Arbitraries.integers().between(0, 600).list().ofMaxSize(400).map(MembershipFormatTest::createRoster);
    }

    @Property(seed = "1", tries = 50)
    void rosterSurvivesEncodingInPagesThatFitAnAttachment(@ForAll("rosters") Roster roster) {
        ByteReader manifest = new ByteReader(roster.getManifest());
        ByteWriter pages = new ByteWriter();
        while (manifest.getRemaining() > 0) {
            byte[] page = Roster.findPage(List.of(roster), Digest.read(manifest));
            assertThat(page).hasSizeBetween(1, Request.MAX_BLOB_BYTES);
            pages.writeBytes(page);
        }

        assertThat(pages.toByteArray()).isEqualTo(roster.encode());
        assertThat(Roster.decodeMembers(roster.encode())).isEqualTo(roster.getMembers());
    }

    @Property(seed = "2", tries = 100)
    void encodedDeltaLeadsFromOneRosterToTheOther(@ForAll("rosters") Roster source, @ForAll("rosters") Roster target) {
        RosterDelta delta =
                RosterDelta.decode(RosterDelta.compute(source, target).encode());

        Roster result = source.applyDelta(CRYPTO, delta, UnaryOperator.identity());
        assertThat(result.getMembers()).isEqualTo(target.getMembers());
        assertThat(result.getManifest()).isEqualTo(target.getManifest());
    }

    @Property(seed = "12", tries = 100)
    void rosterAfterAFewChangesEqualsOneThatIsBuiltFromItsMembers(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        Set<Integer> values = new HashSet<>(random.ints(600, 0, 2000).boxed().toList());
        MembershipCache cache = new MembershipCache();
        Roster roster = createRoster(values.stream().sorted().toList());
        for (int step = 0; step < 10; step++) {
            random.ints(random.nextInt(6), 0, 2000)
                    .filter(value -> !values.remove(value))
                    .forEach(values::add);
            Roster expected = createRoster(values.stream().sorted().toList());
            roster = cache.applyDelta(CRYPTO, roster, RosterDelta.compute(roster, expected));

            assertThat(roster.getManifest()).isEqualTo(expected.getManifest());
            assertThat(roster.getSketch().findDelta(CRYPTO, expected).changes()).isEmpty();
            int wallMillis = random.nextInt(2000);
            assertThat(cache.getTable(CRYPTO, roster, roster.getStage(wallMillis))
                            .getFloodfills())
                    .isEqualTo(expected.getMembers().stream()
                            .filter(member -> member.activationMillis() <= wallMillis)
                            .map(Member::floodfill)
                            .toList());
        }
    }

    @Property(seed = "3", tries = 100)
    void smallMessagesSurviveEncoding(
            @ForAll boolean flag, @ForAll long first, @ForAll long second, @ForAll int millis) {
        PeerTime time =
                new PeerTime(millis, !flag, first % 2 == 0 ? ClockJump.NONE : new ClockJump(millis, -millis / 2));
        Vote vote = new Vote(
                List.of(Vote.Freshness.values()).get(Math.floorMod(second, Vote.Freshness.values().length)),
                flag,
                second % 2 == 0,
                time,
                new Digest(first, second),
                Math.floorMod(first, Roster.MAX_PAGE_COUNT),
                2,
                new HotKeyList(Map.of((int) first & ~7, (int) second & 7)),
                first + second,
                !flag,
                first % 3 == 0,
                flag ? GrowthMemory.RECOVERED : GrowthMemory.ONLY_FOUNDERS,
                flag ? millis : 0,
                millis % 2 == 0 ? SplitState.NOT_SPLIT : millis);
        ProbeReply reply = new ProbeReply(flag, time, first ^ second, first, second);
        Gossip gossip =
                new Gossip(List.of(first, second), List.of(new Gossip.DepartureReport(second, millis, flag)), millis);

        assertThat(Vote.decode(vote.encode())).isEqualTo(vote);
        // Each hot key adds 4 bytes, and only its length tells a vote from the settings.
        assertThat((vote.encode().length - SharedSettings.BYTES) % 4).isNotZero();
        assertThat(ProbeReply.decode(reply.encode())).isEqualTo(reply);
        assertThat(Gossip.decode(gossip.encode())).isEqualTo(gossip);
    }

    @Property(seed = "4", tries = 200)
    void announcementIsAuthenticOnlyUnchangedAndInItsNetwork(@ForAll @IntRange(max = 194) int changedIndex) {
        RouterIdentity identity = RouterIdentity.derive(CRYPTO, new byte[CryptoSuite.KEY_BYTES]);
        Member member = new Member(new Floodfill(Contact.of(identity, new Endpoint(1, 2, 3)), 4), 5);
        byte[] encoding = Announcement.sign(CRYPTO, 7, identity, member).encoding();
        Announcement decoded = Announcement.decode(CRYPTO, encoding.clone());
        assertThat(decoded.member()).isEqualTo(member);
        assertThat(decoded.isAuthentic(CRYPTO, 7)).isTrue();
        assertThat(decoded.isAuthentic(CRYPTO, 8)).isFalse();

        encoding[changedIndex] ^= 1;

        assertReturnsOrIsMalformed(
                () -> assertThat(Announcement.decode(CRYPTO, encoding).isAuthentic(CRYPTO, 7))
                        .isFalse());
    }

    @Property(seed = "5", tries = 500)
    void parsersThrowOnlyMalformedMessageException(@ForAll byte[] bytes) {
        PARSERS.forEach(parser -> assertReturnsOrIsMalformed(() -> parser.accept(bytes)));
    }

    @Property(seed = "6", tries = 500)
    void arbitraryRequestsLeaveAFloodfillOperational(@ForAll MembershipMessage type, @ForAll byte[] body) {
        MembershipRouter floodfill = cluster.getRouter(0);
        byte[] payload = type.createWriter().writeBytes(body).toByteArray();

        cluster.getRouter(3)
                .getChannel()
                .send(Request.createSingle(floodfill.getContact(), payload, 200), response -> {});
        cluster.advanceTime(200);

        assertThat(floodfill.isOperational()).isTrue();
        assertThat(floodfill.getFloodfills()).hasSize(3);
    }

    private static void assertReturnsOrIsMalformed(Runnable action) {
        Throwable thrown = catchThrowable(action::run);
        if (thrown != null) {
            assertThat(thrown).isInstanceOf(MalformedMessageException.class);
        }
    }

    /** Two consecutive values give the same position, once with an IPv4 and once with an IPv6 address. */
    private static Roster createRoster(List<Integer> values) {
        Map<Long, Member> members = new TreeMap<>(Long::compareUnsigned);
        for (int value : values) {
            RecordKey key = new RecordKey(new SplittableRandom(value / 2).nextLong(), 0, 0, 0);
            Endpoint endpoint = value % 2 == 0 ? Endpoint.ofIpv4(value, 1) : new Endpoint(value, value, 1);
            members.put(
                    key.getPosition(),
                    new Member(new Floodfill(new Contact(key, key.toByteArray(), endpoint), value), value));
        }
        return new Roster(CRYPTO, List.copyOf(members.values()));
    }

    @Test
    void rosterOverTheMemberLimitIsMalformed() {
        ByteWriter writer = new ByteWriter();
        IntConsumer writeMember = index -> new Member(
                        new Floodfill(
                                new Contact(new RecordKey(index, 0, 0, 0), new byte[32], Endpoint.ofIpv4(1, 1)), 0),
                        0)
                .write(writer);
        IntStream.range(0, Roster.MAX_MEMBER_COUNT).forEach(writeMember);
        assertThat(Roster.decodeMembers(writer.toByteArray())).hasSize(Roster.MAX_MEMBER_COUNT);

        writeMember.accept(Roster.MAX_MEMBER_COUNT);

        assertThatThrownBy(() -> Roster.decodeMembers(writer.toByteArray()))
                .isInstanceOf(MalformedMessageException.class)
                .hasMessageContaining("member count");
    }
}

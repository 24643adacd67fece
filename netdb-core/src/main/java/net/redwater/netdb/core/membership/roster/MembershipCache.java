package net.redwater.netdb.core.membership.roster;

import java.util.Comparator;
import java.util.List;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.routing.Floodfill;
import net.redwater.netdb.core.routing.FloodfillTable;
import net.redwater.netdb.core.wire.Extensions;
import org.jspecify.annotations.Nullable;

/**
 * Lets the routers of one process share immutable membership entries and tables, and the work of building them.
 *
 * <p>Thread-safe. It only memoizes pure functions of data that a router already has, so it changes neither what a
 * router knows nor what it sends.
 */
public final class MembershipCache {
    private final WeakValueCache<Member, Member> members = new WeakValueCache<>();
    private final WeakValueCache<Digest, Announcement> announcements = new WeakValueCache<>();
    private final WeakValueCache<Digest, Roster> rosters = new WeakValueCache<>();
    private final WeakValueCache<ListIdentity, Roster> trustedRosters = new WeakValueCache<>();
    private final WeakValueCache<DigestPair, Roster> deltaResults = new WeakValueCache<>();
    private final WeakValueCache<DigestPair, RosterDelta> deltas = new WeakValueCache<>();
    private final WeakValueCache<RosterStage, FloodfillTable> tablesByStage = new WeakValueCache<>();
    private final WeakValueCache<Digest, FloodfillTable> tablesByContent = new WeakValueCache<>();

    private record DigestPair(Digest first, Digest second) {}

    private record RosterStage(Digest roster, int stage) {}

    /** Compares a list by identity, which takes constant time. */
    private record ListIdentity(Object list) {
        @Override
        public boolean equals(@Nullable Object object) {
            return object instanceof ListIdentity other && list == other.list;
        }

        @Override
        public int hashCode() {
            return System.identityHashCode(list);
        }
    }

    /** Returns the roster in which all of {@code floodfills}, an immutable list, have always been established. */
    public Roster getTrustedRoster(CryptoSuite crypto, List<Floodfill> floodfills) {
        return trustedRosters.getOrCreate(
                new ListIdentity(floodfills),
                () -> internRoster(
                        crypto,
                        floodfills.stream()
                                .sorted(Comparator.comparing(Floodfill::getPosition, Long::compareUnsigned))
                                .map(floodfill -> internMember(new Member(floodfill, 0)))
                                .toList()));
    }

    public Roster decodeRoster(CryptoSuite crypto, byte[] bytes) {
        return internRoster(
                crypto,
                Roster.decodeMembers(bytes).stream().map(this::internMember).toList());
    }

    public Roster applyDelta(CryptoSuite crypto, Roster base, RosterDelta delta) {
        if (delta.changes().isEmpty()) {
            return base;
        }
        return deltaResults.getOrCreate(
                new DigestPair(base.getDigest(), Digest.compute(crypto, delta.encode())),
                () -> internRoster(crypto, delta.applyTo(base, this::internMember)));
    }

    public RosterDelta getDelta(Roster source, Roster target) {
        if (source.equals(target)) {
            return RosterDelta.EMPTY;
        }
        return deltas.getOrCreate(
                new DigestPair(source.getDigest(), target.getDigest()), () -> RosterDelta.compute(source, target));
    }

    /** Returns the members of {@code roster} that are established in {@code stage}. */
    public FloodfillTable getTable(CryptoSuite crypto, Roster roster, int stage) {
        return tablesByStage.getOrCreate(new RosterStage(roster.getDigest(), stage), () -> {
            long endMillis = roster.getStageEndMillis(stage);
            List<Member> established = roster.getMembers().stream()
                    .filter(member -> member.activationMillis() < endMillis)
                    .toList();
            return tablesByContent.getOrCreate(
                    // An upgrade changes no table.
                    Digest.compute(
                            crypto,
                            Roster.encodeMembers(established.stream()
                                    .map(member -> member.withExtensions(Extensions.NONE))
                                    .toList())),
                    () -> FloodfillTable.of(
                            established.stream().map(Member::floodfill).toList()));
        });
    }

    public Announcement internAnnouncement(CryptoSuite crypto, Announcement announcement) {
        return announcements.getOrCreate(Digest.compute(crypto, announcement.encoding()), () -> announcement);
    }

    private Member internMember(Member member) {
        // The value is a copy because a key is strongly reachable.
        return members.getOrCreate(member, () -> member.withExtensions(member.extensions()));
    }

    private Roster internRoster(CryptoSuite crypto, List<Member> sortedMembers) {
        Roster roster = new Roster(crypto, sortedMembers);
        return rosters.getOrCreate(roster.getDigest(), () -> roster);
    }
}

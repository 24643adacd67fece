package net.redwater.netdb.core.membership.roster;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import net.redwater.netdb.core.collection.SortedIndex;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.routing.Floodfill;
import net.redwater.netdb.core.routing.FloodfillTable;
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
    private final WeakValueCache<Long, FloodfillTable> tablesByChecksum = new WeakValueCache<>();

    /** The next table is derived from this one. That determines only its cost. */
    private volatile @Nullable DerivedTable latestTable;

    /** The members of {@code roster} that are activated before {@code endMillis}, and the sum of their checksums. */
    private record DerivedTable(Roster roster, long endMillis, FloodfillTable table, long checksum) {}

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
                () -> internRoster(base.applyDelta(crypto, delta, this::internMember)));
    }

    public RosterDelta getDelta(Roster source, Roster target) {
        if (source.equals(target)) {
            return RosterDelta.EMPTY;
        }
        return deltas.getOrCreate(
                new DigestPair(source.getDigest(), target.getDigest()), () -> RosterDelta.compute(source, target));
    }

    /** Returns the members of {@code roster} that are established in {@code stage}. Equal tables are one instance. */
    public FloodfillTable getTable(CryptoSuite crypto, Roster roster, int stage) {
        return tablesByStage.getOrCreate(new RosterStage(roster.getDigest(), stage), () -> {
            DerivedTable base = latestTable;
            DerivedTable derived = deriveTable(
                    base == null ? new DerivedTable(new Roster(crypto, List.of()), 0, FloodfillTable.EMPTY, 0) : base,
                    roster,
                    roster.getStageEndMillis(stage));
            latestTable = derived;
            return derived.table();
        });
    }

    private DerivedTable deriveTable(DerivedTable base, Roster roster, long endMillis) {
        Set<Long> positions = new HashSet<>();
        getDelta(base.roster(), roster).changes().forEach(change -> positions.add(change.position()));
        SortedIndex<Member> byActivation = roster.getMembersByActivation();
        byActivation
                .subList(
                        byActivation.countKeysBelow(Math.min(base.endMillis(), endMillis)),
                        byActivation.countKeysBelow(Math.max(base.endMillis(), endMillis)))
                .forEach(member -> positions.add(member.getPosition()));
        List<Floodfill> removed = new ArrayList<>();
        List<Floodfill> added = new ArrayList<>();
        long checksum = base.checksum();
        for (long position : positions) {
            Member previous = base.roster().findMember(position);
            if (previous != null && previous.activationMillis() < base.endMillis()) {
                removed.add(previous.floodfill());
                checksum -= computeChecksum(previous);
            }
            Member next = roster.findMember(position);
            if (next != null && next.activationMillis() < endMillis) {
                added.add(next.floodfill());
                checksum += computeChecksum(next);
            }
        }
        FloodfillTable table = base.table().applyChanges(removed, added);
        FloodfillTable shared = tablesByChecksum.getOrCreate(checksum, () -> table);
        // Entries can be crafted to give two tables one checksum.
        return new DerivedTable(roster, endMillis, shared.hasSameMembers(table) ? shared : table, checksum);
    }

    /** Omits the extensions, because an upgrade changes no table. */
    private static long computeChecksum(Member member) {
        long checksum = member.getPosition();
        for (long field : new long[] {
            member.getOptInMillis(),
            member.activationMillis(),
            member.getContact().endpoint().addressHigh(),
            member.getContact().endpoint().addressLow(),
            member.getContact().endpoint().port(),
            Arrays.hashCode(member.getContact().encryptionKey())
        }) {
            checksum = new SplittableRandom(checksum ^ field).nextLong();
        }
        return checksum;
    }

    public Announcement internAnnouncement(CryptoSuite crypto, Announcement announcement) {
        return announcements.getOrCreate(Digest.compute(crypto, announcement.encoding()), () -> announcement);
    }

    private Member internMember(Member member) {
        // The value is a copy because a key is strongly reachable.
        return members.getOrCreate(member, () -> member.withExtensions(member.extensions()));
    }

    private Roster internRoster(CryptoSuite crypto, List<Member> sortedMembers) {
        return internRoster(new Roster(crypto, sortedMembers));
    }

    private Roster internRoster(Roster roster) {
        return rosters.getOrCreate(roster.getDigest(), () -> roster);
    }
}

package net.redwater.netdb.core.membership.roster;

import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import net.redwater.netdb.core.collection.SortedIndex;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.MalformedMessageException;
import net.redwater.netdb.core.wire.VersionRange;
import org.jspecify.annotations.Nullable;

/**
 * The immutable list on which routers agree: the established floodfills and those about to be, by unsigned position.
 *
 * <p>It is divided into pages whose boundaries depend on the members' positions, not on their indexes, so two similar
 * rosters have most pages in common. The manifest lists the pages' digests, and its digest names the roster.
 */
public final class Roster {
    public static final int MAX_PAGE_COUNT = 1536;

    private static final int MIN_PAGE_MEMBERS = 32;
    private static final int MAX_PAGE_MEMBERS = 62;
    private static final long PAGE_BOUNDARY_MASK = 15;

    /** Guarantees at most {@link #MAX_PAGE_COUNT} pages. */
    public static final int MAX_MEMBER_COUNT = MAX_PAGE_COUNT * MIN_PAGE_MEMBERS;

    private static final SortedIndex<Member> NO_MEMBERS = SortedIndex.createEmpty(Roster::getKey, member -> 0);
    private static final SortedIndex<Member> NO_ACTIVATIONS =
            SortedIndex.createEmpty(Member::activationMillis, Roster::getKey);

    private record Page(long firstKey, int size, Digest digest) {}

    private final SortedIndex<Member> members;
    private final SortedIndex<Member> membersByActivation;
    private final List<Page> pages;
    private final Digest digest;
    private final RosterSketch sketch;
    private final Map<VersionRange, Integer> countsByVersionRange;
    private final VersionSupport versionSupport;

    /** Weak, because a floodfill keeps many versions and stores only the latest. */
    private volatile WeakReference<byte[]> encoding = new WeakReference<>(null);

    /** {@code members} must have distinct positions. */
    public Roster(CryptoSuite crypto, List<Member> members) {
        this(crypto, null, List.of(), members);
    }

    /** Creates {@code base} without its members {@code removed} and with {@code added}, in time proportional to these. */
    private Roster(CryptoSuite crypto, @Nullable Roster base, List<Member> removed, List<Member> added) {
        members = (base == null ? NO_MEMBERS : base.members).applyChanges(removed, added);
        membersByActivation = (base == null ? NO_ACTIVATIONS : base.membersByActivation).applyChanges(removed, added);
        sketch = (base == null ? RosterSketch.EMPTY : base.sketch).toggleMembers(crypto, removed, added);
        countsByVersionRange = new HashMap<>(base == null ? Map.of() : base.countsByVersionRange);
        added.forEach(member -> countsByVersionRange.merge(member.getVersions(), 1, Integer::sum));
        removed.forEach(member -> countsByVersionRange.merge(member.getVersions(), -1, Integer::sum));
        countsByVersionRange.values().removeIf(count -> count == 0);
        versionSupport = VersionSupport.compute(countsByVersionRange);
        long[] changedKeys = Stream.concat(removed.stream(), added.stream())
                .mapToLong(Roster::getKey)
                .sorted()
                .toArray();
        pages = computePages(crypto, base == null ? List.of() : base.pages, changedKeys);
        digest = Digest.compute(crypto, getManifest());
    }

    /** Returns this roster after {@code delta}, passing each new member through {@code interner}. */
    public Roster applyDelta(CryptoSuite crypto, RosterDelta delta, UnaryOperator<Member> interner) {
        List<Member> removed = new ArrayList<>();
        List<Member> added = new ArrayList<>();
        for (RosterDelta.Change change : delta.changes()) {
            Member previous = findMember(change.position());
            if (previous != null && !previous.equals(change.member())) {
                removed.add(previous);
            }
            if (change.member() != null && !change.member().equals(previous)) {
                added.add(interner.apply(change.member()));
            }
        }
        return removed.isEmpty() && added.isEmpty() ? this : new Roster(crypto, this, removed, added);
    }

    /** Parses a page or a whole roster, or throws {@link MalformedMessageException}. */
    public static List<Member> decodeMembers(byte[] bytes) {
        ByteReader reader = new ByteReader(bytes);
        List<Member> members = new ArrayList<>();
        while (reader.getRemaining() > 0) {
            if (members.size() == MAX_MEMBER_COUNT) {
                throw new MalformedMessageException(
                        "member count is above " + MAX_MEMBER_COUNT + ", expected at most that");
            }
            Member member = Member.read(reader);
            if (!members.isEmpty()) {
                requireIncreasing(members.get(members.size() - 1).getPosition(), member.getPosition());
            }
            members.add(member);
        }
        return members;
    }

    static void requireIncreasing(long previousPosition, long position) {
        if (Long.compareUnsigned(previousPosition, position) >= 0) {
            throw new MalformedMessageException("position is " + Long.toHexString(position) + ", expected above "
                    + Long.toHexString(previousPosition));
        }
    }

    /** Returns all pages in one array, which the routers of a host share when they persist this roster. */
    public byte[] encode() {
        byte[] bytes = encoding.get();
        if (bytes == null) {
            bytes = encodeMembers(members);
            encoding = new WeakReference<>(bytes);
        }
        return bytes;
    }

    public RosterSketch getSketch() {
        return sketch;
    }

    /** Returns the encoded page with {@code pageDigest}, or null if none of {@code rosters} has it. */
    public static byte @Nullable [] findPage(List<Roster> rosters, Digest pageDigest) {
        for (Roster roster : rosters) {
            int startIndex = 0;
            for (Page page : roster.pages) {
                if (page.digest().equals(pageDigest)) {
                    return encodeMembers(roster.members.subList(startIndex, startIndex + page.size()));
                }
                startIndex += page.size();
            }
        }
        return null;
    }

    public SortedIndex<Member> getMembers() {
        return members;
    }

    public int size() {
        return members.size();
    }

    public VersionSupport getVersionSupport() {
        return versionSupport;
    }

    public Digest getDigest() {
        return digest;
    }

    public byte[] getManifest() {
        ByteWriter writer = new ByteWriter(pages.size() * Digest.BYTES);
        pages.forEach(page -> page.digest().write(writer));
        return writer.toByteArray();
    }

    public int getPageCount() {
        return pages.size();
    }

    public @Nullable Member findMember(long position) {
        return members.find(SortedIndex.toUnsignedKey(position));
    }

    public @Nullable Member findMember(RecordKey key) {
        Member member = findMember(key.getPosition());
        return member != null && member.getKey().equals(key) ? member : null;
    }

    /** Returns the members that are not established yet at {@code wallMillis}. */
    public List<Member> findUpcomingMembers(long wallMillis) {
        return membersByActivation.subList(getStage(wallMillis), size());
    }

    /** Returns the members by activation time, which is the key of the index. */
    SortedIndex<Member> getMembersByActivation() {
        return membersByActivation;
    }

    /** Returns how many members are established at {@code wallMillis}. Each stage has its own table. */
    public int getStage(long wallMillis) {
        return membersByActivation.countKeysUpTo(wallMillis);
    }

    public int getLastStage() {
        return size();
    }

    /** Returns the wall time at which the next stage starts, or {@link Long#MAX_VALUE} for the last stage. */
    public long getStageEndMillis(int stage) {
        return stage < size() ? membersByActivation.getKey(stage) : Long.MAX_VALUE;
    }

    @Override
    public boolean equals(@Nullable Object object) {
        return object instanceof Roster other && digest.equals(other.digest);
    }

    @Override
    public int hashCode() {
        return digest.hashCode();
    }

    static byte[] encodeMembers(List<Member> members) {
        ByteWriter writer = new ByteWriter();
        members.forEach(member -> member.write(writer));
        return writer.toByteArray();
    }

    private static long getKey(Member member) {
        return SortedIndex.toUnsignedKey(member.getPosition());
    }

    /** A page depends on its members and on the next one, so one of {@code basePages} is kept if no change lies in that range. */
    private List<Page> computePages(CryptoSuite crypto, List<Page> basePages, long[] changedKeys) {
        List<Page> computed = new ArrayList<>(basePages.size() + 1);
        int baseIndex = 0;
        int changeIndex = 0;
        for (int startIndex = 0; startIndex < members.size(); ) {
            long firstKey = members.getKey(startIndex);
            while (baseIndex < basePages.size() && basePages.get(baseIndex).firstKey() < firstKey) {
                baseIndex++;
            }
            while (changeIndex < changedKeys.length && changedKeys[changeIndex] < firstKey) {
                changeIndex++;
            }
            long endKey = baseIndex + 1 < basePages.size()
                    ? basePages.get(baseIndex + 1).firstKey()
                    : Long.MAX_VALUE;
            Page page;
            if (baseIndex < basePages.size()
                    && basePages.get(baseIndex).firstKey() == firstKey
                    && (changeIndex == changedKeys.length || changedKeys[changeIndex] > endKey)) {
                page = basePages.get(baseIndex);
            } else {
                List<Member> pageMembers = members.subList(startIndex, findPageEnd(startIndex));
                page = new Page(firstKey, pageMembers.size(), Digest.compute(crypto, encodeMembers(pageMembers)));
            }
            computed.add(page);
            startIndex += page.size();
        }
        return computed;
    }

    private int findPageEnd(int startIndex) {
        List<Member> longestPage = members.subList(startIndex, Math.min(members.size(), startIndex + MAX_PAGE_MEMBERS));
        // MIN_PAGE_MEMBERS entries of the largest size fit.
        int limit = startIndex + Member.countFitting(longestPage, 0, Request.MAX_BLOB_BYTES);
        for (int endIndex = startIndex + MIN_PAGE_MEMBERS; endIndex < limit; endIndex++) {
            if ((members.get(endIndex - 1).getPosition() & PAGE_BOUNDARY_MASK) == 0) {
                return endIndex;
            }
        }
        return limit;
    }
}

package net.redwater.netdb.core.membership.roster;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.MalformedMessageException;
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

    private final List<Member> members;
    private final Map<Digest, List<Member>> pages = new LinkedHashMap<>();
    private final byte[] manifest;
    private final Digest digest;
    private final long[] activationTimes;
    private final VersionSupport versionSupport;
    private volatile byte @Nullable [] encoding;
    private volatile @Nullable RosterSketch sketch;

    /** {@code sortedMembers} must be in strictly increasing order of unsigned position. */
    public Roster(CryptoSuite crypto, List<Member> sortedMembers) {
        members = List.copyOf(sortedMembers);
        assert IntStream.range(1, members.size())
                        .allMatch(index -> Long.compareUnsigned(
                                        members.get(index - 1).getPosition(),
                                        members.get(index).getPosition())
                                < 0)
                : "the members' positions must increase";
        ByteWriter manifestWriter = new ByteWriter();
        int startIndex = 0;
        while (startIndex < members.size()) {
            List<Member> page = members.subList(startIndex, findPageEnd(startIndex));
            Digest pageDigest = Digest.compute(crypto, encodeMembers(page));
            pages.put(pageDigest, page);
            pageDigest.write(manifestWriter);
            startIndex += page.size();
        }
        manifest = manifestWriter.toByteArray();
        digest = Digest.compute(crypto, manifest);
        activationTimes = members.stream()
                .mapToLong(Member::activationMillis)
                .distinct()
                .sorted()
                .toArray();
        versionSupport =
                VersionSupport.compute(members.stream().map(Member::getVersions).toList());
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
        byte[] bytes = encoding;
        if (bytes == null) {
            bytes = encodeMembers(members);
            encoding = bytes;
        }
        return bytes;
    }

    /** Computed on first use, because only rosters without a common recent version are compared by their sketches. */
    public RosterSketch getSketch(CryptoSuite crypto) {
        RosterSketch computed = sketch;
        if (computed == null) {
            computed = RosterSketch.compute(crypto, members);
            sketch = computed;
        }
        return computed;
    }

    /** Returns the encoded page with {@code pageDigest}, or null if none of {@code rosters} has it. */
    public static byte @Nullable [] findPage(List<Roster> rosters, Digest pageDigest) {
        for (Roster roster : rosters) {
            List<Member> page = roster.pages.get(pageDigest);
            if (page != null) {
                return encodeMembers(page);
            }
        }
        return null;
    }

    public List<Member> getMembers() {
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
        return manifest;
    }

    public int getPageCount() {
        return pages.size();
    }

    public @Nullable Member findMember(long position) {
        int low = 0;
        int high = members.size() - 1;
        while (low <= high) {
            int middle = (low + high) >>> 1;
            int order = Long.compareUnsigned(members.get(middle).getPosition(), position);
            if (order == 0) {
                return members.get(middle);
            } else if (order < 0) {
                low = middle + 1;
            } else {
                high = middle - 1;
            }
        }
        return null;
    }

    public @Nullable Member findMember(RecordKey key) {
        Member member = findMember(key.getPosition());
        return member != null && member.getKey().equals(key) ? member : null;
    }

    /** Returns the members that are not established yet at {@code wallMillis}. */
    public List<Member> findUpcomingMembers(long wallMillis) {
        return getStage(wallMillis) == getLastStage()
                ? List.of()
                : members.stream()
                        .filter(member -> member.activationMillis() > wallMillis)
                        .toList();
    }

    /** Returns how many distinct activation times have passed at {@code wallMillis}. Each stage has its own table. */
    public int getStage(long wallMillis) {
        int index = Arrays.binarySearch(activationTimes, wallMillis);
        return index >= 0 ? index + 1 : -index - 1;
    }

    public int getLastStage() {
        return activationTimes.length;
    }

    /** Returns the wall time at which the next stage starts, or {@link Long#MAX_VALUE} for the last stage. */
    public long getStageEndMillis(int stage) {
        return stage < activationTimes.length ? activationTimes[stage] : Long.MAX_VALUE;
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

package net.redwater.netdb.core.membership.admission;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import net.redwater.netdb.core.membership.roster.Member;

/**
 * Bounds the floodfills of one address prefix, and with them its share of the seniors. It applies when an entry enters a prefix, so
 * placement does not depend on addresses, and an address change still alters no replica group (R8).
 */
final class PrefixQuota {
    static final int MAX_CANDIDATE_COUNT = 8;
    static final int MIN_MEMBER_LIMIT = 16;

    /** The seniors are a third of the table, so this is an eighth of them. */
    private static final int TABLE_SHARE_DIVISOR = 24;

    private final Map<Long, Set<Long>> candidatesByPrefix = new HashMap<>();
    private final Map<Long, Set<Long>> membersByPrefix = new HashMap<>();

    static long getPrefix(Member member) {
        return member.getContact().endpoint().getAddressPrefix();
    }

    /** {@code members} must include the former members that keep their age, or any number could take turns in one prefix. */
    void setMembers(Stream<Member> members) {
        membersByPrefix.clear();
        members.forEach(member -> addPosition(membersByPrefix, member));
    }

    void addCandidate(Member member) {
        addPosition(candidatesByPrefix, member);
    }

    void removeCandidate(Member member) {
        candidatesByPrefix.computeIfPresent(getPrefix(member), (prefix, positions) -> {
            positions.remove(member.getPosition());
            return positions.isEmpty() ? null : positions;
        });
    }

    /** Returns whether {@code member} may become a candidate. One that counts toward its prefix already needs no room among the members. */
    boolean hasCapacityFor(Member member, int tableSize) {
        Set<Long> candidates = candidatesByPrefix.getOrDefault(getPrefix(member), Set.of());
        Set<Long> members = membersByPrefix.getOrDefault(getPrefix(member), Set.of());
        if (candidates.contains(member.getPosition())) {
            return true;
        }
        long count = members.size()
                + candidates.stream()
                        .filter(position -> !members.contains(position))
                        .count();
        return candidates.size() < MAX_CANDIDATE_COUNT
                && (members.contains(member.getPosition())
                        || count < Math.max(MIN_MEMBER_LIMIT, tableSize / TABLE_SHARE_DIVISOR));
    }

    private static void addPosition(Map<Long, Set<Long>> positionsByPrefix, Member member) {
        positionsByPrefix
                .computeIfAbsent(getPrefix(member), prefix -> new HashSet<>())
                .add(member.getPosition());
    }
}

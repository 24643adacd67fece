package net.redwater.netdb.core.membership.hotkey;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.MalformedMessageException;

/**
 * The routing keys whose lookups should go to proxies. It affects only the route of a lookup, never a result.
 *
 * @param levelsByPrefix for the first 29 bits of each key, a level from 0 to {@link #MAX_LEVEL}: the key needs at most 2 proxies at level 0,
 *     and twice as many at each further one
 */
public record HotKeyList(Map<Integer, Integer> levelsByPrefix) {
    public static final HotKeyList EMPTY = new HotKeyList(Map.of());

    public static final int ENTRY_BYTES = Integer.BYTES;
    public static final int MAX_KEY_COUNT = 32;

    /** How many an answer carries. With a referral they are shorter than a stamp, so its length tells which fields it has. */
    public static final int MAX_NEW_KEY_COUNT = 3;

    static final int MAX_LEVEL = 7;

    /** Liars who made a key hot for one router alone could recognize that router's lookups of it, so a majority is not enough. */
    static final int MIN_VOTE_COUNT = 4;

    private static final double MIN_VOTE_FRACTION = 0.75;

    /** Reads the rest of {@code reader}, or throws {@link MalformedMessageException}. */
    public static HotKeyList readRemaining(ByteReader reader, int maxKeyCount) {
        if (reader.getRemaining() > maxKeyCount * ENTRY_BYTES) {
            throw new MalformedMessageException(
                    "hot keys take " + reader.getRemaining() + " bytes, expected at most " + maxKeyCount * ENTRY_BYTES);
        }
        Map<Integer, Integer> levels = new TreeMap<>();
        while (reader.getRemaining() > 0) {
            int entry = reader.readInt();
            levels.put(entry & ~MAX_LEVEL, entry & MAX_LEVEL);
        }
        return new HotKeyList(levels);
    }

    static int getPrefix(long position) {
        return (int) (position >>> Integer.SIZE) & ~MAX_LEVEL;
    }

    static int computeLevel(int proxyCount) {
        int level = 0;
        while (level < MAX_LEVEL && proxyCount > getMaxProxyCount(level)) {
            level++;
        }
        return level;
    }

    public ByteWriter write(ByteWriter writer) {

        levelsByPrefix.forEach((prefix, level) -> writer.writeInt(prefix | level));
        return writer;
    }

    /** Returns this list with the prefix and level of {@code entry}. In a full list it displaces the lowest level. */
    HotKeyList withEntry(int entry) {
        Map<Integer, Integer> levels = new TreeMap<>(levelsByPrefix);
        levels.put(entry & ~MAX_LEVEL, entry & MAX_LEVEL);
        if (levels.size() > MAX_KEY_COUNT) {
            levels.remove(Collections.min(levels.entrySet(), Map.Entry.comparingByValue())
                    .getKey());
        }
        return new HotKeyList(levels);
    }

    /** Returns the keys on which the {@code votes} of one poll or lookup agree, each at its median level, or this list if they are too few. */
    public HotKeyList applyVotes(List<HotKeyList> votes) {
        if (votes.size() < MIN_VOTE_COUNT) {
            return this;
        }
        if (votes.stream().allMatch(vote -> vote.levelsByPrefix.isEmpty())) {
            return EMPTY;
        }
        Map<Integer, List<Integer>> votedLevels = new TreeMap<>();
        for (HotKeyList vote : votes) {
            vote.levelsByPrefix.forEach((prefix, level) -> votedLevels
                    .computeIfAbsent(prefix, unused -> new ArrayList<>())
                    .add(level));
        }
        Map<Integer, Integer> agreedLevels = new TreeMap<>();
        votedLevels.forEach((prefix, levels) -> {
            if (levels.size() >= Math.max(MIN_VOTE_COUNT, MIN_VOTE_FRACTION * votes.size())) {
                Collections.sort(levels);
                agreedLevels.put(prefix, levels.get(levels.size() / 2));
            }
        });
        return new HotKeyList(agreedLevels);
    }

    /** Returns how many proxies {@code routingKey} needs at most, or 0 if it is not listed. */
    public int getProxyCount(RoutingKey routingKey) {
        Integer level = levelsByPrefix.get(getPrefix(routingKey.position()));
        return level == null ? 0 : getMaxProxyCount(level);
    }

    private static int getMaxProxyCount(int level) {
        return 2 << level;
    }
}

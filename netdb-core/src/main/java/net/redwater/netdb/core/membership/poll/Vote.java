package net.redwater.netdb.core.membership.poll;

import java.util.List;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.membership.hotkey.HotKeyList;
import net.redwater.netdb.core.membership.roster.Digest;
import net.redwater.netdb.core.membership.roster.Member;
import net.redwater.netdb.core.membership.roster.Roster;
import net.redwater.netdb.core.membership.state.GrowthMemory;
import net.redwater.netdb.core.membership.state.LocalRoster;
import net.redwater.netdb.core.membership.state.MembershipContext;
import net.redwater.netdb.core.membership.state.PeerTime;
import net.redwater.netdb.core.membership.state.SharedSettings;
import net.redwater.netdb.core.membership.state.SplitState;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.MalformedMessageException;
import org.jspecify.annotations.Nullable;

/**
 * The reply to a poll.
 *
 * @param overloaded whether the voter gets so many polls that new routers should wait
 * @param recordsLost whether the voter has just restarted with an empty record store
 * @param baseIndex the index in the request of the roster to which the attached delta applies, if there is one
 * @param pushSecret authenticates the pushes with which the voter amends {@code hotKeys}
 * @param degraded whether the voter misses so many members that some keys cannot be saved
 * @param awaitsBackups whether the voter is a founder whose disk may be from before the network grew, and that expects to learn so
 * @param splitStartMillis since when the voter has been split, or {@link SplitState#NOT_SPLIT}
 * @param recoveryMillis the time of the recovery if {@code growthMemory} is {@link GrowthMemory#RECOVERED}, and else 0
 */
public record Vote(
        Freshness freshness,
        boolean overloaded,
        boolean recordsLost,
        PeerTime time,
        Digest rosterDigest,
        int pageCount,
        int baseIndex,
        HotKeyList hotKeys,
        long pushSecret,
        boolean degraded,
        boolean awaitsBackups,
        GrowthMemory growthMemory,
        long recoveryMillis,
        long splitStartMillis) {
    /** How far the voter trusts its own roster. The ordinal is the wire code. */
    public enum Freshness {
        STALE,
        FRESH,
        /** The voter may have been removed, so only its time counts. */
        CUT_OFF,
        /** The voter has lost its roster with its disk, and knows only the founders. */
        ERASED
    }

    private static final List<Freshness> FRESHNESS_VALUES = List.of(Freshness.values());
    private static final List<GrowthMemory> GROWTH_MEMORY_VALUES = List.of(GrowthMemory.values());
    private static final int OVERLOADED_FLAG = 1;
    private static final int RECORDS_LOST_FLAG = 2;
    private static final int DEGRADED_FLAG = 4;
    private static final int GROWTH_MEMORY_SHIFT = 3;
    private static final int SPLIT_FLAG = 32;
    private static final int AWAITS_BACKUPS_FLAG = 64;
    private static final int MAX_FLAGS = 2 * AWAITS_BACKUPS_FLAG - 1;

    /** Creates the vote of a floodfill that reaches enough members. */
    public Vote(
            Freshness freshness,
            boolean overloaded,
            boolean recordsLost,
            PeerTime time,
            Digest rosterDigest,
            int pageCount,
            int baseIndex,
            HotKeyList hotKeys) {
        this(
                freshness,
                overloaded,
                recordsLost,
                time,
                rosterDigest,
                pageCount,
                baseIndex,
                hotKeys,
                0,
                false,
                false,
                GrowthMemory.NONE,
                0,
                SplitState.NOT_SPLIT);
    }

    public static Vote decode(byte[] bytes) {
        ByteReader reader = new ByteReader(bytes);
        Freshness freshness = FRESHNESS_VALUES.get(reader.readBoundedU8("freshness", FRESHNESS_VALUES.size() - 1));
        int flags = reader.readBoundedU8("vote flags", MAX_FLAGS);
        GrowthMemory growthMemory = GROWTH_MEMORY_VALUES.get((flags & (SPLIT_FLAG - 1)) >> GROWTH_MEMORY_SHIFT);
        long recoveryMillis = growthMemory == GrowthMemory.RECOVERED ? Member.readTime(reader) : 0;
        long splitStartMillis = (flags & SPLIT_FLAG) != 0 ? Member.readTime(reader) : SplitState.NOT_SPLIT;
        long pushSecret = reader.readLong();
        Vote vote = new Vote(
                freshness,
                (flags & OVERLOADED_FLAG) != 0,
                (flags & RECORDS_LOST_FLAG) != 0,
                PeerTime.read(reader),
                Digest.read(reader),
                reader.readU16(),
                reader.readBoundedU8("base index", LocalRoster.BASE_COUNT - 1),
                HotKeyList.readRemaining(reader, HotKeyList.MAX_KEY_COUNT),
                pushSecret,
                (flags & DEGRADED_FLAG) != 0,
                (flags & AWAITS_BACKUPS_FLAG) != 0,
                growthMemory,
                recoveryMillis,
                splitStartMillis);
        reader.requireEnd();
        if (vote.pageCount > Roster.MAX_PAGE_COUNT) {
            throw new MalformedMessageException(
                    "page count is " + vote.pageCount + ", expected at most " + Roster.MAX_PAGE_COUNT);
        }
        return vote;
    }

    /** Returns null if {@code reply} is a refusal, the peer's {@link SharedSettings}, or malformed. */
    static @Nullable Vote fromReply(MembershipContext context, Response.Reply reply) {
        return reply.payload().length == 0 || reply.payload().length == SharedSettings.BYTES
                ? null
                : context.decodeOrNull(() -> decode(reply.payload()));
    }

    public byte[] encode() {
        ByteWriter writer = new ByteWriter()
                .writeU8(FRESHNESS_VALUES.indexOf(freshness))
                .writeU8((overloaded ? OVERLOADED_FLAG : 0)
                        | (recordsLost ? RECORDS_LOST_FLAG : 0)
                        | (degraded ? DEGRADED_FLAG : 0)
                        | (awaitsBackups ? AWAITS_BACKUPS_FLAG : 0)
                        | (splitStartMillis != SplitState.NOT_SPLIT ? SPLIT_FLAG : 0)
                        | (GROWTH_MEMORY_VALUES.indexOf(growthMemory) << GROWTH_MEMORY_SHIFT));
        if (growthMemory == GrowthMemory.RECOVERED) {
            writer.writeLong(recoveryMillis);
        }
        if (splitStartMillis != SplitState.NOT_SPLIT) {
            writer.writeLong(splitStartMillis);
        }
        rosterDigest
                .write(time.write(writer.writeLong(pushSecret)))
                .writeU16(pageCount)
                .writeU8(baseIndex);
        return hotKeys.write(writer).toByteArray();
    }
}

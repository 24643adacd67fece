package net.redwater.netdb.core.membership.admission;

import java.time.Duration;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import net.redwater.netdb.core.membership.roster.Member;
import net.redwater.netdb.core.membership.state.MembershipContext;
import net.redwater.netdb.core.membership.state.MembershipStore;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;

/** Remembers evicted members for as long as {@link FormerMembers} would give them their age back (R20). */
public final class EvictedMembers {
    public static final String COUNTER_NAME = "membership_evictions";
    public static final String COUNTER_HELP = "Members that left this floodfill's roster after failed audits.";

    /** Keeps a broken floodfill out of a network whose probation is short. */
    static final long BAN_MILLIS = Duration.ofHours(1).toMillis();

    private static final int MAX_COUNT = 16_384;

    private record Eviction(long position, long optInMillis, long wallMillis) {
        static Eviction decode(byte[] bytes) {
            ByteReader reader = new ByteReader(bytes);
            return new Eviction(reader.readLong(), Member.readTime(reader), Member.readTime(reader));
        }

        byte[] encode() {
            return new ByteWriter()
                    .writeLong(position)
                    .writeLong(optInMillis)
                    .writeLong(wallMillis)
                    .toByteArray();
        }
    }

    private final MembershipContext context;
    private final MembershipStore store;

    /** Oldest first. */
    private final Map<Long, Eviction> evictionsByPosition = new LinkedHashMap<>();

    public EvictedMembers(MembershipContext context, MembershipStore store) {
        this.context = context;
        this.store = store;
    }

    public void load() {
        store.load(MembershipStore.RowKind.EVICTION, Eviction::decode).stream()
                .sorted(Comparator.comparingLong(Eviction::wallMillis))
                .forEach(eviction -> evictionsByPosition.put(eviction.position(), eviction));
        deleteExpiredEvictions();
    }

    public void addMember(Member member) {
        Eviction eviction = new Eviction(member.getPosition(), member.getOptInMillis(), context.getWallMillis());
        context.environment().metrics().getCounter(COUNTER_NAME, COUNTER_HELP).increment();
        evictionsByPosition.remove(eviction.position());
        evictionsByPosition.put(eviction.position(), eviction);
        store.put(MembershipStore.RowKind.EVICTION, eviction.position(), eviction.encode());
        deleteExpiredEvictions();
    }

    /** Forgets the eviction of {@code member}, which the majority lists with its age. */
    public void handleListing(Member member) {
        if (hasLostAge(member)) {
            evictionsByPosition.remove(member.getPosition());
            store.delete(MembershipStore.RowKind.EVICTION, member.getPosition());
        }
    }

    boolean isBanned(long position) {
        Eviction eviction = evictionsByPosition.get(position);
        return eviction != null && context.getWallMillis() - eviction.wallMillis() < BAN_MILLIS;
    }

    /** Returns whether the opt-in time of {@code member} is that of an evicted entry, or earlier. */
    public boolean hasLostAge(Member member) {
        deleteExpiredEvictions();
        Eviction eviction = evictionsByPosition.get(member.getPosition());
        return eviction != null && member.getOptInMillis() <= eviction.optInMillis();
    }

    private void deleteExpiredEvictions() {
        for (Iterator<Eviction> iterator = evictionsByPosition.values().iterator(); iterator.hasNext(); ) {
            Eviction oldest = iterator.next();
            if (evictionsByPosition.size() <= MAX_COUNT
                    && context.getWallMillis() - oldest.wallMillis() <= FormerMembers.RETENTION_MILLIS + BAN_MILLIS) {
                return;
            }
            iterator.remove();
            store.delete(MembershipStore.RowKind.EVICTION, oldest.position());
        }
    }
}

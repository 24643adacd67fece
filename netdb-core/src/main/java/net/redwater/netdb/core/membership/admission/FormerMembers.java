package net.redwater.netdb.core.membership.admission;

import java.time.Duration;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import net.redwater.netdb.core.membership.roster.Member;
import net.redwater.netdb.core.membership.state.MembershipContext;
import net.redwater.netdb.core.membership.state.MembershipStore;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import org.jspecify.annotations.Nullable;

/** Remembers removed members, so that one that returns soon keeps its age. */
public final class FormerMembers {
    static final long RETENTION_MILLIS = Duration.ofDays(2).toMillis();
    private static final int MAX_COUNT = 16_384;

    private record FormerMember(Member member, long removalWallMillis) {
        static FormerMember decode(byte[] bytes) {
            ByteReader reader = new ByteReader(bytes);
            return new FormerMember(Member.read(reader), Member.readTime(reader));
        }

        byte[] encode() {
            return member.write(new ByteWriter()).writeLong(removalWallMillis).toByteArray();
        }
    }

    private final MembershipContext context;
    private final MembershipStore store;

    /** In order of removal. */
    private final Map<Long, FormerMember> byPosition = new LinkedHashMap<>();

    public FormerMembers(MembershipContext context, MembershipStore store) {
        this.context = context;
        this.store = store;
    }

    public void load() {
        store.load(MembershipStore.RowKind.FORMER_MEMBER, FormerMember::decode).stream()
                .sorted(Comparator.comparingLong(FormerMember::removalWallMillis))
                .forEach(former -> byPosition.put(former.member().getPosition(), former));
    }

    public void addMember(Member member) {
        FormerMember former = new FormerMember(member, context.getWallMillis());
        byPosition.remove(member.getPosition());
        byPosition.put(member.getPosition(), former);
        store.put(MembershipStore.RowKind.FORMER_MEMBER, member.getPosition(), former.encode());
        evictOldest();
    }

    @Nullable
    Member findMember(long position) {
        evictOldest();
        FormerMember former = byPosition.get(position);
        return former == null ? null : former.member();
    }

    List<Member> getMembers() {
        return byPosition.values().stream().map(FormerMember::member).toList();
    }

    private void evictOldest() {
        Iterator<FormerMember> iterator = byPosition.values().iterator();
        while (iterator.hasNext()) {
            FormerMember oldest = iterator.next();
            if (byPosition.size() <= MAX_COUNT
                    && context.getWallMillis() - oldest.removalWallMillis() <= RETENTION_MILLIS) {
                return;
            }
            iterator.remove();
            store.delete(MembershipStore.RowKind.FORMER_MEMBER, oldest.member().getPosition());
        }
    }
}

package net.redwater.netdb.core.membership.admission;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import net.redwater.netdb.core.exchange.IncomingRequest;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.membership.roster.Member;
import net.redwater.netdb.core.membership.state.MembershipContext;
import net.redwater.netdb.core.membership.state.MembershipMessage;
import net.redwater.netdb.core.membership.state.MembershipStore;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.Extensions;
import org.jspecify.annotations.Nullable;

/** Remembers removed members, so that one that returns soon keeps its age. */
public final class FormerMembers {
    static final long RETENTION_MILLIS = Duration.ofDays(2).toMillis();
    private static final int MAX_COUNT = 16_384;

    /** So many entries with IPv6 endpoints and no extensions fit into an attachment. */
    private static final int MAX_PAGE_ENTRY_COUNT = 50;

    record FormerMember(Member member, long removalWallMillis) {
        static FormerMember read(ByteReader reader) {
            return new FormerMember(Member.read(reader), Member.readTime(reader));
        }

        ByteWriter write(ByteWriter writer) {
            return member.write(writer).writeLong(removalWallMillis);
        }
    }

    private final MembershipContext context;
    private final MembershipStore store;
    private final NavigableMap<Long, FormerMember> byPosition = new TreeMap<>(Long::compareUnsigned);
    private final NavigableSet<FormerMember> byRemovalTime =
            new TreeSet<>(Comparator.comparingLong(FormerMember::removalWallMillis)
                    .thenComparingLong(former -> former.member().getPosition()));

    public FormerMembers(MembershipContext context, MembershipStore store) {
        this.context = context;
        this.store = store;
    }

    public void load() {
        store.load(MembershipStore.RowKind.FORMER_MEMBER, bytes -> FormerMember.read(new ByteReader(bytes)))
                .forEach(this::indexEntry);
    }

    public void addMember(Member member) {
        // Only its times matter, and floodfills that have removed it around an upgrade must report equal entries.
        putEntry(new FormerMember(member.withExtensions(Extensions.NONE), context.getWallMillis()));
    }

    /** Answers {@code GET_FORMER_MEMBERS} with the first entries from the requested position on. */
    public void handlePageRequest(IncomingRequest request, ByteReader reader) {
        long startPosition = reader.readLong();
        reader.requireEnd();
        evictOldest();
        ByteWriter page = new ByteWriter();
        List<FormerMember> entries = byPosition.tailMap(startPosition).values().stream()
                .limit(MAX_PAGE_ENTRY_COUNT)
                .toList();
        int entryCount = Member.countFitting(
                entries.stream().map(FormerMember::member).toList(), Long.BYTES, Request.MAX_BLOB_BYTES);
        entries.subList(0, entryCount).forEach(former -> former.write(page));
        request.reply(new byte[] {(byte) entryCount}, entryCount == 0 ? null : page.toByteArray());
    }

    /** A refusal is malformed, and so is a reply whose attachment has not arrived. */
    static List<FormerMember> decodePage(Response.Reply reply) {
        int entryCount = new ByteReader(reply.payload()).readBoundedU8("entry count", MAX_PAGE_ENTRY_COUNT);
        ByteReader reader =
                new ByteReader(Objects.requireNonNullElse(reply.attachment(), MembershipMessage.EMPTY_PAYLOAD));
        List<FormerMember> page = new ArrayList<>(entryCount);
        while (page.size() < entryCount) {
            page.add(FormerMember.read(reader));
        }
        reader.requireEnd();
        return page;
    }

    Stream<Member> streamMembers() {
        evictOldest();
        return byPosition.values().stream().map(FormerMember::member);
    }

    void addIfAbsent(FormerMember former) {
        if (findMember(former.member().getPosition()) == null) {
            putEntry(former);
        }
    }

    @Nullable
    Member findMember(long position) {
        evictOldest();
        FormerMember former = byPosition.get(position);
        return former == null ? null : former.member();
    }

    private void putEntry(FormerMember former) {
        indexEntry(former);
        store.put(
                MembershipStore.RowKind.FORMER_MEMBER,
                former.member().getPosition(),
                former.write(new ByteWriter()).toByteArray());
        evictOldest();
    }

    private void indexEntry(FormerMember former) {
        FormerMember previous = byPosition.put(former.member().getPosition(), former);
        if (previous != null) {
            byRemovalTime.remove(previous);
        }
        byRemovalTime.add(former);
    }

    private void evictOldest() {
        while (!byRemovalTime.isEmpty()) {
            FormerMember oldest = byRemovalTime.first();
            if (byPosition.size() <= MAX_COUNT
                    && context.getWallMillis() - oldest.removalWallMillis() <= RETENTION_MILLIS) {
                return;
            }
            byRemovalTime.remove(oldest);
            byPosition.remove(oldest.member().getPosition());
            store.delete(MembershipStore.RowKind.FORMER_MEMBER, oldest.member().getPosition());
        }
    }
}

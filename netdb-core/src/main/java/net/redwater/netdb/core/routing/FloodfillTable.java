package net.redwater.netdb.core.routing;

import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import net.redwater.netdb.core.collection.RandomSelection;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.wire.Endpoint;
import org.jspecify.annotations.Nullable;

/** An immutable set of established floodfills. Routers in one process may share an instance. */
public final class FloodfillTable {
    public static final FloodfillTable EMPTY = of(List.of());

    private static final int MAX_MEMO_COUNT = 8;

    private record AgeSelection(long cutoffMillis, int minCount) {}

    private final List<Floodfill> floodfills;
    private final PositionIndex memberIndex;
    private final PositionIndex seniorIndex;

    /** Built on first use, because only floodfills need them. Threads that race build equal sets. */
    private volatile @Nullable Set<Endpoint> endpoints;

    private volatile @Nullable Set<ByteBuffer> encryptionKeys;

    private final Map<AgeSelection, FloodfillTable> oldestMembers = new ConcurrentHashMap<>();

    private FloodfillTable(List<Floodfill> floodfills, List<Floodfill> seniors) {
        this.floodfills = floodfills;
        memberIndex = new PositionIndex(floodfills);
        seniorIndex = new PositionIndex(seniors);
    }

    /** Creates a table, or throws {@link IllegalArgumentException} if two of {@code members} share a position. */
    public static FloodfillTable of(Collection<Floodfill> members) {
        Comparator<Floodfill> byPosition =
                (first, second) -> Long.compareUnsigned(first.getPosition(), second.getPosition());
        List<Floodfill> floodfills = members.stream().sorted(byPosition).toList();
        for (int index = 1; index < floodfills.size(); index++) {
            if (floodfills.get(index).getPosition() == floodfills.get(index - 1).getPosition()) {
                throw new IllegalArgumentException(
                        "position of " + floodfills.get(index).contact() + " is repeated");
            }
        }
        // The sort is stable, so equal ages are ordered by position on every router.
        List<Floodfill> seniors = floodfills.stream()
                .sorted(Comparator.comparingLong(Floodfill::optInTimeMillis))
                .limit(Math.max(ReplicaGroups.GROUP_SIZE, floodfills.size() / 3))
                .sorted(byPosition)
                .toList();
        return new FloodfillTable(floodfills, seniors);
    }

    /** Returns the members by unsigned position. */
    public List<Floodfill> getFloodfills() {
        return floodfills;
    }

    public int size() {
        return floodfills.size();
    }

    public @Nullable Floodfill findFloodfill(long position) {
        int index = memberIndex.indexOf(position);
        return index < 0 ? null : floodfills.get(index);
    }

    public boolean contains(RecordKey routerKey) {
        Floodfill floodfill = findFloodfill(routerKey.getPosition());
        return floodfill != null && floodfill.contact().routerKey().equals(routerKey);
    }

    public boolean hasEndpoint(Endpoint endpoint) {
        Set<Endpoint> index = endpoints;
        if (index == null) {
            index = collectContacts(Contact::endpoint);
            endpoints = index;
        }
        return index.contains(endpoint);
    }

    public boolean hasEncryptionKey(byte[] encryptionKey) {
        Set<ByteBuffer> index = encryptionKeys;
        if (index == null) {
            index = collectContacts(contact -> ByteBuffer.wrap(contact.encryptionKey()));
            encryptionKeys = index;
        }
        return index.contains(ByteBuffer.wrap(encryptionKey));
    }

    private <T> Set<T> collectContacts(Function<Contact, T> mapper) {
        return floodfills.stream().map(Floodfill::contact).map(mapper).collect(Collectors.toSet());
    }

    /** Returns whether the member at {@code position} is in the oldest third, or among the 8 oldest. */
    public boolean isSenior(long position) {
        return seniorIndex.indexOf(position) >= 0;
    }

    /** Returns the members that opted in by {@code cutoffMillis}, or the {@code minCount} oldest if those are more. */
    public FloodfillTable getOldestMembers(long cutoffMillis, int minCount) {
        if (oldestMembers.size() > MAX_MEMO_COUNT) {
            oldestMembers.clear();
        }
        return oldestMembers.computeIfAbsent(new AgeSelection(cutoffMillis, minCount), unused -> {
            long count = Math.max(
                    minCount,
                    floodfills.stream()
                            .filter(member -> member.optInTimeMillis() <= cutoffMillis)
                            .count());
            return count >= size()
                    ? this
                    : of(floodfills.stream()
                            .sorted(Comparator.comparingLong(Floodfill::optInTimeMillis))
                            .limit(count)
                            .toList());
        });
    }

    /** Returns up to {@code maxCount} random members that {@code filter} accepts, in random order. */
    public List<Contact> drawContacts(RandomGenerator random, int maxCount, Predicate<Contact> filter) {
        return RandomSelection.selectElements(
                        random, floodfills, maxCount, floodfill -> filter.test(floodfill.contact()))
                .stream()
                .map(Floodfill::contact)
                .toList();
    }

    /** Returns up to {@code count} members by increasing XOR distance from {@code position}. */
    public List<Contact> findClosest(long position, int count) {
        return memberIndex.findClosest(position, count);
    }

    public ReplicaGroups getReplicas(RoutingKey routingKey) {
        return new ReplicaGroups(
                memberIndex.findClosest(routingKey.position(), ReplicaGroups.GROUP_SIZE),
                seniorIndex.findClosest(routingKey.position(), ReplicaGroups.GROUP_SIZE));
    }

    /** Returns a bit at which to split {@code region}, or 0 if all of its keys have groups with the same members. */
    public long findUndecidedBit(KeyRegion region) {
        long bit = seniorIndex.findUndecidedBit(region);
        return bit != 0 ? bit : memberIndex.findUndecidedBit(region);
    }

    /** Returns the routing keys of which the member at {@code position} is a replica; none if it is no member. */
    public ReplicaRange getRange(long position) {
        return new ReplicaRange(
                position,
                Stream.of(memberIndex, seniorIndex)
                        .filter(index -> index.indexOf(position) >= 0)
                        .map(index -> index.countSiblings(position, ReplicaGroups.GROUP_SIZE))
                        .toList());
    }

    /** Returns every member that is a replica of a routing key in {@code range}. */
    public Set<Contact> findReplicas(ReplicaRange range) {
        Set<Contact> replicas = new LinkedHashSet<>();
        memberIndex.collectGroupMembers(range, replicas);
        seniorIndex.collectGroupMembers(range, replicas);
        return replicas;
    }
}

package net.redwater.netdb.core.routing;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import net.redwater.netdb.core.collection.RandomSelection;
import net.redwater.netdb.core.collection.SortedIndex;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.wire.Endpoint;
import org.jspecify.annotations.Nullable;

/** An immutable set of established floodfills. Routers in one process may share an instance. */
public final class FloodfillTable {
    public static final FloodfillTable EMPTY = new FloodfillTable(
            PositionIndex.EMPTY,
            PositionIndex.EMPTY,
            SortedIndex.createEmpty(Floodfill::optInTimeMillis, PositionIndex::getKey),
            new ContactIndex(List.of()),
            new AtomicReference<>());

    private static final int MAX_MEMO_COUNT = 8;

    private record AgeSelection(long cutoffMillis, int minCount) {}

    /** The members of {@code table} are the first of {@code membersByAge}. */
    private record AgePrefix(SortedIndex<Floodfill> membersByAge, FloodfillTable table) {}

    private interface ChangeFunction<T> {
        T applyChanges(T members, Collection<Floodfill> removed, Collection<Floodfill> added);
    }

    private final PositionIndex memberIndex;
    private final PositionIndex seniorIndex;

    /** Equal ages are ordered by position. */
    private final SortedIndex<Floodfill> ageIndex;

    private final ContactIndex contactIndex;
    private final Map<AgeSelection, FloodfillTable> oldestMembers = new ConcurrentHashMap<>();

    /** The latest result of {@link #getOldestMembers} in any related table, from which the next is derived. That determines only its cost. */
    private final AtomicReference<@Nullable AgePrefix> latestPrefix;

    private FloodfillTable(
            PositionIndex memberIndex,
            PositionIndex seniorIndex,
            SortedIndex<Floodfill> ageIndex,
            ContactIndex contactIndex,
            AtomicReference<@Nullable AgePrefix> latestPrefix) {
        this.latestPrefix = latestPrefix;
        this.memberIndex = memberIndex;
        this.seniorIndex = seniorIndex;
        this.ageIndex = ageIndex;
        this.contactIndex = contactIndex;
    }

    /** Creates a table, or throws {@link IllegalArgumentException} if two of {@code members} share a position. */
    public static FloodfillTable of(Collection<Floodfill> members) {
        return EMPTY.applyChanges(List.of(), members);
    }

    /** Returns this table without its members {@code removed}, and with {@code added}. Both share all that the change does not affect. */
    public FloodfillTable applyChanges(Collection<Floodfill> removed, Collection<Floodfill> added) {
        if (removed.isEmpty() && added.isEmpty()) {
            return this;
        }
        PositionIndex members = memberIndex.applyChanges(removed, added);
        SortedIndex<Floodfill> membersByAge = ageIndex.applyChanges(removed, added);
        ContactIndex contacts = contactIndex;
        if (size() == 0 || contacts.isMostlyObsolete(membersByAge.size())) {
            contacts = new ContactIndex(members.getFloodfills());
        } else {
            contacts.addFloodfills(added);
        }
        PositionIndex seniors = updateOldest(
                seniorIndex,
                PositionIndex::applyChanges,
                ageIndex.subList(0, seniorIndex.getFloodfills().size()),
                removed,
                added,
                membersByAge,
                Math.max(ReplicaGroups.GROUP_SIZE, membersByAge.size() / 3));
        return new FloodfillTable(
                members, seniors, membersByAge, contacts, size() == 0 ? new AtomicReference<>() : latestPrefix);
    }

    /**
     * Returns the first {@code maxCount} of {@code membersByAge}. {@code oldest} holds {@code oldestByAge}, which were the first before the
     * changes. Only the changed members, and those between the previous and the next boundary, can change sides.
     */
    private static <T> T updateOldest(
            T oldest,
            ChangeFunction<T> function,
            List<Floodfill> oldestByAge,
            Collection<Floodfill> removed,
            Collection<Floodfill> added,
            SortedIndex<Floodfill> membersByAge,
            int maxCount) {
        Floodfill boundary = oldestByAge.isEmpty() ? null : oldestByAge.get(oldestByAge.size() - 1);
        Predicate<Floodfill> isOld =
                floodfill -> boundary != null && membersByAge.getOrder().compare(floodfill, boundary) <= 0;
        List<Floodfill> removedOld = removed.stream().filter(isOld).toList();
        List<Floodfill> addedOld = added.stream().filter(isOld).toList();
        int keptCount = oldestByAge.size() - removedOld.size() + addedOld.size();
        int count = Math.min(membersByAge.size(), maxCount);
        return function.applyChanges(
                function.applyChanges(oldest, removedOld, addedOld),
                membersByAge.subList(Math.min(count, keptCount), keptCount),
                membersByAge.subList(keptCount, Math.max(count, keptCount)));
    }

    /** Returns the members by unsigned position. */
    public List<Floodfill> getFloodfills() {
        return memberIndex.getFloodfills();
    }

    /** Returns the members that opted in by {@code cutoffMillis}, or the {@code minCount} oldest if those are more. */
    public FloodfillTable getOldestMembers(long cutoffMillis, int minCount) {
        if (oldestMembers.size() > MAX_MEMO_COUNT) {
            oldestMembers.clear();
        }
        return oldestMembers.computeIfAbsent(new AgeSelection(cutoffMillis, minCount), unused -> {
            int count = Math.max(minCount, ageIndex.countKeysUpTo(cutoffMillis));
            return count >= size() ? this : deriveOldestMembers(count);
        });
    }

    private FloodfillTable deriveOldestMembers(int count) {
        AgePrefix base = Objects.requireNonNullElse(latestPrefix.get(), new AgePrefix(ageIndex, this));
        List<Floodfill> removed = new ArrayList<>();
        List<Floodfill> added = new ArrayList<>();
        base.membersByAge().forEachDifference(ageIndex, (previous, next) -> {
            if (previous != null) {
                removed.add(previous);
            }
            if (next != null) {
                added.add(next);
            }
        });
        FloodfillTable table = updateOldest(
                base.table(), FloodfillTable::applyChanges, base.table().ageIndex, removed, added, ageIndex, count);
        latestPrefix.set(new AgePrefix(ageIndex, table));
        return table;
    }

    /** Returns the members whose router keys {@code other} lacks, in time proportional to the difference of related tables. */
    public List<Floodfill> findMissingIn(FloodfillTable other) {
        List<Floodfill> missing = new ArrayList<>();
        memberIndex.getFloodfills().forEachDifference(other.memberIndex.getFloodfills(), (own, others) -> {
            if (own != null && !other.contains(own.contact().routerKey())) {
                missing.add(own);
            }
        });
        return missing;
    }

    /** Tables themselves are compared by identity. */
    public boolean hasSameMembers(FloodfillTable other) {
        List<@Nullable Floodfill> differences = new ArrayList<>();
        memberIndex
                .getFloodfills()
                .forEachDifference(other.memberIndex.getFloodfills(), (own, others) -> differences.add(own));
        return differences.isEmpty();
    }

    public int size() {
        return ageIndex.size();
    }

    public @Nullable Floodfill findFloodfill(long position) {
        return memberIndex.find(position);
    }

    public boolean contains(RecordKey routerKey) {
        Floodfill floodfill = findFloodfill(routerKey.getPosition());
        return floodfill != null && floodfill.contact().routerKey().equals(routerKey);
    }

    public boolean hasEndpoint(Endpoint endpoint) {
        return contactIndex.hasEndpoint(
                endpoint,
                position -> hasContact(position, contact -> contact.endpoint().equals(endpoint)));
    }

    public boolean hasEncryptionKey(byte[] encryptionKey) {
        return contactIndex.hasEncryptionKey(
                encryptionKey,
                position -> hasContact(position, contact -> Arrays.equals(contact.encryptionKey(), encryptionKey)));
    }

    private boolean hasContact(long position, Predicate<Contact> condition) {
        Floodfill floodfill = findFloodfill(position);
        return floodfill != null && condition.test(floodfill.contact());
    }

    /** Returns whether the member at {@code position} is in the oldest third, or among the 8 oldest. */
    public boolean isSenior(long position) {
        return seniorIndex.find(position) != null;
    }

    /** Returns up to {@code maxCount} random members that {@code filter} accepts, in random order. */
    public List<Contact> drawContacts(RandomGenerator random, int maxCount, Predicate<Contact> filter) {
        return RandomSelection.selectElements(
                        random, getFloodfills(), maxCount, floodfill -> filter.test(floodfill.contact()))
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
                        .filter(index -> index.find(position) != null)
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

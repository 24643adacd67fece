package net.redwater.netdb.core.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.redwater.netdb.core.collection.RandomSelection;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.record.TestRecords;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.Endpoint;
import org.junit.jupiter.api.Test;

/** Compares the trie searches with brute force, on tables that are partly uniform and partly clustered like Sybils. */
class FloodfillTableTest {
    @Property(seed = "1", tries = 100)
    void groupsAreTheClosestByXorDistance(@ForAll long seed, @ForAll @IntRange(min = 1, max = 200) int size) {
        SplittableRandom random = new SplittableRandom(seed);
        FloodfillTable table = createTable(random, size);
        List<Floodfill> seniors = table.getFloodfills().stream()
                .sorted(Comparator.comparingLong(Floodfill::optInTimeMillis))
                .limit(Math.max(8, size / 3))
                .toList();
        for (int index = 0; index < 20; index++) {
            RoutingKey key = new RoutingKey(generatePosition(random), 0);
            assertThat(table.getReplicas(key))
                    .isEqualTo(new ReplicaGroups(sortClosest(table.getFloodfills(), key), sortClosest(seniors, key)));
        }
    }

    @Property(seed = "2", tries = 100)
    void rangeHoldsExactlyTheKeysOfItsReplicaAndNamesAllTheirPeers(
            @ForAll long seed, @ForAll @IntRange(min = 2, max = 120) int size) {
        SplittableRandom random = new SplittableRandom(seed);
        FloodfillTable table = createTable(random, size);
        Contact member = table.getFloodfills().get(random.nextInt(1, size)).contact();
        ByteWriter writer = new ByteWriter();
        table.getRange(member.getPosition()).write(writer);
        ReplicaRange range = ReplicaRange.read(new ByteReader(writer.toByteArray()));
        ReplicaRange widerRange =
                FloodfillTable.of(table.getFloodfills().subList(1, size)).getRange(member.getPosition());
        Set<Contact> peers = table.findReplicas(range);
        for (int index = 0; index < 300; index++) {
            RoutingKey key = new RoutingKey(generatePosition(random), 0);
            List<Contact> replicas = table.getReplicas(key).getMembers();
            assertThat(range.contains(key)).isEqualTo(replicas.contains(member));
            assertThat(!range.contains(key) || peers.containsAll(replicas)).isTrue();
            assertThat(range.covers(widerRange) && widerRange.contains(key) && !range.contains(key))
                    .isFalse();
        }
    }

    @Property(seed = "3", tries = 100)
    void keysOfARegionWithoutAnUndecidedBitHaveTheSameGroups(
            @ForAll long seed, @ForAll @IntRange(min = 2, max = 120) int size) {
        SplittableRandom random = new SplittableRandom(seed);
        FloodfillTable table = createTable(random, size);
        KeyRegion key = new KeyRegion(generatePosition(random), -1L);
        KeyRegion region = KeyRegion.ALL;
        for (long bit = table.findUndecidedBit(region); bit != 0; bit = table.findUndecidedBit(region)) {
            region = region.splitAt(bit).stream()
                    .filter(key::intersects)
                    .findFirst()
                    .orElseThrow();
        }
        ReplicaGroups groups = table.getReplicas(key.getSampleKey());
        for (int index = 0; index < 20; index++) {
            ReplicaGroups other =
                    table.getReplicas(new RoutingKey(region.bits() | (random.nextLong() & ~region.mask()), 0));
            assertThat(other.closest()).hasSameElementsAs(groups.closest());
            assertThat(other.senior()).hasSameElementsAs(groups.senior());
        }
        FloodfillTable smallerTable = FloodfillTable.of(table.getFloodfills().subList(1, size));
        for (Floodfill member : table.getFloodfills()) {
            ReplicaRange range = table.getRange(member.getPosition());
            ReplicaRange otherRange = smallerTable.getRange(member.getPosition());
            assertThat(range.getGroupMask(region)).isEqualTo(groups.getGroupMask(member.getPosition()));
            assertThat(otherRange.merge(range).covers(range)
                            && range.merge(otherRange).covers(otherRange))
                    .isTrue();
        }
    }

    @Property(seed = "4", tries = 50)
    void changedTableEqualsOneThatIsBuiltFromItsMembers(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        List<Floodfill> pool = createTable(random, 400).getFloodfills().stream()
                .map(floodfill -> new Floodfill(floodfill.contact(), random.nextInt(50)))
                .toList();
        FloodfillTable table = FloodfillTable.EMPTY;
        for (int step = 0; step < 20; step++) {
            FloodfillTable previous = table;
            List<Floodfill> removed = RandomSelection.selectElements(
                    random, table.getFloodfills(), random.nextInt(1 << random.nextInt(9)));
            List<Floodfill> added = RandomSelection.selectElements(
                    random,
                    pool,
                    random.nextInt(1 << random.nextInt(9)),
                    floodfill -> previous.findFloodfill(floodfill.getPosition()) == null);
            table = table.applyChanges(removed, added);

            assertThat(previous.findMissingIn(table)).containsExactlyInAnyOrderElementsOf(removed);
            assertThat(table.findMissingIn(previous)).containsExactlyInAnyOrderElementsOf(added);
            FloodfillTable expected = FloodfillTable.of(List.copyOf(table.getFloodfills()));
            int cutoffMillis = random.nextInt(50);
            assertThat(table.getOldestMembers(cutoffMillis, 0).getFloodfills())
                    .isEqualTo(table.getFloodfills().stream()
                            .filter(floodfill -> floodfill.optInTimeMillis() <= cutoffMillis)
                            .toList());
            for (Floodfill floodfill : pool) {
                long position = floodfill.getPosition();
                assertThat(table.isSenior(position)).isEqualTo(expected.isSenior(position));
                assertThat(table.hasEndpoint(floodfill.contact().endpoint()))
                        .isEqualTo(table.findFloodfill(position) != null);
            }
        }
    }

    @Test
    void everyReadQuorumSharesAnHonestMemberWithEveryWriteQuorum() {
        for (int size = 3; size <= 8; size++) {
            List<Contact> group = createTable(new SplittableRandom(size), size).findClosest(0, size);
            int overlap = QuorumPolicy.getGroupReadQuorum(group).requiredCount()
                    + QuorumPolicy.getGroupSaveQuorum(group).requiredCount()
                    - size;
            assertThat(overlap).isGreaterThan((size - 1) / 3);
        }
    }

    @Test
    void publishCoversEveryEpochInWhichAReaderMayAsk() {
        TestRecords records = new TestRecords("service");
        long dayMillis = Duration.ofDays(1).toMillis();
        NetworkDefinition network = new NetworkDefinition(
                TestRecords.PARAMETERS, new EpochSchedule.Periodic(dayMillis, 0), List.of(), List.of());
        Function<Integer, Integer> countKeys = secondsAfterRotation -> network.getRoutingKeys(
                        records.crypto, records.signAt(100 * dayMillis + secondsAfterRotation * 1000L))
                .size();
        assertThat(Stream.of(-721, -720, 119, 120).map(countKeys)).containsExactly(1, 2, 2, 1);
    }

    private static long generatePosition(SplittableRandom random) {
        return random.nextInt(4) == 0 ? (0x9abcL << 48) | (random.nextLong() >>> 20) : random.nextLong();
    }

    private static FloodfillTable createTable(SplittableRandom random, int size) {
        return FloodfillTable.of(IntStream.range(0, size)
                .mapToObj(index -> new Floodfill(
                        new Contact(
                                new RecordKey(generatePosition(random), 0, 0, 0),
                                new byte[32],
                                Endpoint.ofIpv4(index, 1)),
                        random.nextLong()))
                .toList());
    }

    private static List<Contact> sortClosest(List<Floodfill> floodfills, RoutingKey key) {
        return floodfills.stream()
                .map(Floodfill::contact)
                .sorted(Comparator.comparing(contact -> contact.getPosition() ^ key.position(), Long::compareUnsigned))
                .limit(8)
                .toList();
    }
}

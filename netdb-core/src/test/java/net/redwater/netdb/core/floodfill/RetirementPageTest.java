package net.redwater.netdb.core.floodfill;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import net.redwater.netdb.core.crypto.StandardCryptoSuite;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.record.TestRecords;
import net.redwater.netdb.core.routing.EpochSchedule;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.core.routing.ReplicaRange;
import net.redwater.netdb.core.runtime.Storage;
import net.redwater.netdb.core.testing.InMemoryNetwork;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import org.junit.jupiter.api.Test;

class RetirementPageTest {
    private static final int ENTRY_COUNT = 100;

    /** Position 0, and one group without another candidate. */
    private static final ReplicaRange FULL_RANGE = ReplicaRange.read(
            new ByteReader(new ByteWriter().writeLong(0).writeU8(1).writeU8(0).toByteArray()));

    private final InMemoryNetwork network = new InMemoryNetwork(1, new StandardCryptoSuite());
    private final RetirementStore source = createStore();

    @Test
    void pagesCopyEveryRetirementOnce() {
        addRetirements();
        RetirementStore target = createStore();

        int pageCount = 0;
        int recordCount = 0;
        for (RecordKey key = RetirementPage.FIRST_KEY; key != null; pageCount++) {
            ByteWriter writer = new ByteWriter();
            byte[] attachment = RetirementPage.list(source, FULL_RANGE, key).write(writer);
            RetirementPage page = RetirementPage.read(new ByteReader(writer.toByteArray()), attachment);
            page.records().forEach(bytes -> target.copyRetirement(bytes, FULL_RANGE, () -> {}));
            recordCount += page.records().size();
            key = page.nextKey();
        }

        assertThat(pageCount).isGreaterThan(2);
        assertThat(recordCount).isEqualTo(ENTRY_COUNT);
        assertThat(target.getCount()).isEqualTo(ENTRY_COUNT);
    }

    @Test
    void pageWithoutItsAttachmentIsNotTakenForAnEmptyOne() {
        addRetirements();
        ByteWriter writer = new ByteWriter();
        RetirementPage.list(source, FULL_RANGE, RetirementPage.FIRST_KEY).write(writer);

        assertThat(RetirementPage.read(new ByteReader(writer.toByteArray()), null))
                .isNull();
    }

    @Test
    void forgedRetirementOrOneOutsideTheRangeIsNotCopied() {
        addRetirements();
        byte[] bytes = RetirementPage.list(source, FULL_RANGE, RetirementPage.FIRST_KEY)
                .records()
                .get(0);
        byte[] forged = bytes.clone();
        forged[forged.length - 1] ^= 1;
        RetirementStore target = createStore();

        target.copyRetirement(forged, FULL_RANGE, () -> {});
        target.copyRetirement(bytes, ReplicaRange.EMPTY, () -> {});

        assertThat(target.getCount()).isZero();
    }

    private RetirementStore createStore() {
        NetworkDefinition definition =
                new NetworkDefinition(TestRecords.PARAMETERS, EpochSchedule.DEFAULT, List.of(), List.of());
        return new RetirementStore(network.addHost().getEnvironment(), definition, ENTRY_COUNT);
    }

    private void addRetirements() {
        long publishMillis = network.getScheduler().getWallTimeMillis();
        for (int index = 0; index < ENTRY_COUNT; index++) {
            TestRecords records = new TestRecords("service " + index);
            source.putRetirement(
                    records.signDelegated(records.delegate(publishMillis, TestRecords.DAY_MILLIS), 0, publishMillis),
                    Storage.WriteCallback.NONE);
        }
    }
}

package net.redwater.netdb.testbed.overload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.testbed.driver.ForwardingStorage;
import net.redwater.netdb.testbed.driver.NodeCustomizer;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each database of a floodfill commits one group of writes at a time, and every commit is slow. */
class SlowCommitTest {
    private static final int FLOODFILL_COUNT = 4;
    private static final int PUBLISH_COUNT = 30;

    private long commitMillis;

    @ParameterizedTest(name = "commits of {0} ms")
    @ValueSource(longs = {700, 2000})
    void slowCommitsFailNoPublish(long slowCommitMillis) {
        SimulatedNetwork network = SimulatedNetwork.builder()
                .floodfillCount(FLOODFILL_COUNT)
                .linkRttMillis(2, 4)
                .customizer(new NodeCustomizer() {
                    @Override
                    public Environment customizeEnvironment(int routerIndex, Environment host) {
                        return routerIndex < FLOODFILL_COUNT ? host.withStorage(new SlowStorage(host)) : host;
                    }
                })
                .start();
        network.advanceTime(10_000);
        commitMillis = slowCommitMillis;
        List<OperationResult> results = new ArrayList<>();

        for (int index = 0; index < PUBLISH_COUNT; index++) {
            network.getRouter(FLOODFILL_COUNT)
                    .getPublisher(network.createService())
                    .publish(network.createRecord(), results::add);
            network.advanceTime(500);
        }
        network.advanceTime(10_000);

        assertThat(results).hasSize(PUBLISH_COUNT).hasOnlyElementsOfType(OperationResult.Saved.class);
    }

    private final class SlowStorage extends ForwardingStorage {
        private final Environment host;

        /** The writes that wait for a running commit, by whether it is that of the records' database. */
        private final Map<Boolean, List<Runnable>> waitingWrites = new HashMap<>();

        SlowStorage(Environment host) {
            super(host.storage());
            this.host = host;
        }

        @Override
        public void put(Table table, byte[] key, byte[] value, WriteCallback callback) {
            boolean isRecordDatabase = table == Table.RECORDS || table == Table.REPLICA_STATE;
            Runnable write = () -> host.storage().put(table, key, value, callback);
            if (waitingWrites.containsKey(isRecordDatabase)) {
                waitingWrites.get(isRecordDatabase).add(write);
            } else {
                startCommit(isRecordDatabase, List.of(write));
            }
        }

        private void startCommit(boolean isRecordDatabase, List<Runnable> writes) {
            List<Runnable> nextWrites = new ArrayList<>();
            waitingWrites.put(isRecordDatabase, nextWrites);
            host.scheduler().schedule(commitMillis, () -> {
                writes.forEach(Runnable::run);
                waitingWrites.remove(isRecordDatabase);
                if (!nextWrites.isEmpty()) {
                    startCommit(isRecordDatabase, nextWrites);
                }
            });
        }
    }
}

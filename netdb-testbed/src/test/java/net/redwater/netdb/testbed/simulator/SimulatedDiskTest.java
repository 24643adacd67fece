package net.redwater.netdb.testbed.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import net.redwater.netdb.core.runtime.Storage;
import net.redwater.netdb.testbed.driver.RouterHost;
import org.junit.jupiter.api.Test;

class SimulatedDiskTest {
    private final SimulatedHost host = new SimulatedHost(1, 1, 0, SimulationOptions.SINGLE_THREADED);
    private final RouterHost routerHost = host.createRouterHost(0);
    private final List<Integer> confirmedKeys = new ArrayList<>();

    @Test
    void powerLossKeepsExactlyTheConfirmedWrites() {
        putKey(1);
        awaitFsync();
        putKey(2);
        routerHost.openDisk(0).delete(Storage.Table.RECORDS, new byte[] {1});

        routerHost.discardUnsyncedWrites();
        putKey(3);
        awaitFsync();

        assertThat(loadKeys(0)).containsExactly(1, 3).isEqualTo(confirmedKeys);
    }

    @Test
    void copyHoldsOnlyWhatWasSyncedAtThatTime() {
        putKey(1);
        awaitFsync();
        putKey(2);

        routerHost.copyDisk(0, 1);
        awaitFsync();

        assertThat(loadKeys(0)).containsExactly(1, 2);
        assertThat(loadKeys(1)).containsExactly(1);
        assertThat(loadKeys(2)).isEmpty();
    }

    private void putKey(int key) {
        routerHost
                .openDisk(0)
                .put(Storage.Table.RECORDS, new byte[] {(byte) key}, new byte[0], durable -> confirmedKeys.add(key));
    }

    private void awaitFsync() {
        host.runUntil(host.getTimeMicros() + 1_000_000);
    }

    private List<Integer> loadKeys(int diskIndex) {
        List<Integer> keys = new ArrayList<>();
        routerHost.openDisk(diskIndex).load(Storage.Table.RECORDS, (key, value) -> keys.add((int) key[0]));
        return keys;
    }
}

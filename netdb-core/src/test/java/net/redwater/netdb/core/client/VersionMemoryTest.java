package net.redwater.netdb.core.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import net.redwater.netdb.core.crypto.StandardCryptoSuite;
import net.redwater.netdb.core.record.TestRecords;
import net.redwater.netdb.core.runtime.Storage;
import net.redwater.netdb.core.testing.InMemoryNetwork;
import net.redwater.netdb.core.testing.TestHost;
import org.junit.jupiter.api.Test;

class VersionMemoryTest {
    @Test
    void deletesRowsOfInvalidLength() {
        InMemoryNetwork network = new InMemoryNetwork(1, new StandardCryptoSuite());
        TestHost host = network.addHost();
        Map<byte[], byte[]> rows = host.getStorage().getDurableEntries(Storage.Table.VERSIONS);
        rows.put(new byte[14], new byte[32]);
        rows.put(new byte[16], new byte[5]);

        new VersionMemory(host.getEnvironment(), TestRecords.PARAMETERS);
        network.getScheduler().advanceTime(10);

        assertThat(rows).isEmpty();
    }
}

package net.redwater.netdb.testbed.telemetry;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KernelCountersTest {
    @TempDir
    Path procDirectory;

    @Test
    void sumsOnlyTheCoresThatTheProcessMayUse() throws IOException {
        writeFile("self/status", "Name:\tjava\nCpus_allowed:\td\nCpus_allowed_list:\t0,2-3,8-63\n");
        writeFile("stat", """
                cpu  9000 9000 9000 9000 9000 9000 9000 9000 0 0
                cpu0 1 2 4 8 16 32 64 128 1 0
                cpu1 500 500 500 500 500 500 500 500 0 0
                cpu2 1000 0 0 0 0 0 0 0 0 0
                cpu3 0 0 0 2000 0 0 0 0 0 0
                ctxt 77
                """);
        writeFile("net/snmp", """
                Udp: InDatagrams NoPorts InErrors OutDatagrams RcvbufErrors SndbufErrors
                Udp: 900 50 7 800 6 3
                UdpLite: InDatagrams NoPorts InErrors OutDatagrams RcvbufErrors SndbufErrors
                UdpLite: 1 1 1 1 1 1
                """);
        KernelCounters counters = new KernelCounters(procDirectory);

        assertThat(counters.countCores()).isEqualTo(3);
        assertThat(counters.readTotals())
                .isEqualTo(Map.of(
                        MachineCounter.USER_MICROS, 10_030_000L,
                        MachineCounter.KERNEL_MICROS, 1_000_000L,
                        MachineCounter.IDLE_MICROS, 20_080_000L,
                        MachineCounter.DISK_WAIT_MICROS, 160_000L,
                        MachineCounter.STOLEN_MICROS, 1_280_000L,
                        MachineCounter.UDP_DROPS, 10L));
    }

    @Test
    void hasNoCountersWithoutAProcFileSystem() {
        KernelCounters counters = new KernelCounters(procDirectory);

        assertThat(counters.readTotals()).isEmpty();
        assertThat(counters.countCores()).isEqualTo(Runtime.getRuntime().availableProcessors());
    }

    private void writeFile(String fileName, String content) throws IOException {
        Path file = procDirectory.resolve(fileName);
        Files.createDirectories(file.getParent());
        Files.writeString(file, content);
    }
}

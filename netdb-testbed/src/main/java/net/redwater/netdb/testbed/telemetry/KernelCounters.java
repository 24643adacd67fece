package net.redwater.netdb.testbed.telemetry;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads the machine's counters from Linux's proc file system. On other systems there are none. */
final class KernelCounters {
    /** The unit of {@code stat}, whatever the frequency of the kernel's timer. */
    private static final long TICK_MICROS = 10_000;

    private static final Pattern CORE_RANGE = Pattern.compile("(\\d+)(?:-(\\d+))?");
    private static final Pattern CORE_LINE = Pattern.compile("cpu(\\d+) (.*)");

    /** The columns user, nice, system, idle, iowait, irq, softirq and steal of a core's line in {@code stat}. */
    private static final List<MachineCounter> CORE_COLUMNS = List.of(
            MachineCounter.USER_MICROS,
            MachineCounter.USER_MICROS,
            MachineCounter.KERNEL_MICROS,
            MachineCounter.IDLE_MICROS,
            MachineCounter.DISK_WAIT_MICROS,
            MachineCounter.KERNEL_MICROS,
            MachineCounter.KERNEL_MICROS,
            MachineCounter.STOLEN_MICROS);

    /** InErrors includes the overflows of receive buffers. */
    private static final List<String> UDP_DROP_COLUMNS = List.of("InErrors", "SndbufErrors");

    private final Path procDirectory;
    private final BitSet allowedCores = new BitSet();

    KernelCounters(Path procDirectory) {
        this.procDirectory = procDirectory;
        for (String line : readLines("self/status", "Cpus_allowed_list:")) {
            for (Matcher range = CORE_RANGE.matcher(line); range.find(); ) {
                String lastCore = range.group(range.group(2) == null ? 1 : 2);
                allowedCores.set(Integer.parseInt(range.group(1)), Integer.parseInt(lastCore) + 1);
            }
        }
    }

    /** Returns the totals since the machine started. */
    Map<MachineCounter, Long> readTotals() {
        Map<MachineCounter, Long> totals = new EnumMap<>(MachineCounter.class);
        for (Matcher core : matchCoreLines()) {
            List<String> ticks = splitFields(core.group(2));
            for (int index = 0; index < Math.min(ticks.size(), CORE_COLUMNS.size()); index++) {
                totals.merge(CORE_COLUMNS.get(index), TICK_MICROS * Long.parseLong(ticks.get(index)), Long::sum);
            }
        }
        // A line of column names precedes the line of values.
        List<String> udpLines = readLines("net/snmp", "Udp:");
        if (udpLines.size() == 2) {
            List<String> names = splitFields(udpLines.get(0));
            List<String> values = splitFields(udpLines.get(1));
            for (int index = 0; index < Math.min(names.size(), values.size()); index++) {
                if (UDP_DROP_COLUMNS.contains(names.get(index))) {
                    totals.merge(MachineCounter.UDP_DROPS, Long.parseLong(values.get(index)), Long::sum);
                }
            }
        }
        return totals;
    }

    /** Returns the number of cores whose times {@link #readTotals} sums, or without any the JVM's count. */
    int countCores() {
        int coreCount = matchCoreLines().size();
        return coreCount > 0 ? coreCount : Runtime.getRuntime().availableProcessors();
    }

    private List<Matcher> matchCoreLines() {
        return readLines("stat", "cpu").stream()
                .map(CORE_LINE::matcher)
                .filter(core -> core.matches() && allowedCores.get(Integer.parseInt(core.group(1))))
                .toList();
    }

    private List<String> readLines(String fileName, String prefix) {
        try {
            return Files.readAllLines(procDirectory.resolve(fileName), StandardCharsets.ISO_8859_1).stream()
                    .filter(line -> line.startsWith(prefix))
                    .toList();
        } catch (IOException unreadable) {
            // The report omits the figures of absent counters.
            return List.of();
        }
    }

    private static List<String> splitFields(String line) {
        return List.of(line.strip().split(" +", -1));
    }
}

package net.redwater.netdb.testbed.multihost;

import static net.redwater.netdb.testbed.scenario.TestScenarios.createScenario;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.testbed.plan.Fault;
import net.redwater.netdb.testbed.plan.Plan;
import net.redwater.netdb.testbed.scenario.DiskState;
import net.redwater.netdb.testbed.scenario.Interval;
import net.redwater.netdb.testbed.scenario.Scenario;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InputFilesTest {
    @TempDir
    Path directory;

    @Test
    void hostsFileDealsRoutersToConsecutivePorts() throws IOException {
        HostsFile hosts = HostsFile.read(writeFile("\uFEFF# hosts\r\n127.0.0.1\r\n\r\n [::1]:12000 # second\r\n"), 1);

        assertThat(hosts.getEndpoint(4)).hasToString("127.0.0.1:10002");
        assertThat(hosts.getEndpoint(3)).isEqualTo(new Endpoint(0, 1, 12_001));
        assertThat(IntStream.range(0, 5).filter(hosts::isLocal)).containsExactly(1, 3);
    }

    @ParameterizedTest
    @ValueSource(strings = {"127.0.0.1", "127.0.0.1:0", "127.0.0.1:70000", "127.0.0.1:x", "127.0.0.2/8", "a b"})
    void hostsFileRefusesBadLineWithItsNumber(String line) throws IOException {
        Path file = writeFile("127.0.0.1\n" + line);

        assertThatThrownBy(() -> HostsFile.read(file, 0)).hasMessageContainingAll(":2:", line);
    }

    @Test
    void sybilFileIsValidForItsOwnScenarioOnly() throws IOException {
        Scenario scenario = createScenario("", "at='0s', kind='sybil', count=2, targets=[1], mode='drop'");
        Path file = directory.resolve("sybils.txt");
        SybilFile.create(file, scenario);

        assertThat(SybilFile.read(file, scenario))
                .hasSize(2)
                .isEqualTo(Plan.createWithoutEndpoints(scenario, List.of()).getSybilNonces());
        assertThatThrownBy(() -> SybilFile.read(file, scenario.withSeed(9))).hasMessageContaining("seed");
    }

    @Test
    void externalFaultAppliesToEveryRouterOfItsHostInScenarioTime() throws IOException {
        Plan plan = Plan.createWithoutEndpoints(createScenario("").withSetupMillis(30_000), List.of());
        Path file = writeFile("[[fault]]\nkind='crash'\ndisk='empty'\nhosts=[7]\nfrom=1040.5\nuntil=1050");

        List<List<Fault>> faults = ExternalFaultsFile.read(file, plan, new RunIdentity(0, 1_000_000, 0, 200));

        Interval interval = new Interval(10_500, 20_000);
        assertThat(faults)
                .containsExactly(List.of(
                        new Fault(7, Fault.Kind.CRASH, interval, DiskState.EMPTY, null),
                        new Fault(207, Fault.Kind.CRASH, interval, DiskState.EMPTY, null)));
    }

    @Test
    void externalPartitionSeparatesTheRoutersOfItsHostsAsOneGroup() throws IOException {
        Plan plan = Plan.createWithoutEndpoints(createScenario("").withSetupMillis(30_000), List.of());
        Path file = writeFile("[[fault]]\nkind='partition'\nhosts=[6, 7]\nfrom=1040\nuntil=1050");

        ExternalFaultsFile.read(file, plan, new RunIdentity(0, 1_000_000, 0, 200))
                .forEach(plan::declareExternalEvent);

        assertThat(plan.getPartitions()).singleElement().satisfies(group -> {
            assertThat(group.interval()).isEqualTo(new Interval(10_000, 20_000));
            assertThat(group.memberIndexes().stream()).containsExactly(6, 7, 206, 207);
        });
    }

    private Path writeFile(String text) throws IOException {
        return Files.writeString(directory.resolve("input"), text);
    }
}

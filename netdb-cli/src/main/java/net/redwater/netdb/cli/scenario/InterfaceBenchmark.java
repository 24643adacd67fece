package net.redwater.netdb.cli.scenario;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import net.redwater.netdb.cli.api.ApiClient;
import net.redwater.netdb.cli.api.ResultPrinter;
import net.redwater.netdb.cli.api.ServiceRecordOptions;
import net.redwater.netdb.cli.common.ExitCodes;
import net.redwater.netdb.cli.common.Output;
import net.redwater.netdb.cli.common.UnavailableException;
import net.redwater.netdb.cli.devnet.RouterProcess;
import net.redwater.netdb.core.record.EntryPoint;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.router.CallTimeout;
import net.redwater.netdb.router.Client;
import net.redwater.netdb.router.Failure;
import net.redwater.netdb.router.LookupResult;
import net.redwater.netdb.router.PublishResult;
import net.redwater.netdb.router.Router;
import net.redwater.netdb.router.config.ServiceKeyFile;
import net.redwater.netdb.testbed.benchmark.TimingResult;

/** Times sequential operations through each interface of one router. Every lookup must return the version just saved. */
final class InterfaceBenchmark {
    private static final long NO_VERSION = 0;

    private record Service(String name, Path keyFile, ServiceIdentity identity, ServiceRecord record) {}

    /** Returns the version that was saved or found, or {@link #NO_VERSION} for a missing key. Throws on any failure. */
    private interface VersionCall {
        long execute(Service service) throws IOException;
    }

    private final Router router;
    private final Path dataDirectory;
    private final List<Service> liveServices;
    private final Service missingService;
    private final ObjectMapper mapper = new ObjectMapper();

    InterfaceBenchmark(Router router, Path dataDirectory) throws IOException {
        this.router = router;
        this.dataDirectory = dataDirectory;
        List<EntryPoint> entryPoints = List.of(new EntryPoint(router.getKey(), 1, EntryPoint.RECORD_EXPIRY));
        ServiceRecord minimalRecord = new ServiceRecord(entryPoints, Map.of());
        int paddingBytes =
                SignedRecord.MAX_BYTES - new ServiceRecord(entryPoints, Map.of("padding", "")).getSignedSize();
        ServiceRecord maximalRecord = new ServiceRecord(entryPoints, Map.of("padding", "x".repeat(paddingBytes)));
        liveServices = List.of(createService("minimal", minimalRecord), createService("4KiB", maximalRecord));
        missingService = createService("missing", minimalRecord);
    }

    List<TimingResult> measureJavaApi(int sampleCount) throws IOException {
        try (Client client = router.createClient("benchmark")) {
            return measureOperations(
                    "Java",
                    sampleCount,
                    service -> getVersion(router.publishOnce(service.identity(), service.record())
                            .join()),
                    service -> getVersion(
                            client.lookup(service.identity().address()).join()));
        }
    }

    List<TimingResult> measureHttpApi(int sampleCount) throws IOException {
        ApiClient api = new ApiClient(dataDirectory);
        return measureOperations(
                "HTTP",
                sampleCount,
                service -> getVersion(api.publishRecord(
                        ServiceRecordOptions.createRequest(service.keyFile(), service.record()), CallTimeout.DEFAULT)),
                service -> getVersion(api.lookupRecord(service.identity().address(), null, CallTimeout.DEFAULT)));
    }

    List<TimingResult> measureCommand(int sampleCount) throws IOException {
        return measureOperations(
                "command",
                sampleCount,
                this::runPublishCommand,
                service -> runCommand(
                        List.of("lookup", service.identity().address().toString())));
    }

    private List<TimingResult> measureOperations(
            String interfaceName, int sampleCount, VersionCall publish, VersionCall lookup) throws IOException {
        Map<String, List<Duration>> durations = new LinkedHashMap<>();
        VersionCall timedPublish = addTiming(interfaceName + " publish", publish, durations);
        VersionCall timedLookup = addTiming(interfaceName + " lookup", lookup, durations);
        for (int index = 0; index < sampleCount; index++) {
            for (Service service : liveServices) {
                requireVersion(timedPublish.execute(service), timedLookup.execute(service));
            }
            requireVersion(NO_VERSION, timedLookup.execute(missingService));
        }
        return durations.entrySet().stream()
                .map(entry -> TimingResult.of(entry.getKey(), entry.getValue()))
                .toList();
    }

    private static VersionCall addTiming(String name, VersionCall call, Map<String, List<Duration>> durations) {
        return service -> {
            long startNanos = System.nanoTime();
            long version = call.execute(service);
            Duration duration = Duration.ofNanos(System.nanoTime() - startNanos);
            durations
                    .computeIfAbsent(name + ", " + service.name(), unused -> new ArrayList<>())
                    .add(duration);
            return version;
        };
    }

    private Service createService(String name, ServiceRecord record) throws IOException {
        Path keyFile = dataDirectory.resolve(name + ".key");
        return new Service(name, keyFile, ServiceKeyFile.create(keyFile), record);
    }

    private long runPublishCommand(Service service) throws IOException {
        List<String> arguments = new ArrayList<>(List.of("publish", "--key=" + service.keyFile()));
        service.record()
                .entryPoints()
                .forEach(entry -> arguments.add("--entry-point=" + entry.gateway() + ":" + entry.tunnelId()));
        service.record().options().forEach((name, value) -> arguments.add("--option=" + name + "=" + value));
        return runCommand(arguments);
    }

    private long runCommand(List<String> arguments) throws IOException {
        List<String> command = new ArrayList<>(List.of(RouterProcess.getLauncher()));
        command.addAll(arguments);
        command.addAll(List.of("--data-dir=" + dataDirectory, Output.JSON_OPTION));
        Process process = new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        JsonNode result = mapper.readTree(process.getInputStream().readAllBytes());
        process.onExit().join();
        return getVersion(result);
    }

    private static long getVersion(JsonNode result) {
        if (ResultPrinter.getExitCode(result) == ExitCodes.UNAVAILABLE) {
            throw new UnavailableException("an operation failed: " + result);
        }
        return result.path("version").asLong(NO_VERSION);
    }

    private static long getVersion(PublishResult result) {
        if (result instanceof PublishResult.Saved saved) {
            return saved.version();
        }
        throw new UnavailableException("a publish failed: " + result);
    }

    private static long getVersion(LookupResult result) {
        if (result instanceof Failure) {
            throw new UnavailableException("a lookup failed: " + result);
        }
        return result instanceof LookupResult.Found found ? found.version() : NO_VERSION;
    }

    private static void requireVersion(long expectedVersion, long actualVersion) {
        if (actualVersion != expectedVersion) {
            throw new IllegalStateException(
                    "lookup returned version " + actualVersion + ", expected " + expectedVersion);
        }
    }
}

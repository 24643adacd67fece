package net.redwater.netdb.cli.scenario;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import net.redwater.netdb.cli.api.ApiClient;
import net.redwater.netdb.cli.api.ServiceRecordOptions;
import net.redwater.netdb.cli.common.Output;
import net.redwater.netdb.cli.devnet.RouterProcess;
import net.redwater.netdb.core.record.EntryPoint;
import net.redwater.netdb.core.record.ServiceAddress;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.router.Client;
import net.redwater.netdb.router.LookupResult;
import net.redwater.netdb.router.PublishResult;
import net.redwater.netdb.router.Router;
import net.redwater.netdb.router.ServiceRegistration;
import net.redwater.netdb.router.config.ServiceKeyFile;

/** Registers and withdraws one set of services in batches. The Java API uses a router in this process, and the other interfaces the host's process. */
final class HostingBenchmark {
    private static final int CONCURRENT_LOOKUP_COUNT = 64;

    enum Interface {
        JAVA,
        HTTP,
        COMMAND
    }

    private final Router router;
    private final Path hostDirectory;
    private final List<ServiceRegistration> registrations = new ArrayList<>();
    private final List<ServiceAddress> addresses = new ArrayList<>();
    private final Path registrationFile;
    private final Path addressFile;
    private boolean isRegistered;

    HostingBenchmark(Router router, Path hostDirectory, int serviceCount) throws IOException {
        this.router = router;
        this.hostDirectory = hostDirectory;
        Path directory = Files.createTempDirectory(hostDirectory, "services");
        List<String> lines = new ArrayList<>();
        for (int index = 0; index < serviceCount; index++) {
            Path keyFile = directory.resolve(index + ".key");
            ServiceRegistration registration = new ServiceRegistration(
                    ServiceKeyFile.create(keyFile),
                    new ServiceRecord(
                            List.of(new EntryPoint(router.getKey(), index, EntryPoint.RECORD_EXPIRY)), Map.of()));
            registrations.add(registration);
            addresses.add(registration.service().address());
            lines.add(ServiceRecordOptions.createRequest(keyFile, registration.record())
                    .toString());
        }
        registrationFile = Files.write(directory.resolve("registrations"), lines);
        addressFile = Files.write(
                directory.resolve("addresses"),
                addresses.stream().map(ServiceAddress::toString).toList());
    }

    static boolean isSaved(JsonNode result) {
        return result.path("status").asText().equals("SAVED");
    }

    int getServiceCount() {
        return addresses.size();
    }

    /** Returns how many were saved. */
    long registerServices(Interface api) throws IOException {
        isRegistered = true;
        return api == Interface.JAVA
                ? router.getServices().registerAll(registrations, (index, result) -> {}).join().stream()
                        .filter(PublishResult.Saved.class::isInstance)
                        .count()
                : runBatch(api, "register", registrationFile);
    }

    /** Returns how many withdrawals were saved. */
    long withdrawServices(Interface api) throws IOException {
        isRegistered = false;
        return api == Interface.JAVA
                ? router.getServices().unregisterAll(addresses, (index, result) -> {}).join().stream()
                        .flatMap(Optional::stream)
                        .filter(PublishResult.Saved.class::isInstance)
                        .count()
                : runBatch(api, "withdraw", addressFile);
    }

    /** Looks every service up. A lookup is wrong if it fails, or does not show the last batch. */
    long countWrongLookups() throws InterruptedException {
        AtomicLong wrongCount = new AtomicLong();
        Semaphore permits = new Semaphore(CONCURRENT_LOOKUP_COUNT);
        try (Client client = router.createClient("benchmark")) {
            for (int index = 0; index < addresses.size(); index++) {
                long tunnelId = index;
                permits.acquire();
                var unused = client.lookup(addresses.get(index)).whenComplete((result, error) -> {
                    wrongCount.addAndGet(error == null && isCorrect(result, tunnelId) ? 0 : 1);
                    permits.release();
                });
            }
            permits.acquire(CONCURRENT_LOOKUP_COUNT);
        }
        return wrongCount.get();
    }

    private boolean isCorrect(LookupResult result, long tunnelId) {
        return isRegistered
                ? result instanceof LookupResult.Found found
                        && ((ServiceRecord) found.body())
                                .entryPoints().stream()
                                        .map(EntryPoint::tunnelId)
                                        .toList()
                                        .equals(List.of(tunnelId))
                : result instanceof LookupResult.NotFound;
    }

    private long runBatch(Interface api, String operation, Path file) throws IOException {
        AtomicLong savedCount = new AtomicLong();
        if (api == Interface.HTTP) {
            new ApiClient(hostDirectory)
                    .runBatch(
                            operation,
                            Files.readAllBytes(file),
                            result -> savedCount.addAndGet(isSaved(result) ? 1 : 0));
            return savedCount.get();
        }
        Process process = new ProcessBuilder(
                        RouterProcess.getLauncher(),
                        "service",
                        "batch",
                        operation,
                        "--data-dir=" + hostDirectory,
                        Output.JSON_OPTION,
                        file.toString())
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        ObjectMapper mapper = new ObjectMapper();
        try (BufferedReader reader = process.inputReader(StandardCharsets.UTF_8)) {
            for (String line = reader.readLine(); line != null; line = reader.readLine()) {
                savedCount.addAndGet(isSaved(mapper.readTree(line)) ? 1 : 0);
            }
        }
        process.onExit().join();
        return savedCount.get();
    }
}

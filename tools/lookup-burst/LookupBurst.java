import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import net.redwater.netdb.cli.api.ApiClient;
import net.redwater.netdb.cli.api.ServiceRecordOptions;
import net.redwater.netdb.core.presence.FloodfillMode;
import net.redwater.netdb.core.record.EntryPoint;
import net.redwater.netdb.core.record.LookupTarget;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.router.CallTimeout;
import net.redwater.netdb.router.Client;
import net.redwater.netdb.router.LookupResult;
import net.redwater.netdb.router.Router;
import net.redwater.netdb.router.config.DataDirectory;
import net.redwater.netdb.router.config.NetworkFile;
import net.redwater.netdb.router.config.RouterConfig;
import net.redwater.netdb.router.config.ServiceKeyFile;
import net.redwater.netdb.router.runtime.LoopbackPorts;

/**
 * The steps of {@code tools/lookup-burst/run}: {@code publish DEVNET COUNT}, and {@code java|http DEVNET COUNT started|idle}.
 * Exits with 1 unless every lookup returns the record that was published for its address.
 */
public final class LookupBurst {
    private static final ObjectMapper MAPPER = new ObjectMapper();
    private static final int PUBLISHER_THREAD_COUNT = 32;
    private static final int PIPELINE_DEPTH = 16;
    private static final int BASELINE_LOOKUP_COUNT = 15;

    /** {@code tunnelId} is -1 unless the record was found. */
    private record Outcome(String status, long tunnelId, long latencyMillis) {}

    /** A router under test. It starts all lookups at once, and the outcomes are in the order of the addresses. */
    private interface Reader extends AutoCloseable {
        List<CompletableFuture<Outcome>> startLookups(String clientName, List<String> addresses) throws IOException;
    }

    public static void main(String[] arguments) throws Exception {
        Path devnet = Path.of(arguments[1]);
        int count = Integer.parseInt(arguments[2]);
        Path addressFile = devnet.resolve("addresses.txt");
        if (arguments[0].equals("publish")) {
            Files.write(addressFile, publishServices(devnet, count));
            return;
        }
        List<String> addresses = Files.readAllLines(addressFile).subList(0, count);
        Path directory = Files.createTempDirectory(devnet, "reader-");
        Endpoint endpoint = LoopbackPorts.reserveEndpoint();
        new DataDirectory(directory)
                .initialize(RouterConfig.builder()
                        .udpListen(endpoint)
                        .apiListen(endpoint)
                        .floodfill(FloodfillMode.OFF)
                        .build());
        NetworkFile.write(directory.resolve("network.toml"), NetworkFile.read(devnet.resolve("network.toml")));
        boolean allFound;
        try (Reader reader =
                arguments[0].equals("java") ? new JavaReader(directory) : new HttpReader(directory, endpoint)) {
            allFound = measureBurst(arguments[0] + ", " + arguments[3], reader, addresses, arguments[3].equals("idle"));
        }
        System.exit(allFound ? 0 : 1);
    }

    /** The service at index {@code i} has the tunnel ID {@code i + 1}. */
    private static List<String> publishServices(Path devnet, int count) throws Exception {
        JsonNode routers = MAPPER.readTree(devnet.resolve("devnet.json").toFile()).path("routers");
        Path keyDirectory = Files.createTempDirectory(devnet, "keys-");
        List<Callable<String>> tasks = new ArrayList<>();
        for (int index = 0; index < count; index++) {
            Path keyFile = keyDirectory.resolve(index + ".key");
            JsonNode router = routers.path(index % routers.size());
            EntryPoint entryPoint =
                    new EntryPoint(RecordKey.parse(router.path("key").asText()), index + 1, EntryPoint.RECORD_EXPIRY);
            tasks.add(() -> {
                ServiceKeyFile.create(keyFile);
                JsonNode result = new ApiClient(Path.of(router.path("data_dir").asText()))
                        .publishRecord(
                                ServiceRecordOptions.createRequest(
                                        keyFile, new ServiceRecord(List.of(entryPoint), Map.of())),
                                CallTimeout.DEFAULT);
                if (!result.path("status").asText().equals("SAVED")) {
                    throw new IllegalStateException("publish returned " + result + ", expected SAVED");
                }
                return result.path("address").asText();
            });
        }
        ExecutorService executor = Executors.newFixedThreadPool(PUBLISHER_THREAD_COUNT);
        try {
            List<String> addresses = new ArrayList<>();
            for (Future<String> address : executor.invokeAll(tasks)) {
                addresses.add(address.get());
            }
            return addresses;
        } finally {
            executor.shutdownNow();
        }
    }

    private static boolean measureBurst(String label, Reader reader, List<String> addresses, boolean startIdle)
            throws IOException {
        List<Outcome> baseline = new ArrayList<>();
        if (startIdle) {
            lookupInSequence(reader, "burst", addresses, new ArrayList<>(), () -> false);
            while (baseline.size() < BASELINE_LOOKUP_COUNT) {
                lookupInSequence(reader, "other", addresses, baseline, () -> false);
            }
        }
        List<CompletableFuture<Outcome>> calls = reader.startLookups("burst", addresses);
        CompletableFuture<Void> end = CompletableFuture.allOf(calls.toArray(CompletableFuture[]::new));
        List<Outcome> concurrent = new ArrayList<>();
        lookupInSequence(reader, "other", addresses, concurrent, () -> !end.isDone());
        List<Outcome> burst = calls.stream().map(CompletableFuture::join).toList();

        System.out.println(label + ": burst " + formatOutcomes(burst));
        if (startIdle) {
            // The first lookup has waited for tunnels.
            System.out.println("  other identity before: " + formatOutcomes(baseline.subList(1, baseline.size())));
        }
        System.out.println("  other identity during: " + formatOutcomes(concurrent));
        return hasExpectedRecords(burst) && hasExpectedRecords(concurrent) && hasExpectedRecords(baseline);
    }

    /** Appends the outcome of the next address, and repeats that while {@code continueCondition} holds. */
    private static void lookupInSequence(
            Reader reader,
            String clientName,
            List<String> addresses,
            List<Outcome> outcomes,
            BooleanSupplier continueCondition)
            throws IOException {
        do {
            outcomes.add(reader.startLookups(clientName, List.of(addresses.get(outcomes.size())))
                    .get(0)
                    .join());
        } while (continueCondition.getAsBoolean() && outcomes.size() < addresses.size());
    }

    private static boolean hasExpectedRecords(List<Outcome> outcomes) {
        for (int index = 0; index < outcomes.size(); index++) {
            if (outcomes.get(index).tunnelId() != index + 1) {
                System.out.println("  lookup " + index + " returned " + outcomes.get(index) + ", expected tunnelId "
                        + (index + 1));
                return false;
            }
        }
        return true;
    }

    private static String formatOutcomes(List<Outcome> outcomes) {
        Map<String, Integer> countsByStatus = new TreeMap<>();
        outcomes.forEach(outcome -> countsByStatus.merge(outcome.status(), 1, Integer::sum));
        long[] millis = outcomes.stream().mapToLong(Outcome::latencyMillis).sorted().toArray();
        return "%s, ms: min %d, p10 %d, p50 %d, p90 %d, max %d"
                .formatted(
                        countsByStatus,
                        millis[0],
                        millis[millis.length / 10],
                        millis[millis.length / 2],
                        millis[millis.length * 9 / 10],
                        millis[millis.length - 1]);
    }

    private static long getElapsedMillis(long startNanos) {
        return (System.nanoTime() - startNanos) / 1_000_000;
    }

    /** A router in this process. */
    private static final class JavaReader implements Reader {
        private final Router router;
        private final Map<String, Client> clientsByName = new TreeMap<>();

        JavaReader(Path directory) throws IOException {
            router = Router.start(directory);
        }

        @Override
        public List<CompletableFuture<Outcome>> startLookups(String clientName, List<String> addresses) {
            Client client = clientsByName.computeIfAbsent(clientName, router::createClient);
            List<CompletableFuture<Outcome>> calls = new ArrayList<>();
            for (LookupTarget target : addresses.stream().map(LookupTarget::parse).toList()) {
                long startNanos = System.nanoTime();
                calls.add(client.lookup(target).thenApply(result -> toOutcome(result, getElapsedMillis(startNanos))));
            }
            return calls;
        }

        private static Outcome toOutcome(LookupResult result, long latencyMillis) {
            return result instanceof LookupResult.Found found && found.body() instanceof ServiceRecord record
                    ? new Outcome("FOUND", record.entryPoints().get(0).tunnelId(), latencyMillis)
                    : new Outcome(result.getClass().getSimpleName().toUpperCase(Locale.ROOT), -1, latencyMillis);
        }

        @Override
        public void close() {
            router.close();
        }
    }

    /** A {@code netdb router} process. Requests are pipelined, because it accepts at most 1,024 connections. */
    private static final class HttpReader implements Reader {
        private final ExecutorService executor = Executors.newCachedThreadPool();
        private final Endpoint endpoint;
        private final String token;
        private final Process process;

        HttpReader(Path directory, Endpoint endpoint) throws IOException, InterruptedException {
            this.endpoint = endpoint;
            token = new DataDirectory(directory).readApiToken();
            Path logFile = directory.resolve("router.log");
            process = new ProcessBuilder(
                            System.getProperty("netdb.launcher"),
                            "router",
                            "--stop-on-stdin-eof",
                            "--data-dir",
                            directory.toString())
                    .redirectErrorStream(true)
                    .redirectOutput(logFile.toFile())
                    .start();
            while (!isListening()) {
                if (!process.isAlive()) {
                    throw new IOException("the router has exited: " + Files.readString(logFile));
                }
                Thread.sleep(10);
            }
        }

        private boolean isListening() throws IOException {
            try {
                openSocket().close();
                return true;
            } catch (ConnectException notListening) {
                return false;
            }
        }

        private Socket openSocket() throws IOException {
            return new Socket(endpoint.toSocketAddress().getAddress(), endpoint.port());
        }

        @Override
        public List<CompletableFuture<Outcome>> startLookups(String clientName, List<String> addresses)
                throws IOException {
            List<CompletableFuture<Outcome>> calls = new ArrayList<>();
            for (int startIndex = 0; startIndex < addresses.size(); startIndex += PIPELINE_DEPTH) {
                StringBuilder requests = new StringBuilder();
                List<CompletableFuture<Outcome>> batch = new ArrayList<>();
                for (String address :
                        addresses.subList(startIndex, Math.min(addresses.size(), startIndex + PIPELINE_DEPTH))) {
                    requests.append("GET /v1/records/" + address + "?client=" + clientName
                            + " HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer " + token + "\r\n\r\n");
                    batch.add(new CompletableFuture<>());
                }
                long startNanos = System.nanoTime();
                Socket socket = openSocket();
                socket.getOutputStream().write(requests.toString().getBytes(StandardCharsets.US_ASCII));
                executor.execute(() -> readResponses(socket, batch, startNanos));
                calls.addAll(batch);
            }
            return calls;
        }

        private static void readResponses(Socket socket, List<CompletableFuture<Outcome>> calls, long startNanos) {
            try (socket) {
                BufferedReader input =
                        new BufferedReader(new InputStreamReader(socket.getInputStream(), StandardCharsets.ISO_8859_1));
                for (CompletableFuture<Outcome> call : calls) {
                    String body = readBody(input);
                    long latencyMillis = getElapsedMillis(startNanos);
                    JsonNode result = MAPPER.readTree(body);
                    call.complete(new Outcome(
                            result.path("status").asText(),
                            result.at("/entry_points/0/tunnel_id").asLong(-1),
                            latencyMillis));
                }
            } catch (IOException exception) {
                calls.forEach(call -> call.completeExceptionally(new UncheckedIOException(exception)));
            }
        }

        private static String readBody(BufferedReader input) throws IOException {
            int bodyBytes = 0;
            for (String line = input.readLine(); line != null && !line.isEmpty(); line = input.readLine()) {
                if (line.toLowerCase(Locale.ROOT).startsWith("content-length:")) {
                    bodyBytes = Integer.parseInt(line.substring(line.indexOf(':') + 1).strip());
                }
            }
            char[] body = new char[bodyBytes];
            int offset = 0;
            do {
                int readCount = bodyBytes == 0 ? -1 : input.read(body, offset, bodyBytes - offset);
                if (readCount < 0) {
                    throw new IOException("the connection was closed before the end of a response");
                }
                offset += readCount;
            } while (offset < bodyBytes);
            return new String(body);
        }

        @Override
        public void close() {
            executor.shutdownNow();
            process.destroy();
            process.onExit().join();
        }
    }
}

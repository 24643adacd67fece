package net.redwater.netdb.router;

import static net.redwater.netdb.router.HostingHistory.ALL_READERS;
import static net.redwater.netdb.router.HostingHistory.CLIENT_COUNT;
import static net.redwater.netdb.router.HostingHistory.MASTER_KEY;
import static net.redwater.netdb.router.HostingHistory.NEVER;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import net.redwater.netdb.core.client.DirectoryClient;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.crypto.SigningKeyPair;
import net.redwater.netdb.core.node.Interceptors;
import net.redwater.netdb.core.record.AuthorizedAddress;
import net.redwater.netdb.core.record.BodyCodec;
import net.redwater.netdb.core.record.ClientKey;
import net.redwater.netdb.core.record.EntryPoint;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.record.ServiceAddress;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.routing.EpochSchedule;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.router.HostingHistory.Call;
import net.redwater.netdb.router.HostingHistory.Lookup;
import net.redwater.netdb.router.HostingHistory.Moment;
import net.redwater.netdb.router.HostingHistory.Signature;
import net.redwater.netdb.testbed.driver.ForwardingStorage;
import net.redwater.netdb.testbed.driver.NodeCustomizer;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;

/** A simulated network with floodfills, the hosts of one service and a reader, which all write to one history. */
final class HostingCluster implements NodeCustomizer {
    static final int FLOODFILL_COUNT = 10;
    static final int HOST_COUNT = 3;
    private static final RecordKey GATEWAY = new RecordKey(1, 2, 3, 4);

    final HostingHistory history = new HostingHistory();
    final NetworkParameters parameters;
    final SimulatedNetwork network;
    final List<ServiceIdentity> keys = new ArrayList<>();
    final List<SimulatedServiceHost> hosts = new ArrayList<>();

    /** The indexes of the floodfills whose writes of records fail. */
    final BitSet failingDisks = new BitSet();

    private final CryptoSuite crypto;
    private final SimulatedRouter reader;
    private final long originMillis;
    private int identityCount;

    HostingCluster(
            long seed,
            NetworkParameters parameters,
            EpochSchedule epochSchedule,
            int maxRttMillis,
            int lossPercent,
            long[] clockErrorMillis) {
        this.parameters = parameters;
        network = SimulatedNetwork.builder()
                .seed(seed)
                .floodfillCount(FLOODFILL_COUNT)
                .relayCount(HOST_COUNT + 1)
                .linkRttMillis(10, maxRttMillis)
                .lossPercent(lossPercent)
                .parameters(parameters)
                .epochSchedule(epochSchedule)
                .customizer(this)
                .build();
        crypto = network.getCrypto();
        originMillis = network.getTimeMillis();
        keys.add(network.createService());
        reader = network.getRouter(FLOODFILL_COUNT + HOST_COUNT);
        IntStream.range(0, HOST_COUNT).forEach(index -> hosts.add(new SimulatedServiceHost(this, index)));
        network.getRouters().subList(0, FLOODFILL_COUNT).forEach(SimulatedRouter::start);
        reader.start();
        for (int index = 0; index < HOST_COUNT; index++) {
            getHostRouter(index).setClockOffsetMillis(clockErrorMillis[index]);
            history.maxClockErrorMillis = Math.max(history.maxClockErrorMillis, Math.abs(clockErrorMillis[index]));
            hosts.get(index).startRouter();
        }
        network.runUntilHealthy();
    }

    long getMillis() {
        return network.getTimeMillis() - originMillis;
    }

    /** Returns the time of the event that {@code router} is handling. */
    long getMillis(SimulatedRouter router) {
        return router.getTimeMillis() - originMillis;
    }

    SimulatedRouter getHostRouter(int hostIndex) {
        return network.getRouter(FLOODFILL_COUNT + hostIndex);
    }

    /** Issues the next key, in a later second than the previous one. */
    void delegateKey(Duration validity) {
        if (getMillis() - history.keyIssueMillis.get(keys.size() - 1) < 1000) {
            network.advanceTime(1000);
        }
        Instant now = Instant.ofEpochMilli(network.getTimeMillis());
        history.addLine(getMillis(), "key " + keys.size() + " is issued for " + validity);
        history.keyIssueMillis.add(getMillis());
        keys.add(keys.get(MASTER_KEY).delegate(crypto, now, now.plus(validity)));
    }

    /** Returns -1 if {@code keyPair} is no key of the service. */
    int findKey(SigningKeyPair keyPair) {
        return IntStream.range(0, keys.size())
                .filter(key -> Arrays.equals(keys.get(key).signingKeyPair().publicKey(), keyPair.publicKey()))
                .findAny()
                .orElse(-1);
    }

    ServiceRecord createRecord(Call call) {
        long lifetimeMillis = call.arguments.entryLifetimeMillis();
        EntryPoint entryPoint = call.arguments.entryExpiryMillis() != NEVER
                ? new EntryPoint(GATEWAY, call.id, originMillis + call.arguments.entryExpiryMillis())
                : new EntryPoint(GATEWAY, call.id, EntryPoint.RECORD_EXPIRY, lifetimeMillis);
        ServiceRecord record = new ServiceRecord(List.of(entryPoint), Map.of("call", Integer.toString(call.id)));
        return call.arguments.readers() == ALL_READERS
                ? record
                : record.withAuthorizedClients(IntStream.range(0, CLIENT_COUNT)
                        .filter(client -> (call.arguments.readers() & (1 << client)) != 0)
                        .mapToObj(client -> createClientKey(client).derivePublicKey(crypto))
                        .toList());
    }

    Call findCall(ServiceRecord record) {
        return history.calls.get(Integer.parseInt(record.options().get("call")));
    }

    /** Returns the failure for which {@link ServiceRegistry#unregisterWithoutWithdrawal} throws. Others are bugs. */
    PublishResult convertException(Throwable error) {
        return error.getCause() instanceof IllegalStateException cause
                        && String.valueOf(cause.getMessage()).contains("data directory")
                ? new Failure.Unavailable(cause.getMessage())
                : new Failure.Rejected(HostingHistory.EXCEPTION_PREFIX + error);
    }

    void recordSignature(Moment moment, int key, byte[] bytes) {
        SignedRecord record = SignedRecord.decode(crypto, bytes);
        if (record.isClaim()) {
            history.claims.add(new Signature(-1, moment, key, record, null, List.of(), 0, 0));
            hosts.get(moment.host()).addLine("claims " + record.getHeader().rank() + " with key " + key);
            return;
        }
        ServiceRecord body = record.isWithdrawal()
                ? null
                : (ServiceRecord) Objects.requireNonNull(
                        BodyCodec.decode(crypto, keys.get(key).deriveHostTarget(crypto), record));
        long expiryMillis = record.getHeader().expiresAtMillis() - originMillis;
        Signature signature = new Signature(
                history.signatures.size(),
                moment,
                key,
                record,
                body == null ? null : findCall(body),
                body == null ? List.of() : body.entryPoints(),
                body == null
                        ? 0
                        : Math.min(
                                expiryMillis,
                                body.entryPoints().stream()
                                                .mapToLong(EntryPoint::expiresAtMillis)
                                                .max()
                                                .orElseThrow()
                                        - originMillis),
                expiryMillis);
        history.signatures.add(signature);
        hosts.get(moment.host())
                .addLine("signs " + signature + " of " + (body == null ? "a withdrawal" : signature.call) + " with key "
                        + key + ", rank " + record.getHeader().rank() + ", until " + expiryMillis / 1000.0);
    }

    /** Client {@link HostingHistory#CLIENT_COUNT} has only the address. A new identity remembers no version. */
    void startLookup(int client, boolean usesNewIdentity) {
        long startMillis = getMillis();
        ServiceAddress address = keys.get(MASTER_KEY).address();
        DirectoryClient identity =
                usesNewIdentity ? reader.getNode().createClient("reader " + identityCount++) : reader.getClient();
        identity.lookup(
                client == CLIENT_COUNT ? address : new AuthorizedAddress(address, createClientKey(client)), result -> {
                    history.lookups.add(new Lookup(startMillis, getMillis(reader), 1 << client, result));
                    history.addLine(
                            getMillis(reader),
                            "lookup since " + startMillis / 1000.0 + " by reader " + (1 << client)
                                    + (usesNewIdentity ? " (new)" : "") + ": "
                                    + (result instanceof OperationResult.Found found
                                            ? history.findSignature(found.record())
                                            : result));
                    if (usesNewIdentity) {
                        identity.close();
                    }
                });
    }

    @Override
    public Environment customizeEnvironment(int routerIndex, Environment environment) {
        if (routerIndex >= FLOODFILL_COUNT) {
            return findHost(routerIndex).customizeEnvironment(routerIndex, environment);
        }
        return environment.withStorage(new ForwardingStorage(environment.storage()) {
            @Override
            public void put(Table table, byte[] key, byte[] value, WriteCallback callback) {
                if (table == Table.RECORDS && failingDisks.get(routerIndex)) {
                    environment.scheduler().schedule(1, () -> callback.handleCompletion(false));
                    return;
                }
                super.put(table, key, value, durable -> {
                    if (table == Table.RECORDS) {
                        recordStore(routerIndex, value);
                    }
                    callback.handleCompletion(durable);
                });
            }
        });
    }

    @Override
    public Interceptors createInterceptors(int routerIndex, Environment environment) {
        return findHost(routerIndex).createInterceptors(routerIndex, environment);
    }

    private NodeCustomizer findHost(int routerIndex) {
        int hostIndex = routerIndex - FLOODFILL_COUNT;
        return hostIndex >= 0 && hostIndex < HOST_COUNT ? hosts.get(hostIndex) : NodeCustomizer.NONE;
    }

    /** A row of the table ends with its record. */
    private void recordStore(int routerIndex, byte[] row) {
        long millis = getMillis(network.getRouter(routerIndex));
        for (Signature signature : history.signatures) {
            byte[] bytes = signature.record.getBytes();
            if (row.length >= bytes.length
                    && Arrays.equals(row, row.length - bytes.length, row.length, bytes, 0, bytes.length)) {
                if (signature.storeMillis.isEmpty()) {
                    history.addLine(millis, signature + " is first stored, by floodfill " + routerIndex);
                }
                signature.storeMillis.putIfAbsent(routerIndex, millis);
            }
        }
    }

    private ClientKey createClientKey(int client) {
        return ClientKey.of(crypto.hash(new byte[] {(byte) client}));
    }
}

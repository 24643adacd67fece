package net.redwater.netdb.core.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.hosting.PublicationListener;
import net.redwater.netdb.core.hosting.Publisher;
import net.redwater.netdb.core.record.AuthorizedAddress;
import net.redwater.netdb.core.record.ClientKey;
import net.redwater.netdb.core.record.HostRole;
import net.redwater.netdb.core.record.ReaderPolicy;
import net.redwater.netdb.core.record.RecordType;
import net.redwater.netdb.core.record.RejectionReason;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.record.TestRecords;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.core.wire.RequestType;

/** Several hosts of one service, each with its own router, whose requests the replicas can ignore. A claim reads the record, and counts as a lookup. */
abstract class HostingTestBase {
    static final long LIFETIME_MILLIS = TestRecords.PARAMETERS.serviceLifetimeMillis();
    static final long RETENTION_MILLIS = TestRecords.PARAMETERS.getRetentionMillis(RecordType.SERVICE);
    static final OperationResult RETIRED = new OperationResult.Rejected(RejectionReason.DELEGATION_SUPERSEDED);
    static final OperationResult WIDENED = new OperationResult.Rejected(RejectionReason.READERS_WIDENED);

    /** Stands for the tunnel ID of a record that is not found, or that the client may not read. */
    static final long NO_TUNNEL = -1;

    final DirectoryFixture fixture = new DirectoryFixture(8);
    final ServiceIdentity master = fixture.records.service;
    private final Set<DroppedRequests> droppedRequests = new HashSet<>();
    private int readerCount;

    private record DroppedRequests(Endpoint source, RequestType type) {}

    HostingTestBase() {
        for (DirectoryFixture.Router replica : fixture.floodfills.values()) {
            for (RequestType type : List.of(RequestType.LOOKUP, RequestType.STORE)) {
                replica.handlerOverrides.put(type, request -> {
                    boolean isClaim = type == RequestType.STORE
                            && StoreQuery.decode(request.getPayload()).isClaim();
                    if (!droppedRequests.contains(
                            new DroppedRequests(request.getSource(), isClaim ? RequestType.LOOKUP : type))) {
                        replica.server.handleRequest(request);
                    }
                });
            }
        }
    }

    /** Returns a key that is valid for a year. */
    ServiceIdentity delegateKey() {
        return fixture.records.delegate(fixture.getWallMillis(), 365 * TestRecords.DAY_MILLIS);
    }

    ServiceRecord createRestrictedBody(long tunnelId, int... clientIndexes) {
        return TestRecords.createBody(tunnelId)
                .withAuthorizedClients(IntStream.of(clientIndexes)
                        .mapToObj(index -> createClientKey(index).derivePublicKey(fixture.records.crypto))
                        .toList());
    }

    /** Looks the service up with a new identity, which remembers no version. */
    OperationResult lookupAs(int clientIndex) {
        return fixture.awaitResult(callback -> fixture.clientRouter
                .factory
                .createClient("reader " + readerCount++, fixture.clientRouter)
                .lookup(new AuthorizedAddress(master.address(), createClientKey(clientIndex)), callback));
    }

    long findTunnelId() {
        return findTunnelIdAs(0);
    }

    long findTunnelIdAs(int clientIndex) {
        OperationResult result = lookupAs(clientIndex);
        if (result instanceof OperationResult.Found found) {
            return ((ServiceRecord) found.body()).entryPoints().get(0).tunnelId();
        }
        assertThat(result.getStatus()).isIn(OperationResult.Status.NOT_FOUND, OperationResult.Status.REJECTED);
        return NO_TUNNEL;
    }

    /** Returns the saved version. */
    static long assertSaved(OperationResult result) {
        assertThat(result).isInstanceOf(OperationResult.Saved.class);
        return result.getServedRecord().getHeader().version();
    }

    private ClientKey createClientKey(int clientIndex) {
        return ClientKey.of(fixture.records.crypto.hash(new byte[] {(byte) clientIndex}));
    }

    final class Host implements PublicationListener {
        final DirectoryFixture.Router router = fixture.new Router();
        final List<OperationResult> results = new ArrayList<>();
        final List<Long> standbyVersions = new ArrayList<>();
        final List<Long> warnedExpiries = new ArrayList<>();
        Publisher publisher;
        private final ServiceIdentity key;

        Host(ServiceIdentity key) {
            this.key = key;
            restartRouter();
        }

        void restartRouter() {
            router.restart();
            publisher = router.publisherFactory.createPublisher(key, router);
        }

        void dropRequests(RequestType type) {
            droppedRequests.add(new DroppedRequests(router.contact.endpoint(), type));
        }

        void dropAllRequests() {
            dropRequests(RequestType.LOOKUP);
            dropRequests(RequestType.STORE);
        }

        /** Advances the time until this host has signed a further record. */
        void awaitSignature() {
            long version = publisher.getLastVersion();
            fixture.network.getScheduler().runUntil(() -> publisher.getLastVersion() != version, 10_000);
            assertThat(publisher.getLastVersion()).isNotEqualTo(version);
        }

        void deliverAllRequests() {
            droppedRequests.removeIf(dropped -> dropped.source().equals(router.contact.endpoint()));
        }

        OperationResult publishOnce(ServiceRecord record) {
            return publishOnce(record, ReaderPolicy.KEEP_RESTRICTION);
        }

        OperationResult publishOnce(ServiceRecord record, ReaderPolicy policy) {
            return fixture.awaitResult(callback -> publisher.publishService(record, policy, callback));
        }

        OperationResult withdrawOnce() {
            return fixture.awaitResult(publisher::withdraw);
        }

        void startPublish(ServiceRecord record) {
            publisher.publishService(record, ReaderPolicy.KEEP_RESTRICTION, results::add);
        }

        /** Advances the time by 1 s. */
        void hostService(ServiceRecord record, HostRole role) {
            publisher.hostService(record, role, ReaderPolicy.KEEP_RESTRICTION, this);
            fixture.advanceTime(1000);
        }

        @Override
        public void handleResult(OperationResult result) {
            results.add(result);
        }

        @Override
        public void handleLapseWarning(long expiresAtMillis) {
            warnedExpiries.add(expiresAtMillis);
        }

        @Override
        public void handleOtherHost(long version, long expiresAtMillis, boolean superseded) {
            if (!superseded) {
                standbyVersions.add(version);
            }
        }
    }
}

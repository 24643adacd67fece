package net.redwater.netdb.core.audit;

import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.record.BodyCodec;
import net.redwater.netdb.core.record.EntryPoint;
import net.redwater.netdb.core.record.Rank;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.record.TermRules;
import net.redwater.netdb.core.routing.FloodfillTable;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.runtime.Environment;

/** A service that exists for one audit. Its replica sees the claim, the record and the lookup of any new service. */
record Canary(ServiceIdentity identity, RoutingKey routingKey) {
    private static final int MAX_ENTRY_POINT_COUNT = 4;

    static Canary generate(Environment environment, NetworkDefinition network) {
        CryptoSuite crypto = environment.crypto();
        ServiceIdentity identity =
                ServiceIdentity.derive(crypto, environment.generateRandomBytes(CryptoSuite.KEY_BYTES));
        return new Canary(
                identity,
                network.getRoutingKeyAt(
                        crypto,
                        identity.getLookupTarget().getKey(),
                        environment.clock().getWallTimeMillis()));
    }

    List<AuditQuery> createQueries(Environment environment, NetworkDefinition network, FloodfillTable table) {
        RandomGenerator random = environment.random();
        long nowMillis = environment.clock().getPublishTimeMillis();
        Rank term = new Rank(0, nowMillis, random.nextInt(Integer.MAX_VALUE), 0);
        List<EntryPoint> entryPoints =
                table.drawContacts(random, 1 + random.nextInt(MAX_ENTRY_POINT_COUNT), gateway -> true).stream()
                        .map(gateway -> new EntryPoint(gateway.routerKey(), 1, EntryPoint.RECORD_EXPIRY))
                        .toList();
        SignedRecord claim = SignedRecord.sign(
                environment.crypto(), network.parameters(), identity, term, false, nowMillis, 0, new byte[0]);
        // A host signs its record one round trip after its claim.
        long recordMillis = nowMillis + random.nextLong(300, 1500);
        SignedRecord record = SignedRecord.sign(
                environment.crypto(),
                network.parameters(),
                identity,
                term.withSequence(TermRules.computeClockSequence(recordMillis)),
                false,
                recordMillis,
                0,
                BodyCodec.encode(environment, identity, new ServiceRecord(entryPoints, Map.of())));
        return List.of(
                new AuditQuery.Store(routingKey.toggleClaimBit(), claim),
                new AuditQuery.Store(routingKey, record),
                new AuditQuery.Lookup(routingKey, true));
    }
}

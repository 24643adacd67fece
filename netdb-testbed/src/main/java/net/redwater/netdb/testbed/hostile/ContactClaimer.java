package net.redwater.netdb.testbed.hostile;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import net.redwater.netdb.core.directory.RelayRecord;
import net.redwater.netdb.core.directory.StoreQuery;
import net.redwater.netdb.core.exchange.Channel;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.node.RouterNode;
import net.redwater.netdb.core.record.Identity;
import net.redwater.netdb.core.record.RouterIdentity;
import net.redwater.netdb.core.record.RouterRecord;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.core.wire.RequestType;

/** Stores the router records of mode {@link MisbehaviorMode#CLAIM_CONTACTS}. */
final class ContactClaimer {
    private static final int RECORDS_PER_RELAY = 20;
    private static final long INTERVAL_MILLIS = 1000;

    private final Environment environment;
    private final NetworkDefinition network;
    private final RouterNode node;
    private final Channel directChannel;
    private final Set<Endpoint> claimedEndpoints = new HashSet<>();
    private long nextClaimMillis = Long.MIN_VALUE;

    ContactClaimer(Environment environment, NetworkDefinition network, RouterNode node, Channel directChannel) {
        this.environment = environment;
        this.network = network;
        this.node = node;
        this.directChannel = directChannel;
    }

    /** Claims the contact of one more relay among the stored records, at most once per interval. */
    void claimNextContact() {
        long nowMillis = environment.clock().getMonotonicMillis();
        if (nowMillis < nextClaimMillis) {
            return;
        }
        nextClaimMillis = nowMillis + INTERVAL_MILLIS;
        Optional<Contact> relay = node.getStoredRecords().values().stream()
                .map(record -> RelayRecord.parse(record, environment.transport()))
                .filter(Objects::nonNull)
                .map(RelayRecord::contact)
                .filter(contact -> !claimedEndpoints.contains(contact.endpoint()))
                .findFirst();
        relay.ifPresent(contact -> {
            claimedEndpoints.add(contact.endpoint());
            for (int count = 0; count < RECORDS_PER_RELAY; count++) {
                storeRecord(contact);
            }
        });
    }

    private void storeRecord(Contact claimed) {
        RouterIdentity owner =
                RouterIdentity.derive(environment.crypto(), environment.generateRandomBytes(Identity.SEED_BYTES));
        long nowMillis = node.getClock().getWallTimeMillis();
        byte[] body = new RouterRecord(claimed.encryptionKey(), claimed.endpoint(), false, Map.of()).encode();
        SignedRecord record =
                SignedRecord.sign(environment.crypto(), network.parameters(), owner, nowMillis, nowMillis, body);
        byte[] payload = new StoreQuery(
                        network.getRoutingKeyAt(environment.crypto(), owner.key(), nowMillis),
                        record.getStamp(),
                        0,
                        StoreQuery.Delivery.UPLOAD_ONLY)
                .encode(RequestType.STORE);
        List<Request.Target> targets =
                Request.Target.createAll(node.getReplicas(owner.key()).getMembers(), payload);
        directChannel.send(
                new Request(targets, List.of(), 0, record.getBytes(), true, Request.MAX_TIMEOUT_MILLIS),
                response -> {});
    }
}

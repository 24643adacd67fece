package net.redwater.netdb.core.bridge;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import net.redwater.netdb.core.collection.BoundedMap;
import net.redwater.netdb.core.directory.RelayRecord;
import net.redwater.netdb.core.membership.Membership;
import net.redwater.netdb.core.membership.roster.Member;
import net.redwater.netdb.core.record.RouterRecord;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.DestinationPolicy;
import net.redwater.netdb.core.routing.Floodfill;
import net.redwater.netdb.core.runtime.Storage;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.core.wire.MalformedMessageException;
import org.jspecify.annotations.Nullable;

/**
 * The IPv6 endpoints that routers of an IPv4 network have signed. A router stays identified by its IPv4 contact, which floodfills
 * have verified, so a second address gains it nothing under any rule on address prefixes.
 */
public final class DualStackDirectory {
    private static final int MAX_FIRST_HOP_COUNT = 256;
    private static final int EXPORTED_SEED_COUNT = 8;
    private static final byte[] STORAGE_KEY = "first_hops_ipv6".getBytes(StandardCharsets.US_ASCII);

    private final Storage storage;
    private final DestinationPolicy policy;
    private final Supplier<Membership> membership;
    private final Map<Contact, Endpoint> sampledEndpoints = new HashMap<>();

    /** Stored, because a first hop outlasts the sample from which it was drawn. The least recently used comes first. */
    private final Map<Contact, Endpoint> firstHopEndpoints = new BoundedMap<>(MAX_FIRST_HOP_COUNT);

    DualStackDirectory(Storage storage, DestinationPolicy policy, Supplier<Membership> membership) {
        this.storage = storage;
        this.policy = policy;
        this.membership = membership;
    }

    void load() {
        storage.load(Storage.Table.ROUTER_STATE, (key, value) -> {
            if (Arrays.equals(key, STORAGE_KEY)) {
                firstHopEndpoints.putAll(decodeEndpoints(value));
            }
        });
    }

    /** Replaces the endpoints of the previous sample with those in {@code relays}, whose records must be authentic. */
    public void recordSample(List<RelayRecord> relays) {
        sampledEndpoints.clear();
        for (RelayRecord relay : relays) {
            Endpoint endpoint = Ipv6Field.findEndpoint(
                    RouterRecord.decode(relay.signedRecord().getBody()).extensions(), policy);
            if (endpoint != null) {
                sampledEndpoints.putIfAbsent(relay.contact(), endpoint);
            }
        }
    }

    /** Returns the IPv6 endpoint of a sampled relay, a floodfill or a recent first hop, or null if it has none. */
    @Nullable
    Endpoint findEndpoint(Contact router) {
        Endpoint endpoint = findFloodfillEndpoint(router);
        return endpoint != null ? endpoint : sampledEndpoints.getOrDefault(router, firstHopEndpoints.get(router));
    }

    /** Like {@link #findEndpoint}, and remembers the result. */
    @Nullable
    Endpoint retainFirstHop(Contact firstHop) {
        Endpoint endpoint = findEndpoint(firstHop);
        if (endpoint == null) {
            return null;
        }
        boolean changed = !endpoint.equals(firstHopEndpoints.remove(firstHop));
        firstHopEndpoints.put(firstHop, endpoint);
        if (changed) {
            ByteWriter writer = new ByteWriter();
            firstHopEndpoints.forEach((contact, ipv6Endpoint) -> {
                contact.write(writer);
                ipv6Endpoint.write(writer);
            });
            storage.put(Storage.Table.ROUTER_STATE, STORAGE_KEY, writer.toByteArray(), Storage.WriteCallback.NONE);
        }
        return endpoint;
    }

    /** Returns the dual-stack members of the table. */
    List<Contact> getFloodfills() {
        return membership.get().getTable().getFloodfills().stream()
                .map(Floodfill::contact)
                .filter(contact -> findFloodfillEndpoint(contact) != null)
                .toList();
    }

    /** Returns the oldest dual-stack floodfills that are not silent, with their IPv6 endpoints. */
    public List<Contact> exportSeeds() {
        Map<Endpoint, Contact> seedsByEndpoint = new LinkedHashMap<>();
        membership.get().getTable().getFloodfills().stream()
                .filter(floodfill -> !membership.get().isSilent(floodfill.getPosition()))
                .sorted(Comparator.comparingLong(Floodfill::optInTimeMillis))
                .map(Floodfill::contact)
                .forEach(contact -> {
                    Endpoint endpoint = findFloodfillEndpoint(contact);
                    if (endpoint != null) {
                        seedsByEndpoint.putIfAbsent(
                                endpoint, new Contact(contact.routerKey(), contact.encryptionKey(), endpoint));
                    }
                });
        return seedsByEndpoint.values().stream().limit(EXPORTED_SEED_COUNT).toList();
    }

    List<Endpoint> getBridgeEndpoints() {
        return membership.get().getTable().getFloodfills().stream()
                .map(floodfill -> findFloodfillEndpoint(floodfill.contact()))
                .filter(Objects::nonNull)
                .toList();
    }

    List<Endpoint> getSeedEndpoints() {
        return membership.get().getDocuments().getStore().getIpv6Seeds().stream()
                .map(Contact::endpoint)
                .filter(policy::isPermittedIpv6Peer)
                .toList();
    }

    private @Nullable Endpoint findFloodfillEndpoint(Contact router) {
        Member member = membership.get().getRoster().findMember(router.routerKey());
        return member == null ? null : Ipv6Field.findEndpoint(member.extensions(), policy);
    }

    /** Returns nothing for a corrupt value: the first hops then fail, and are replaced. */
    private static Map<Contact, Endpoint> decodeEndpoints(byte[] value) {
        Map<Contact, Endpoint> endpoints = new BoundedMap<>(MAX_FIRST_HOP_COUNT);
        try {
            for (ByteReader reader = new ByteReader(value); reader.getRemaining() > 0; ) {
                endpoints.put(Contact.read(reader), Endpoint.read(reader));
            }
        } catch (MalformedMessageException exception) {
            endpoints.clear();
        }
        return endpoints;
    }
}

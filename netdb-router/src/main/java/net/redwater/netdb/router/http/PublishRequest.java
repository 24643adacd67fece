package net.redwater.netdb.router.http;

import static net.redwater.netdb.router.http.JsonFields.parseJson;
import static net.redwater.netdb.router.http.JsonFields.requireObject;
import static net.redwater.netdb.router.http.JsonFields.requireText;
import static net.redwater.netdb.router.http.JsonFields.requireType;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeType;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import net.redwater.netdb.core.record.ClientPublicKey;
import net.redwater.netdb.core.record.EntryPoint;
import net.redwater.netdb.core.record.HostRole;
import net.redwater.netdb.core.record.ReaderPolicy;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.router.PublishResult;
import net.redwater.netdb.router.ServiceRegistration;
import net.redwater.netdb.router.config.ServiceKeyFile;
import net.redwater.netdb.router.toml.Durations;

/** The body of every request that publishes a service. {@code role} is empty if it has no {@code standby}. */
record PublishRequest(ServiceIdentity identity, ServiceRecord record, Optional<HostRole> role, ReaderPolicy policy) {

    /** Parses {@code body}, or throws an {@link IllegalArgumentException} that names the field and omits the key. */
    static PublishRequest parse(byte[] body) {
        JsonNode root = requireObject(
                parseJson(body),
                "request body",
                List.of("key", "entry_points", "options", "authorized_clients", "widen_readers", "standby"));
        ServiceIdentity identity = ServiceKeyFile.parse(requireText(root.path("key"), "key"));
        List<EntryPoint> entryPoints = new ArrayList<>();
        for (JsonNode entryPoint : requireType(root.path("entry_points"), "entry_points", JsonNodeType.ARRAY)) {
            entryPoints.add(parseEntryPoint(entryPoint, "entry_points[" + entryPoints.size() + "]"));
        }
        Map<String, String> options = new HashMap<>();
        if (root.hasNonNull("options")) {
            requireType(root.path("options"), "options", JsonNodeType.OBJECT)
                    .forEachEntry((name, value) -> options.put(name, requireText(value, "options." + name)));
        }
        return new PublishRequest(
                identity,
                new ServiceRecord(
                        entryPoints,
                        options,
                        root.has("authorized_clients") ? parseClients(root.path("authorized_clients")) : null),
                root.hasNonNull("standby")
                        ? Optional.of(parseFlag(root, "standby") ? HostRole.STANDBY : HostRole.PRIMARY)
                        : Optional.empty(),
                parseFlag(root, "widen_readers") ? ReaderPolicy.WIDEN : ReaderPolicy.KEEP_RESTRICTION);
    }

    /** Parses the body of a withdrawal, which has only the key. */
    static ServiceIdentity parseKey(byte[] body) {
        return ServiceKeyFile.parse(requireText(
                requireObject(parseJson(body), "request body", List.of("key")).path("key"), "key"));
    }

    ServiceRegistration toRegistration() {
        return new ServiceRegistration(identity, record, role, policy);
    }

    /** A saved result lists the entry points that had not expired at its publish time. */
    ObjectNode encodeResult(PublishResult result) {
        ServiceRecord published = result instanceof PublishResult.Saved saved
                ? record.removeExpiredEntryPoints(saved.publishedAt().toEpochMilli())
                : record;
        return ResultJson.encodePublish(result, identity.address(), published);
    }

    /** The record of a single publish is not renewed, so a saved result lists the time at which each duration ends. */
    ObjectNode encodeSingleResult(PublishResult result) {
        ServiceRecord resolved = result instanceof PublishResult.Saved saved
                ? record.resolveLifetimes(saved.publishedAt().toEpochMilli())
                : record;
        return new PublishRequest(identity, resolved, role, policy).encodeResult(result);
    }

    private static boolean parseFlag(JsonNode root, String name) {
        return root.hasNonNull(name)
                && requireType(root.path(name), name, JsonNodeType.BOOLEAN).booleanValue();
    }

    /** Refuses null too: a caller's missing list must not admit everyone. */
    private static List<ClientPublicKey> parseClients(JsonNode node) {
        List<ClientPublicKey> clients = new ArrayList<>();
        for (JsonNode client : requireType(node, "authorized_clients", JsonNodeType.ARRAY)) {
            try {
                clients.add(new ClientPublicKey(requireText(client, "the key")));
            } catch (IllegalArgumentException exception) {
                throw new IllegalArgumentException(
                        "authorized_clients[" + clients.size() + "]: " + exception.getMessage(), exception);
            }
        }
        return clients;
    }

    private static EntryPoint parseEntryPoint(JsonNode node, String name) {
        requireObject(node, name, List.of("gateway", "tunnel_id", "expires_at", "expires_in"));
        try {
            JsonNode tunnelId = requireType(node.path("tunnel_id"), "tunnel_id", JsonNodeType.NUMBER);
            if (!tunnelId.isIntegralNumber() || !tunnelId.canConvertToLong()) {
                throw new IllegalArgumentException(
                        "tunnel_id is " + tunnelId + ", expected an unsigned 32-bit integer");
            }
            return new EntryPoint(
                    RecordKey.parse(requireText(node.path("gateway"), "gateway")),
                    tunnelId.longValue(),
                    node.hasNonNull("expires_at")
                            ? parseExpiryMillis(node.path("expires_at"))
                            : EntryPoint.RECORD_EXPIRY,
                    node.hasNonNull("expires_in") ? parseLifetimeMillis(node.path("expires_in")) : 0);
        } catch (IllegalArgumentException exception) {
            throw new IllegalArgumentException(name + ": " + exception.getMessage(), exception);
        }
    }

    private static long parseLifetimeMillis(JsonNode node) {
        long lifetimeMillis = Durations.parseMillis(requireText(node, "expires_in"));
        if (lifetimeMillis == 0) {
            throw new IllegalArgumentException("expires_in is " + node + ", expected a positive duration");
        }
        return lifetimeMillis;
    }

    private static long parseExpiryMillis(JsonNode node) {
        try {
            return Instant.parse(node.asText()).toEpochMilli();
        } catch (DateTimeParseException | ArithmeticException exception) {
            throw new IllegalArgumentException(
                    "expires_at is " + node + ", expected a time such as \"2027-01-31T12:00:00Z\"", exception);
        }
    }
}

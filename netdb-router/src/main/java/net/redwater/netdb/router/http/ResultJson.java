package net.redwater.netdb.router.http;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Map;
import net.redwater.netdb.core.record.EntryPoint;
import net.redwater.netdb.core.record.RouterRecord;
import net.redwater.netdb.core.record.ServiceAddress;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.router.Failure;
import net.redwater.netdb.router.LookupResult;
import net.redwater.netdb.router.PublishResult;
import net.redwater.netdb.router.SampleResult;
import net.redwater.netdb.router.SampledRouter;
import net.redwater.netdb.router.toml.Durations;
import org.jspecify.annotations.Nullable;

/** The JSON form of lookup and publish results. Every result has the same five basic fields, whatever its status. */
final class ResultJson {
    /** Always three fractional digits, so that times sort as text. */
    private static final DateTimeFormatter TIME_FORMAT =
            new DateTimeFormatterBuilder().appendInstant(3).toFormatter(Locale.ROOT);

    // RFC 3339 has four-digit years, but a record's owner can sign any 64-bit time.
    private static final Instant MIN_TIME = Instant.parse("0000-01-01T00:00:00Z");
    private static final Instant MAX_TIME = Instant.parse("9999-12-31T23:59:59.999Z");

    private static final String RETRY_AFTER_FIELD = "retry_after_seconds";

    private ResultJson() {}

    static ObjectNode encodeLookup(LookupResult result) {
        if (result instanceof LookupResult.Found found) {
            ObjectNode json = encodeSuccess("FOUND", found.confirmed(), found.version(), found.expiresAt())
                    .put("public_key", HexFormat.of().formatHex(found.getPublicKey()))
                    .put("signing_key", HexFormat.of().formatHex(found.getSigningKey()))
                    .put("signed_record", found.signedRecord().toBase64());
            return found.body() instanceof ServiceRecord service
                    ? addServiceRecord(json, service, found.expiresAt())
                    : addRouterRecord(json, (RouterRecord) found.body());
        }
        if (result instanceof LookupResult.NotFound notFound) {
            return encodeError("NOT_FOUND", "no current record is published under this key")
                    .put("confirmed", notFound.confirmed());
        }
        return encodeFailure((Failure) result);
    }

    /** Encodes the result of publishing {@code record}, which is null for a withdrawal. */
    static ObjectNode encodePublish(PublishResult result, ServiceAddress address, @Nullable ServiceRecord record) {
        ObjectNode json;
        if (result instanceof PublishResult.Saved saved) {
            json = encodeSuccess("SAVED", saved.confirmed(), saved.version(), saved.expiresAt());
            if (record != null) {
                addServiceRecord(json, record, saved.expiresAt());
            }
        } else if (result instanceof PublishResult.Standby standby) {
            json = encodeSuccess("STANDBY", false, standby.version(), standby.expiresAt())
                    .put("message", "another host's record is live; this host publishes if it is about to lapse");
        } else if (result instanceof PublishResult.Superseded superseded) {
            json = encodeSuccess("SUPERSEDED", false, superseded.version(), superseded.expiresAt())
                    .put("message", "another host's record has replaced this host's");
        } else {
            json = encodeFailure((Failure) result);
        }
        return json.put("address", address.toString());
    }

    /** Encodes the result of publishing the router's own record, and the {@code options} that the router has now. */
    static ObjectNode encodeOptionsChange(PublishResult result, Map<String, String> options) {
        ObjectNode json = result instanceof PublishResult.Saved saved
                ? encodeSuccess("SAVED", saved.confirmed(), saved.version(), saved.expiresAt())
                : encodeFailure((Failure) result);
        options.forEach(json.putObject("options")::put);
        return json;
    }

    static CompleteResponse toSampleResponse(SampleResult result) {
        if (!(result instanceof SampleResult.Sampled sampled)) {
            return toResponse(encodeFailure((Failure) result));
        }
        ObjectNode json = JsonNodeFactory.instance.objectNode();
        ArrayNode routers = json.putArray("routers");
        for (SampledRouter router : sampled.routers()) {
            addRouterRecord(
                    routers.addObject()
                            .put("key", router.key().toString())
                            .put("version", router.version())
                            .put("expires_at", formatTime(router.expiresAt())),
                    router.record());
        }
        return CompleteResponse.ofJson(json);
    }

    static ObjectNode encodeError(String status, String message) {
        return createResult(status, false).put("message", message);
    }

    /** Returns {@code result} with the HTTP status that corresponds to its own. */
    static CompleteResponse toResponse(ObjectNode result) {
        return switch (result.path("status").asText()) {
            case "FOUND", "SAVED", "STANDBY", "SUPERSEDED", "UNREGISTERED" -> CompleteResponse.ofJson(result);
            case "NOT_FOUND" -> CompleteResponse.ofJson(HttpResponseStatus.NOT_FOUND, result);
            case "BUSY" ->
                CompleteResponse.ofJson(HttpResponseStatus.TOO_MANY_REQUESTS, result)
                        .withHeaders(Map.of(
                                "Retry-After", result.path(RETRY_AFTER_FIELD).asText()));
            case "UNAVAILABLE" -> CompleteResponse.ofJson(HttpResponseStatus.SERVICE_UNAVAILABLE, result);
            default -> CompleteResponse.ofJson(HttpResponseStatus.BAD_REQUEST, result);
        };
    }

    /** Adds the entry points and options. An entry point that lasts as long as its record gets {@code recordExpiry}. */
    static ObjectNode addServiceRecord(ObjectNode json, ServiceRecord record, @Nullable Instant recordExpiry) {
        ArrayNode entryPoints = json.putArray("entry_points");
        for (EntryPoint entryPoint : record.entryPoints()) {
            Instant expiry = entryPoint.expiresAtMillis() == EntryPoint.RECORD_EXPIRY
                    ? recordExpiry
                    : Instant.ofEpochMilli(entryPoint.expiresAtMillis());
            ObjectNode entry = entryPoints
                    .addObject()
                    .put("gateway", entryPoint.gateway().toString())
                    .put("tunnel_id", entryPoint.tunnelId())
                    .put("expires_at", expiry == null || entryPoint.hasLifetime() ? null : formatTime(expiry));
            if (entryPoint.hasLifetime()) {
                entry.put("expires_in", Durations.formatMillis(entryPoint.lifetimeMillis()));
            }
        }
        record.options().forEach(json.putObject("options")::put);
        if (record.authorizedClients() != null) {
            ArrayNode clients = json.putArray("authorized_clients");
            record.authorizedClients().forEach(client -> clients.add(client.text()));
        }
        return json;
    }

    static String formatTime(Instant time) {
        return TIME_FORMAT.format(time.isAfter(MAX_TIME) ? MAX_TIME : time.isBefore(MIN_TIME) ? MIN_TIME : time);
    }

    private static ObjectNode addRouterRecord(ObjectNode json, RouterRecord record) {
        StatusJson.encodeVersions(json.putObject("router"), record.getVersions())
                .put("udp", record.endpoint() == null ? null : record.endpoint().toString())
                .put("floodfill", record.floodfill())
                .put("encryption_key", HexFormat.of().formatHex(record.encryptionKey()));
        record.options().forEach(json.putObject("options")::put);
        return json;
    }

    private static ObjectNode encodeFailure(Failure failure) {
        if (failure instanceof Failure.Busy busy) {
            return encodeError("BUSY", busy.message())
                    .put(
                            RETRY_AFTER_FIELD,
                            Math.max(1, busy.retryAfter().plusMillis(999).toSeconds()));
        }
        if (failure instanceof Failure.Unavailable unavailable) {
            ObjectNode json = encodeError("UNAVAILABLE", unavailable.message());
            unavailable.lastKnown().ifPresent(found -> json.set("last_known", encodeLookup(found)));
            return json;
        }
        return encodeError("REJECTED", failure.message());
    }

    private static ObjectNode encodeSuccess(String status, boolean confirmed, long version, Instant expiry) {
        return createResult(status, confirmed).put("version", version).put("expires_at", formatTime(expiry));
    }

    private static ObjectNode createResult(String status, boolean confirmed) {
        ObjectNode json =
                JsonNodeFactory.instance.objectNode().put("status", status).put("confirmed", confirmed);
        json.putNull("version").putNull("expires_at").putArray("entry_points");
        return json;
    }
}

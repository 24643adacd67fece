package net.redwater.netdb.cli.api;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import net.redwater.netdb.core.record.EntryPoint;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.router.config.ClientKeyFile;
import net.redwater.netdb.router.toml.Durations;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Mixin with the options that describe a service and its record. */
public final class ServiceRecordOptions {
    private static final Pattern ENTRY_POINT_SYNTAX = Pattern.compile("([^:]*):(-?[0-9]{1,18})(?:@(.+))?");

    @Mixin
    private ServiceKeyOption key;

    @Option(
            names = "--entry-point",
            arity = "1..*",
            paramLabel = "ROUTER_KEY:TUNNEL_ID[@EXPIRY]",
            description =
                    "A gateway router and a tunnel ID from 0 to 4294967295. At most 16. EXPIRY is a duration from each publish such as 10m, or a time such as 2027-01-31T12:00:00Z. Default: the record's.")
    private List<EntryPoint> entryPoints = new ArrayList<>();

    @Option(
            names = "--no-entry-points",
            description = "In place of --entry-point: take this host out of a service that has other active hosts.")
    private boolean hasNoEntryPoints;

    @Option(
            names = "--option",
            paramLabel = "NAME=VALUE",
            description = "An entry of the record's options map. The whole record is at most 4,110 bytes.")
    private List<String> optionTexts = new ArrayList<>();

    @Option(
            names = "--authorized-clients",
            paramLabel = "FILE",
            description =
                    "Only these clients can read the record: one public key from 'netdb keygen --client' per line, at most 127.")
    private @Nullable Path clientsFile;

    @Option(
            names = "--widen-readers",
            description =
                    "Permit this call to add authorized clients, or to admit everyone to a service that has a list.")
    private boolean widenReaders;

    @Option(
            names = "--standby",
            negatable = true,
            description =
                    "Publish only if no other host's record is live, or when it is about to lapse. Default: a registered service's role.")
    private @Nullable Boolean standby;

    public static EntryPoint parseEntryPoint(String text) {
        Matcher matcher = ENTRY_POINT_SYNTAX.matcher(text.strip());
        if (!matcher.matches()) {
            throw new IllegalArgumentException(
                    "expected ROUTER_KEY:TUNNEL_ID with a decimal tunnel ID, got \"" + text + "\"");
        }
        RecordKey gateway = RecordKey.parse(matcher.group(1));
        long tunnelId = Long.parseLong(matcher.group(2));
        return matcher.group(3) == null
                ? new EntryPoint(gateway, tunnelId, EntryPoint.RECORD_EXPIRY)
                : parseExpiry(gateway, tunnelId, matcher.group(3));
    }

    private static EntryPoint parseExpiry(RecordKey gateway, long tunnelId, String text) {
        try {
            if (text.contains(":")) {
                return new EntryPoint(gateway, tunnelId, Instant.parse(text).toEpochMilli());
            }
            long lifetimeMillis = Durations.parseMillis(text);
            // A duration of 0 becomes a time that has passed by every clock.
            return new EntryPoint(
                    gateway,
                    tunnelId,
                    lifetimeMillis == 0 ? Instant.EPOCH.toEpochMilli() : EntryPoint.RECORD_EXPIRY,
                    lifetimeMillis);
        } catch (DateTimeParseException | ArithmeticException exception) {
            throw new IllegalArgumentException(
                    "expiry is \"" + text
                            + "\", expected a duration such as 10m or a time such as 2027-01-31T12:00:00Z",
                    exception);
        }
    }

    /** Returns the body of a publish request. */
    public static ObjectNode createRequest(Path keyFile, ServiceRecord record) throws IOException {
        ObjectNode request = ServiceKeyOption.createRequest(keyFile);
        ArrayNode entries = request.putArray("entry_points");
        for (EntryPoint entryPoint : record.entryPoints()) {
            ObjectNode entry = entries.addObject()
                    .put("gateway", entryPoint.gateway().toString())
                    .put("tunnel_id", entryPoint.tunnelId());
            if (entryPoint.hasLifetime()) {
                entry.put("expires_in", Durations.formatMillis(entryPoint.lifetimeMillis()));
            } else if (entryPoint.expiresAtMillis() != EntryPoint.RECORD_EXPIRY) {
                entry.put(
                        "expires_at",
                        Instant.ofEpochMilli(entryPoint.expiresAtMillis()).toString());
            }
        }
        if (record.authorizedClients() != null) {
            ArrayNode clients = request.putArray("authorized_clients");
            record.authorizedClients().forEach(client -> clients.add(client.text()));
        }
        record.options().forEach(request.putObject("options")::put);
        return request;
    }

    ObjectNode toRequest() throws IOException {
        if (entryPoints.isEmpty() != hasNoEntryPoints) {
            throw new IllegalArgumentException("expected either --entry-point or --no-entry-points");
        }
        ServiceRecord record = new ServiceRecord(
                entryPoints,
                OptionTexts.parseOptions("--option", optionTexts),
                clientsFile == null ? null : ClientKeyFile.readPublicKeys(clientsFile));
        ObjectNode request = createRequest(key.getKeyFile(), record).put("widen_readers", widenReaders);
        return standby == null ? request : request.put("standby", standby);
    }

    boolean isStandby() {
        return Boolean.TRUE.equals(standby);
    }
}

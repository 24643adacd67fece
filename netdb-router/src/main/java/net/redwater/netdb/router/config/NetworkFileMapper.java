package net.redwater.netdb.router.config;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.crypto.StandardCryptoSuite;
import net.redwater.netdb.core.document.DocumentChain;
import net.redwater.netdb.core.document.SignedDocument;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.record.OperatorKey;
import net.redwater.netdb.core.record.ParameterChange;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.EpochSchedule;
import net.redwater.netdb.core.routing.Floodfill;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.core.routing.NetworkRecovery;
import net.redwater.netdb.core.routing.Operators;
import net.redwater.netdb.core.routing.QuorumPolicy;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.router.toml.Durations;
import net.redwater.netdb.router.toml.TomlSection;
import net.redwater.netdb.router.toml.TomlValue;

/** Maps and validates the contents of a network file. */
final class NetworkFileMapper {
    private static final long MIN_DURATION_MILLIS = ParameterChange.MIN_DURATION_MILLIS;
    private static final long MAX_DURATION_MILLIS = ParameterChange.MAX_DURATION_MILLIS;

    private NetworkFileMapper() {}

    static NetworkDefinition mapDefinition(TomlSection root) {
        int version = root.getInt("format_version", 1, Integer.MAX_VALUE, NetworkFile.FORMAT_VERSION);
        if (version != NetworkFile.FORMAT_VERSION) {
            throw root.createError(
                    "format_version",
                    "is " + version + ", but this release supports version " + NetworkFile.FORMAT_VERSION);
        }
        NetworkParameters parameters = mapParameters(root);
        List<Floodfill> founders = mapFounders(root);
        boolean ipv4 = founders.get(0).contact().endpoint().isIpv4();
        List<Contact> seeds = mapContacts(root.getList("seeds"), endpoint -> ipv4 || !endpoint.isIpv4());
        NetworkDefinition network = new NetworkDefinition(
                parameters,
                mapRotation(root, parameters),
                founders,
                seeds.isEmpty() ? founders.stream().map(Floodfill::contact).toList() : seeds,
                root.find("recovery")
                        .map(value -> mapRecovery(value.asSection()))
                        .orElse(null),
                root.find("operators")
                        .map(value -> mapOperators(value.asSection()))
                        .orElse(null),
                List.of());
        List<TomlSection> documents = root.getSections("document");
        return documents.isEmpty() ? network : mapDocuments(root, network, documents);
    }

    static Operators mapOperators(TomlSection section) {
        List<OperatorKey> keys = section.get("keys").asList().stream()
                .map(value -> value.parse(OperatorKey::new))
                .toList();
        int threshold = section.get("threshold").asInt(1, Operators.MAX_KEY_COUNT);
        try {
            return new Operators(keys, threshold);
        } catch (IllegalArgumentException exception) {
            throw section.createError("keys", String.valueOf(exception.getMessage()));
        }
    }

    private static NetworkDefinition mapDocuments(
            TomlSection root, NetworkDefinition network, List<TomlSection> sections) {
        if (network.operators() == null) {
            throw root.createError("document", "expected an [operators] table with the keys that have signed it");
        }
        CryptoSuite crypto = new StandardCryptoSuite();
        DocumentChain chain = DocumentChain.of(crypto, network);
        for (TomlSection section : sections) {
            DocumentChain earlier = chain;
            chain = section.get("base64").parse(text -> earlier.addDocument(crypto, SignedDocument.parseBase64(text)));
        }
        return chain.toDefinition();
    }

    static NetworkRecovery mapRecovery(TomlSection section) {
        Set<RecordKey> survivorKeys = section.getList("survivors").stream()
                .map(value -> value.parse(RecordKey::parse))
                .collect(Collectors.toSet());
        if (survivorKeys.size() < NetworkRecovery.MIN_SURVIVOR_COUNT) {
            throw section.createError(
                    "survivors",
                    "expected at least " + NetworkRecovery.MIN_SURVIVOR_COUNT + " distinct router keys, got "
                            + survivorKeys.size());
        }
        return new NetworkRecovery(section.get("time").asInstant().toEpochMilli(), survivorKeys);
    }

    private static NetworkParameters mapParameters(TomlSection root) {
        NetworkParameters defaults =
                NetworkParameters.createDefault(root.get("network_id").parse(NetworkFileMapper::parseNetworkId));
        return new NetworkParameters(
                defaults.networkId(),
                getDurationMillis(root, "probation", 0, defaults.probationMillis()),
                getDurationMillis(root, "service_lifetime", MIN_DURATION_MILLIS, defaults.serviceLifetimeMillis()),
                getDurationMillis(root, "router_lifetime", MIN_DURATION_MILLIS, defaults.routerLifetimeMillis()),
                getDurationMillis(root, "max_clock_skew", MIN_DURATION_MILLIS, defaults.maxClockSkewMillis()),
                root.getBoolean("address_prefix_rules", defaults.addressPrefixRules()));
    }

    /** A publish goes to every epoch that its record overlaps (R3), so a short period would multiply all stores. */
    private static EpochSchedule mapRotation(TomlSection root, NetworkParameters parameters) {
        long periodMillis =
                getDurationMillis(root, "rotation_period", MIN_DURATION_MILLIS, EpochSchedule.DEFAULT.periodMillis());
        long minPeriodMillis = parameters.getMaxRetentionMillis();
        if (periodMillis < minPeriodMillis) {
            throw root.createError(
                    "rotation_period",
                    "expected at least " + Durations.formatMillis(minPeriodMillis)
                            + " (the longer record lifetime plus twice max_clock_skew), got "
                            + Durations.formatMillis(periodMillis));
        }
        long spreadMillis = root.getDurationMillis("rotation_spread", 0, periodMillis, periodMillis);
        return new EpochSchedule.Periodic(periodMillis, spreadMillis);
    }

    private static List<Floodfill> mapFounders(TomlSection root) {
        List<TomlSection> sections = root.getSections("founder");
        if (sections.size() < QuorumPolicy.MIN_REPLICA_COUNT) {
            throw root.createError(
                    "founder",
                    "expected at least " + QuorumPolicy.MIN_REPLICA_COUNT + " [[founder]] tables, got "
                            + sections.size());
        }
        List<TomlValue> values =
                sections.stream().map(section -> section.get("contact")).toList();
        boolean ipv4 = values.get(0).parse(ContactText::parse).endpoint().isIpv4();
        List<Contact> contacts = mapContacts(values, endpoint -> endpoint.isIpv4() == ipv4);
        return IntStream.range(0, sections.size())
                .mapToObj(index -> new Floodfill(
                        contacts.get(index),
                        sections.get(index).get("opt_in_time").asInstant().toEpochMilli()))
                .toList();
    }

    /** A router may be listed once for each IP version. */
    static List<Contact> mapContacts(List<TomlValue> values, Predicate<Endpoint> hasPermittedIpVersion) {
        List<Contact> contacts = new ArrayList<>();
        Set<Map.Entry<Long, Boolean>> positions = new HashSet<>();
        Set<Endpoint> endpoints = new HashSet<>();
        for (TomlValue value : values) {
            Contact contact = value.parse(ContactText::parse);
            if (!positions.add(
                    Map.entry(contact.getPosition(), contact.endpoint().isIpv4()))) {
                throw value.createError("router key " + contact.routerKey() + " is listed twice");
            }
            if (!endpoints.add(contact.endpoint())) {
                throw value.createError("address " + contact.endpoint() + " is listed twice");
            }
            if (!hasPermittedIpVersion.test(contact.endpoint())) {
                throw value.createError(
                        "address " + contact.endpoint() + " does not have the first founder's IP version");
            }
            contacts.add(contact);
        }
        return contacts;
    }

    private static long getDurationMillis(TomlSection root, String key, long minMillis, long defaultMillis) {
        return root.getDurationMillis(key, minMillis, MAX_DURATION_MILLIS, defaultMillis);
    }

    static long parseNetworkId(String text) {
        if (!text.matches("\\p{XDigit}{16}")) {
            throw new IllegalArgumentException("expected 16 hexadecimal digits, got \"" + text + "\"");
        }
        return HexFormat.fromHexDigitsToLong(text);
    }
}

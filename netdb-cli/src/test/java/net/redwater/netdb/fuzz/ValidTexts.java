package net.redwater.netdb.fuzz;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import net.redwater.netdb.core.crypto.SigningKeyPair;
import net.redwater.netdb.core.crypto.StandardCryptoSuite;
import net.redwater.netdb.core.document.Denylist;
import net.redwater.netdb.core.document.DocumentChain;
import net.redwater.netdb.core.document.SignedDocument;
import net.redwater.netdb.core.record.ClientKey;
import net.redwater.netdb.core.record.ClientPublicKey;
import net.redwater.netdb.core.record.Identity;
import net.redwater.netdb.core.record.OperatorKey;
import net.redwater.netdb.core.record.ParameterChange;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.record.RouterIdentity;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.NetworkRecovery;
import net.redwater.netdb.core.routing.Operators;
import net.redwater.netdb.core.wire.Checksums;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.router.config.ContactText;
import net.redwater.netdb.router.config.DocumentFile;
import net.redwater.netdb.router.config.NetworkFile;
import net.redwater.netdb.router.config.ServiceKeyFile;

/** A valid example of each text format, from which mutation starts. */
final class ValidTexts {
    static final String ROUTER_KEY = "0123456789abcdef".repeat(4);
    static final String SERVICE_KEY = "netdb-service-key:1:" + "00".repeat(Identity.SEED_BYTES) + ":8a9136aa";
    static final String SERVICE_ADDRESS =
            ServiceKeyFile.parse(SERVICE_KEY).address().toString();
    static final String DELEGATED_KEY = formatDelegatedKey();
    static final ClientKey CLIENT_KEY = ClientKey.of(new byte[32]);
    static final String CONTACT = formatContact(1);

    static final String PUBLISH_REQUEST = """
            {"key": "%s", "options": {"port": "80"}, "standby": true, "authorized_clients": ["%s"],
             "entry_points": [{"gateway": "%s", "tunnel_id": 7, "expires_at": "2027-01-31T12:00:00Z"}]}
            """.formatted(SERVICE_KEY, ClientPublicKey.of(new byte[32]), ROUTER_KEY);

    static final String ROUTER_CONFIG = """
            floodfill = "auto"
            bandwidth_kbytes_per_second = 256
            max_record_count = 10000
            udp_listen = "0.0.0.0:7650"
            udp_advertise = "127.0.0.1:7650"
            reachability = "public"
            api_listen = "[::1]:7651"
            """;

    static final String NETWORK =
            """
            format_version = 1
            network_id = "0123456789abcdef"
            probation = "2h"
            service_lifetime = "10m"
            router_lifetime = "1h"
            max_clock_skew = "60s"
            rotation_period = "24h"
            rotation_spread = "1h"
            address_prefix_rules = false
            seeds = ["%s"]
            """.formatted(CONTACT) + formatFounder(1) + formatFounder(2) + formatFounder(3) + formatFounder(4);

    private static final SigningKeyPair OPERATOR =
            new StandardCryptoSuite().deriveSigningKeyPair(new byte[Identity.SEED_BYTES]);
    private static final DocumentChain EMPTY_CHAIN = DocumentChain.of(
            new StandardCryptoSuite(),
            NetworkFile.parse("network", NETWORK)
                    .withOperators(new Operators(List.of(OperatorKey.of(OPERATOR.publicKey())), 1)));
    static final SignedDocument DOCUMENT = new SignedDocument(
                    EMPTY_CHAIN
                            .createDraft()
                            .withChanges(
                                    List.of(new ParameterChange(1_900_000_000_000L, 0, 60_000, 60_000, 600_000, 1000)))
                            .withSeeds(List.of(ContactText.parse(CONTACT)))
                            .withDenylist(new Denylist(List.of(7L), List.of(DocumentFile.parseRange("192.0.2.0/24"))))
                            .withRecovery(new NetworkRecovery(
                                    1000, Set.of(RecordKey.parse(ROUTER_KEY), new RecordKey(1, 2, 3, 4)))),
                    List.of())
            .addSignature(new StandardCryptoSuite(), OPERATOR);
    static final String OPERATED_NETWORK = NetworkFile.formatDefinition(
            EMPTY_CHAIN.addDocument(new StandardCryptoSuite(), DOCUMENT).toDefinition());

    private ValidTexts() {}

    static String readScenario(String name) {
        try {
            return Files.readString(Path.of("..", "scenarios", name + ".toml")).replaceAll("#.*", "");
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private static String formatDelegatedKey() {
        byte[] key = ServiceKeyFile.parse(SERVICE_KEY)
                .delegate(new StandardCryptoSuite(), Instant.ofEpochSecond(1), Instant.ofEpochSecond(2))
                .encode();
        return "netdb-service-key:2:" + HexFormat.of().formatHex(key) + ":"
                + HexFormat.of().toHexDigits(Checksums.computeCrc32c(key));
    }

    private static String formatFounder(int index) {
        return "[[founder]]\ncontact = \"" + formatContact(index) + "\"\nopt_in_time = \"2020-01-01T00:00:00Z\"\n";
    }

    private static String formatContact(int index) {
        byte[] seed = ByteBuffer.allocate(Identity.SEED_BYTES).putInt(index).array();
        return ContactText.format(
                Contact.of(RouterIdentity.derive(new StandardCryptoSuite(), seed), Endpoint.ofLoopback(7650 + index)));
    }
}

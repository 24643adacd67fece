package net.redwater.netdb.cli.router;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import net.redwater.netdb.cli.common.Output;
import net.redwater.netdb.cli.common.UnavailableException;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.crypto.StandardCryptoSuite;
import net.redwater.netdb.core.document.DocumentChain;
import net.redwater.netdb.core.routing.Floodfill;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.router.config.DataDirectory;
import net.redwater.netdb.router.config.NetworkFile;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Mixin with the sources of a router's network file. */
final class NetworkFileOptions {
    private static final Pattern URL_SYNTAX = Pattern.compile("[a-zA-Z]{2,}://.*");

    @Spec(Spec.Target.MIXEE)
    private CommandSpec spec;

    @Option(
            names = "--network",
            paramLabel = "FILE|URL",
            description =
                    "The network file, from one of the network's members, or an HTTPS URL of it. Repeat the option for further URLs.")
    private List<String> sources = new ArrayList<>();

    @Option(
            names = "--fingerprint",
            paramLabel = "HEX",
            description =
                    "The fingerprint from 'netdb export-network' that the file must have. A URL needs it, or any older file of the network.")
    private @Nullable String fingerprint;

    boolean isPresent() {
        return !sources.isEmpty();
    }

    /** Returns the network that the options name, after checking it against the copy in {@code directory}. Writes nothing. */
    @Nullable
    NetworkDefinition resolveNetwork(DataDirectory directory) throws IOException, InterruptedException {
        NetworkDefinition known = Files.exists(directory.getNetworkFile()) ? directory.readNetwork() : null;
        List<URI> urls = new ArrayList<>();
        for (String source : sources) {
            if (URL_SYNTAX.matcher(source.strip()).matches()) {
                urls.add(parseUrl(source.strip()));
            } else if (source.isEmpty()) {
                throw new IllegalArgumentException("--network: the path is empty");
            } else {
                NetworkDefinition network = NetworkFile.read(Path.of(source));
                requireFingerprint(source, network, fingerprint);
                known = mergeNetworks(directory, known, source, network);
            }
        }
        return urls.isEmpty() ? known : downloadNetwork(directory, known, urls);
    }

    /** Takes the first valid download. Without any, a router that knows the network still starts. */
    private NetworkDefinition downloadNetwork(
            DataDirectory directory, @Nullable NetworkDefinition known, List<URI> urls) throws InterruptedException {
        String expected = fingerprint == null && known != null ? NetworkFile.computeFingerprint(known) : fingerprint;
        if (expected == null) {
            throw new IllegalArgumentException(
                    "a URL needs --fingerprint, or an older network file as another --network, so that the server cannot choose the network");
        }
        List<String> failures = new ArrayList<>();
        for (URI url : urls) {
            try {
                NetworkDefinition network =
                        NetworkFile.parse(url.toString(), NetworkDownload.fetchText(url, NetworkDownload.TIMEOUT));
                requireFingerprint(url.toString(), network, expected);
                failures.forEach(this::printWarning);
                return mergeNetworks(directory, known, url.toString(), removeUnsignedValues(network, known));
            } catch (IOException exception) {
                failures.add(url + ": " + exception.getMessage());
            } catch (IllegalArgumentException exception) {
                failures.add(String.valueOf(exception.getMessage()));
            }
        }
        if (known == null) {
            throw new UnavailableException("no URL gave the network file: " + String.join("; ", failures));
        }
        failures.forEach(this::printWarning);
        return known;
    }

    /** The fingerprint covers neither seeds nor a recovery. Where operators can sign them, a server's own do not count. */
    private static NetworkDefinition removeUnsignedValues(
            NetworkDefinition network, @Nullable NetworkDefinition known) {
        if (known == null) {
            return network.operators() == null
                    ? network
                    : network.withSeeds(network.founders().stream()
                                    .map(Floodfill::contact)
                                    .toList())
                            .withRecovery(null);
        }
        return network.withSeeds(network.operators() == null ? network.seeds() : known.seeds())
                .withRecovery(known.recovery());
    }

    /** Other seeds, later documents and a first set of operator keys contradict nothing. */
    private static NetworkDefinition mergeNetworks(
            DataDirectory directory, @Nullable NetworkDefinition known, String source, NetworkDefinition network) {
        if (known == null) {
            return network;
        }
        // A file from before the adoption of keys may still be named in a service's command line.
        NetworkDefinition offered = network.operators() == null
                ? network.withOperators(known.operators()).withDocuments(known.documents())
                : network;
        NetworkDefinition updated = known.withSeeds(offered.seeds())
                .withOperators(known.operators() == null ? offered.operators() : known.operators())
                .withDocuments(offered.documents());
        if (!updated.equals(offered)) {
            throw new IllegalArgumentException("--network " + source + " differs from " + directory.getNetworkFile()
                    + "; replace that file, or use another data directory");
        }
        CryptoSuite crypto = new StandardCryptoSuite();
        return known.documents().isEmpty()
                        || DocumentChain.of(crypto, offered).supersedes(DocumentChain.of(crypto, known))
                ? offered
                : offered.withDocuments(known.documents());
    }

    private static void requireFingerprint(String source, NetworkDefinition network, @Nullable String expected) {
        String actual = NetworkFile.computeFingerprint(network);
        if (expected != null && !actual.equalsIgnoreCase(expected.strip())) {
            throw new IllegalArgumentException(source + " has the fingerprint " + actual + ", expected "
                    + expected.strip() + ": it is of another network, or has other operator keys");
        }
    }

    private static URI parseUrl(String text) {
        URI url = URI.create(text);
        if (!"https".equalsIgnoreCase(url.getScheme()) || url.getHost() == null) {
            throw new IllegalArgumentException(
                    "--network is " + text + ", expected a file or an https:// URL with a host");
        }
        return url;
    }

    private void printWarning(String message) {
        spec.commandLine().getErr().println("Warning: " + Output.escapeControlCharacters(message));
    }
}

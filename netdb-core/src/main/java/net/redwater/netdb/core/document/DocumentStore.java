package net.redwater.netdb.core.document;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import net.redwater.netdb.core.record.ParameterChange;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.core.routing.NetworkRecovery;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.Storage;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.MalformedMessageException;
import org.jspecify.annotations.Nullable;

/** One router's chain of documents, on disk and as the network's current definition. */
public final class DocumentStore {
    private static final byte[] ROW_KEY = "network documents".getBytes(StandardCharsets.US_ASCII);

    private final Environment environment;
    private final NetworkDefinition file;
    private final ChangeGuard guard;
    private final List<Runnable> listeners = new ArrayList<>();

    /** Null if the network file has no operator keys. */
    private @Nullable DocumentChain chain;

    private List<ParameterChange> changes = List.of();
    private NetworkDefinition network;
    private List<Contact> ipv6Seeds;

    /** Takes the later one of the stored chain and that of {@code file}. */
    public DocumentStore(Environment environment, NetworkDefinition file) {
        this.environment = environment;
        this.file = file;
        guard = new ChangeGuard(new ChangeSchedule(file.parameters(), List.of()));
        network = file.withSeeds(file.getDirectSeeds());
        ipv6Seeds = file.seeds().stream().filter(file::isBridgeSeed).toList();
        if (file.operators() == null) {
            return;
        }
        network = network.withChanges(() -> changes, environment.clock()::getWallTimeMillis);
        DocumentChain fileChain = DocumentChain.of(environment.crypto(), file);
        environment.storage().load(Storage.Table.ROUTER_STATE, (key, row) -> {
            if (Arrays.equals(key, ROW_KEY)) {
                loadRow(fileChain, row);
            }
        });
        if (chain == null || fileChain.supersedes(chain)) {
            setChain(fileChain);
            if (fileChain.getVersion() > 0) {
                saveRow(Storage.WriteCallback.NONE);
            }
        }
        applyRecovery();
    }

    /** Returns the definition with the latest seeds and the applied recovery. Its parameters and epochs follow later documents too. */
    public NetworkDefinition getNetwork() {
        return network;
    }

    /** Returns the network file with the latest documents. */
    public NetworkDefinition getFile() {
        return chain == null ? file : chain.toDefinition();
    }

    /** Returns null if the network file has no operator keys. */
    public @Nullable DocumentChain findChain() {
        return chain;
    }

    public @Nullable NetworkDocument findDocument() {
        return chain == null ? null : chain.findLatest();
    }

    /** Runs {@code listener} after each change of the document. */
    public void addListener(Runnable listener) {
        listeners.add(listener);
    }

    /** Returns whether the document has a later recovery than {@link #getNetwork}. */
    public boolean isRecoveryPending() {
        NetworkDocument document = findDocument();
        NetworkRecovery applied = network.recovery();
        return document != null
                && document.recovery() != null
                && (applied == null || document.recovery().timeMillis() > applied.timeMillis());
    }

    /** A running floodfill must not call this, because a recovery applies to the catch-up of a restart (R7). */
    public void applyRecovery() {
        if (isRecoveryPending()) {
            network =
                    network.withRecovery(Objects.requireNonNull(findDocument()).recovery());
        }
    }

    ChangeGuard getGuard() {
        return guard;
    }

    /** The router acts on {@code newChain} at once. If it stops before the write, its polls show it the chain again (R19). */
    void replaceChain(DocumentChain newChain, Storage.WriteCallback callback) {
        setChain(newChain);
        saveRow(callback);
        List.copyOf(listeners).forEach(Runnable::run);
    }

    void saveRow(Storage.WriteCallback callback) {
        ByteWriter writer = new ByteWriter();
        writer.writeList(
                Objects.requireNonNull(chain).getDocuments(), document -> writer.writeSizedBytes(document.encode()));
        guard.writeState(writer);
        environment.storage().put(Storage.Table.ROUTER_STATE, ROW_KEY, writer.toByteArray(), callback);
    }

    private void setChain(DocumentChain newChain) {
        chain = newChain;
        changes = newChain.getChanges();
        guard.replaceSchedule(
                new ChangeSchedule(file.parameters(), changes),
                environment.clock().getWallTimeMillis());
        NetworkDocument document = newChain.findLatest();
        if (document != null) {
            setSeeds(Stream.concat(document.seeds().stream(), file.seeds().stream())
                    .filter(seed -> !document.denylist().matches(seed))
                    .toList());
        }
    }

    /** A dual-stack floodfill may be a seed with each of its endpoints. */
    private void setSeeds(List<Contact> seeds) {
        Map<Long, Contact> seedsByPosition = new LinkedHashMap<>();
        seeds.stream()
                .filter(seed -> !file.isBridgeSeed(seed))
                .forEach(seed -> seedsByPosition.putIfAbsent(seed.getPosition(), seed));
        network = network.withSeeds(
                seedsByPosition.isEmpty() ? file.getDirectSeeds() : List.copyOf(seedsByPosition.values()));
        ipv6Seeds = seeds.stream().filter(file::isBridgeSeed).distinct().toList();
    }

    /** Returns the seeds through which a router without IPv4 joins an IPv4 network. {@link #getNetwork} has the others. */
    public List<Contact> getIpv6Seeds() {
        return ipv6Seeds;
    }

    /** A row that is damaged, or that other keys than the network file's have signed, is ignored. Polls bring the chain again. */
    private void loadRow(DocumentChain fileChain, byte[] row) {
        try {
            ByteReader reader = new ByteReader(row);
            DocumentChain stored = fileChain;
            List<SignedDocument> documents = reader.readList(() -> SignedDocument.decode(reader.readSizedBytes()));
            for (SignedDocument document : documents) {
                stored = stored.addDocument(environment.crypto(), document);
            }
            if (!documents.isEmpty()) {
                setChain(stored);
                guard.readState(reader);
            }
        } catch (MalformedMessageException | IllegalArgumentException exception) {
            environment
                    .metrics()
                    .getCounter(
                            "document_ignored_rows",
                            "Stored network documents that were damaged or of other operator keys.")
                    .increment();
        }
    }
}

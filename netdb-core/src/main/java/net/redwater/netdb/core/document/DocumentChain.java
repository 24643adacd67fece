package net.redwater.netdb.core.document;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.record.ParameterChange;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.DestinationPolicy;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.core.routing.Operators;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.Extensions;
import org.jspecify.annotations.Nullable;

/**
 * The verified path from the network file's keys to a document: every document that changed the keys, and the latest one. Immutable.
 * A document names the keys that must sign it, so the latest one determines the whole chain.
 */
public final class DocumentChain {
    public static final int MAX_KEY_CHANGE_COUNT = 100;

    private static final byte[] ROOT_LABEL = "netdb operator keys".getBytes(StandardCharsets.US_ASCII);

    /** The keys that the network file, whose version is 0, or a document has appointed. */
    private record Authority(long id, int version, Operators operators) {}

    private final NetworkDefinition network;
    private final List<Authority> authorities;
    private final List<SignedDocument> documents;
    private final long digestPrefix;

    private DocumentChain(
            NetworkDefinition network, List<Authority> authorities, List<SignedDocument> documents, long digestPrefix) {
        this.network = network;
        this.authorities = authorities;
        this.documents = documents;
        this.digestPrefix = digestPrefix;
    }

    /**
     * Returns the chain of the documents that a network file includes.
     *
     * @throws IllegalArgumentException if it has no operator keys, or a document is invalid
     */
    public static DocumentChain of(CryptoSuite crypto, NetworkDefinition network) {
        Operators operators = network.operators();
        if (operators == null) {
            throw new IllegalArgumentException(
                    "the network file has no operator keys; add them with: netdb export-network --operator KEY...");
        }
        byte[] root = operators
                .write(new ByteWriter().writeLong(network.parameters().networkId()))
                .toByteArray();
        Authority authority = new Authority(new ByteReader(crypto.hash(ROOT_LABEL, root)).readLong(), 0, operators);
        DocumentChain chain = new DocumentChain(network, List.of(authority), List.of(), 0);
        for (String text : network.documents()) {
            chain = chain.addDocument(crypto, SignedDocument.parseBase64(text));
        }
        return chain;
    }

    /**
     * Returns the chain that ends in {@code document}, whose signers may be of any key change of this one. It need not supersede this one.
     *
     * @throws IllegalArgumentException with the reason, if {@code document} is invalid or lacks signatures
     */
    public DocumentChain addDocument(CryptoSuite crypto, SignedDocument document) {
        NetworkDocument content = document.content();
        int index = checkContent(content);
        Authority signers = authorities.get(index);
        byte[] digest = content.computeDigest(crypto);
        requireSignatures(crypto, document, digest, signers.operators());
        long newDigestPrefix = new ByteReader(digest).readLong();
        List<Authority> newAuthorities = new ArrayList<>(authorities.subList(0, index + 1));
        if (!content.operators().equals(signers.operators())) {
            newAuthorities.add(new Authority(newDigestPrefix, content.version(), content.operators()));
        }
        // Further signatures would only take space.
        SignedDocument minimal = new SignedDocument(
                content, document.signatures().subList(0, signers.operators().threshold()));
        return new DocumentChain(
                network,
                List.copyOf(newAuthorities),
                Stream.concat(documents.stream().limit(index), Stream.of(minimal))
                        .toList(),
                newDigestPrefix);
    }

    /** Returns the keys that must sign {@code content}, or throws {@link IllegalArgumentException} if no signatures could make it valid. */
    public Operators getSigners(NetworkDocument content) {
        return authorities.get(checkContent(content)).operators();
    }

    /** Returns the next version with the content of the latest document. */
    public NetworkDocument createDraft() {
        NetworkDocument latest = findLatest();
        Authority authority = authorities.get(getKeyChangeCount());
        return new NetworkDocument(
                network.parameters().networkId(),
                getVersion() + 1,
                authority.id(),
                authority.operators(),
                getChanges(),
                latest == null ? 0 : latest.protocolVersion(),
                latest == null ? List.of() : latest.seeds(),
                latest == null ? Denylist.EMPTY : latest.denylist(),
                latest == null ? null : latest.recovery(),
                latest == null ? Extensions.NONE : latest.extensions());
    }

    /**
     * Returns whether a router replaces {@code other} by this chain. A change of the keys outranks whatever the replaced keys sign,
     * and the digest decides between documents of one version.
     */
    public boolean supersedes(DocumentChain other) {
        return !conflictsWith(other) && getRank().compareTo(other.getRank()) > 0;
    }

    /** Returns whether the same keys have signed two different changes of themselves. An order would let retired keys win at any later time. */
    public boolean conflictsWith(DocumentChain other) {
        int index = Math.min(getKeyChangeCount(), other.getKeyChangeCount());
        return !authorities.get(index).equals(other.authorities.get(index));
    }

    public DocumentRank getRank() {
        return new DocumentRank(getKeyChangeCount(), getVersion(), digestPrefix);
    }

    public int getKeyChangeCount() {
        return authorities.size() - 1;
    }

    /** Returns the version of the latest document, or 0 if there is none. */
    public int getVersion() {
        NetworkDocument latest = findLatest();
        return latest == null ? 0 : latest.version();
    }

    public @Nullable NetworkDocument findLatest() {
        return documents.isEmpty() ? null : documents.get(documents.size() - 1).content();
    }

    public List<ParameterChange> getChanges() {
        NetworkDocument latest = findLatest();
        return latest == null ? List.of() : latest.changes();
    }

    /** Returns the documents in order. That at index i is signed by the keys of the i-th change. */
    public List<SignedDocument> getDocuments() {
        return documents;
    }

    /** Returns the network file with this chain's documents. */
    public NetworkDefinition toDefinition() {
        return network.withDocuments(
                documents.stream().map(SignedDocument::toBase64).toList());
    }

    /** Returns the index of the authority that must sign {@code content}. */
    private int checkContent(NetworkDocument content) {
        NetworkParameters parameters = network.parameters();
        require(
                content.networkId() == parameters.networkId(),
                () -> "the document is for network " + HexFormat.of().toHexDigits(content.networkId()) + ", expected "
                        + HexFormat.of().toHexDigits(parameters.networkId()));
        int index = authorities.stream().map(Authority::id).toList().indexOf(content.authority());
        require(
                index >= 0,
                () ->
                        "the document follows a change of the operator keys that is unknown here; submit that one first, or use a current network file");
        Authority signers = authorities.get(index);
        require(
                content.version() > signers.version(),
                () -> "version is " + content.version() + ", expected more than " + signers.version());
        require(
                index < MAX_KEY_CHANGE_COUNT || content.operators().equals(signers.operators()),
                () -> "the operator keys have changed " + index + " times, which is the limit");
        int byteCount =
                SignedDocument.computeByteCount(content, signers.operators().threshold());
        require(
                byteCount <= SignedDocument.MAX_BYTES,
                () -> "the signed document takes " + byteCount + " bytes, expected at most " + SignedDocument.MAX_BYTES
                        + "; list fewer seeds, survivors or denied routers");
        for (ParameterChange change : content.changes()) {
            long minPeriodMillis = Math.max(change.serviceLifetimeMillis(), change.routerLifetimeMillis())
                    + 2 * parameters.maxClockSkewMillis();
            require(
                    change.rotationPeriodMillis() >= minPeriodMillis,
                    () -> "rotation_period is " + change.rotationPeriodMillis() / 1000 + " s, expected at least "
                            + minPeriodMillis / 1000 + " s (the longer record lifetime plus twice max_clock_skew)");
        }
        DestinationPolicy policy = DestinationPolicy.of(network);
        for (Contact seed : content.seeds()) {
            require(
                    policy.isPermitted(seed.endpoint()) || policy.isPermittedIpv6Peer(seed.endpoint()),
                    () -> "seed " + seed.endpoint() + " does not have the founders' IP version and scope");
        }
        return index;
    }

    /** Stops at the first invalid signature, so a forgery costs one verification. */
    private static void requireSignatures(
            CryptoSuite crypto, SignedDocument document, byte[] digest, Operators signers) {
        for (SignedDocument.Signature signature : document.signatures()) {
            require(
                    signers.keys().contains(signature.key()),
                    () -> "the document is signed by " + signature.key() + ", which is not one of the operator keys");
            require(
                    signature.isValid(crypto, digest),
                    () -> "the signature of " + signature.key()
                            + " is invalid: the document has changed since it was signed");
        }
        require(
                document.signatures().size() >= signers.threshold(),
                () -> "the document has " + document.signatures().size() + " of the " + signers.threshold()
                        + " signatures that it needs");
    }

    private static void require(boolean condition, Supplier<String> problem) {
        if (!condition) {
            throw new IllegalArgumentException(problem.get());
        }
    }
}

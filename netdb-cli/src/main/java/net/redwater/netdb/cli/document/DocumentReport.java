package net.redwater.netdb.cli.document;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.crypto.StandardCryptoSuite;
import net.redwater.netdb.core.document.ChangeGuard;
import net.redwater.netdb.core.document.ChangeSchedule;
import net.redwater.netdb.core.document.DocumentChain;
import net.redwater.netdb.core.document.NetworkDocument;
import net.redwater.netdb.core.document.SignedDocument;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.record.OperatorKey;
import net.redwater.netdb.core.routing.NetworkRecovery;
import net.redwater.netdb.core.routing.Operators;
import net.redwater.netdb.router.config.ContactText;
import net.redwater.netdb.router.toml.Durations;
import org.jspecify.annotations.Nullable;

/** What an operator must know before signing a document: its content or its changes, and the state of its signatures. */
final class DocumentReport {
    private final SignedDocument document;
    private final byte[] digest;
    private final CryptoSuite crypto = new StandardCryptoSuite();
    private final List<String> lines = new ArrayList<>();

    /** Null if the network is unknown. */
    private @Nullable Operators signers;

    private @Nullable Instant submissionDeadline;

    private DocumentReport(SignedDocument document) {
        this.document = document;
        digest = document.content().computeDigest(crypto);
    }

    /** Lists the changes if {@code source} names a network, and else the content. */
    static DocumentReport describe(NetworkSource source, SignedDocument document) throws IOException {
        return source.isPresent() ? compare(source.readState(), document) : describe(document);
    }

    static DocumentReport describe(SignedDocument document) {
        DocumentReport report = new DocumentReport(document);
        report.lines.addAll(listEntries(document.content()));
        return report;
    }

    /** Throws {@link IllegalArgumentException} if no signatures could make {@code document} valid in that network. */
    static DocumentReport compare(NetworkSource.State state, SignedDocument document) {
        DocumentChain chain = state.createChain();
        NetworkDocument content = document.content();
        DocumentReport report = new DocumentReport(document);
        report.signers = chain.getSigners(content);
        List<String> previousEntries = listEntries(chain.createDraft());
        List<String> entries = listEntries(content);
        previousEntries.stream()
                .filter(entry -> !entries.contains(entry))
                .forEach(entry -> report.lines.add("- " + entry));
        entries.stream()
                .filter(entry -> !previousEntries.contains(entry))
                .forEach(entry -> report.lines.add("+ " + entry));
        report.lines.add(
                0,
                (report.lines.isEmpty() ? "No change" : "Changes") + " from version " + chain.getVersion()
                        + (report.lines.isEmpty() ? "" : ":"));
        NetworkParameters parameters = state.network().parameters();
        long conflictMillis = new ChangeSchedule(parameters, chain.getChanges())
                .findConflictTimeMillis(new ChangeSchedule(parameters, content.changes()));
        if (conflictMillis != Long.MAX_VALUE) {
            report.submissionDeadline = Instant.ofEpochSecond(
                    (conflictMillis - ChangeGuard.getSubmissionMarginMillis(state.floodfillCount())) / 1000);
        }
        return report;
    }

    /** Returns false only if {@code key} is known not to count. */
    boolean isSigner(OperatorKey key) {
        return signers == null || signers.keys().contains(key);
    }

    String formatText() {
        NetworkDocument content = document.content();
        StringBuilder text = new StringBuilder("Document:   version " + content.version() + " of network "
                + HexFormat.of().toHexDigits(content.networkId()) + "\nDigest:     "
                + HexFormat.of().formatHex(digest) + "\n");
        lines.forEach(line -> text.append("  ").append(line).append('\n'));
        if (submissionDeadline != null) {
            text.append("Submit by:  ").append(submissionDeadline).append('\n');
        }
        text.append("Signatures: ").append(countValidSignatures());
        text.append(signers == null ? "" : " of the " + signers.threshold() + " that it needs");
        document.signatures()
                .forEach(signature -> text.append("\n  " + signature.key() + " " + judgeSignature(signature)));
        return text.toString();
    }

    ObjectNode toJson() {
        ObjectNode json = JsonNodeFactory.instance
                .objectNode()
                .put("network_id", HexFormat.of().toHexDigits(document.content().networkId()))
                .put("version", document.content().version())
                .put("digest", HexFormat.of().formatHex(digest))
                .put("submit_by", submissionDeadline == null ? null : submissionDeadline.toString())
                .put("valid_signature_count", countValidSignatures())
                .put("threshold", signers == null ? null : Integer.valueOf(signers.threshold()))
                .put("document", document.toBase64());
        listEntries(document.content()).forEach(json.putArray("entries")::add);
        return json;
    }

    private long countValidSignatures() {
        return document.signatures().stream()
                .filter(signature -> isSigner(signature.key()) && signature.isValid(crypto, digest))
                .count();
    }

    private String judgeSignature(SignedDocument.Signature signature) {
        if (!isSigner(signature.key())) {
            return "is not an operator key; delete its [[signature]]";
        }
        return signature.isValid(crypto, digest) ? "valid" : "invalid: the document has changed since; sign it again";
    }

    private static List<String> listEntries(NetworkDocument content) {
        List<String> entries = new ArrayList<>();
        entries.add("threshold " + content.operators().threshold());
        content.operators().keys().forEach(key -> entries.add("operator " + key));
        content.changes()
                .forEach(change -> entries.add("from " + Instant.ofEpochMilli(change.effectiveAtMillis())
                        + ": probation " + Durations.formatMillis(change.probationMillis())
                        + ", service_lifetime " + Durations.formatMillis(change.serviceLifetimeMillis())
                        + ", router_lifetime " + Durations.formatMillis(change.routerLifetimeMillis())
                        + ", rotation_period " + Durations.formatMillis(change.rotationPeriodMillis())
                        + ", rotation_spread " + Durations.formatMillis(change.rotationSpreadMillis())));
        if (content.protocolVersion() > 0) {
            entries.add("protocol_version " + content.protocolVersion());
        }
        content.seeds().forEach(seed -> entries.add("seed " + ContactText.format(seed)));
        content.denylist()
                .positions()
                .forEach(position -> entries.add("deny router " + HexFormat.of().toHexDigits(position)));
        content.denylist().ranges().forEach(range -> entries.add("deny addresses " + range));
        NetworkRecovery recovery = content.recovery();
        if (recovery != null) {
            entries.add("recovery at " + Instant.ofEpochMilli(recovery.timeMillis()));
            recovery.survivorKeys().stream()
                    .map(key -> "survivor " + key)
                    .sorted()
                    .forEach(entries::add);
        }
        if (!content.extensions().isEmpty()) {
            entries.add("extensions " + content.extensions());
        }
        return entries;
    }
}

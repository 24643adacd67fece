package net.redwater.netdb.core.document;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.FloodfillTable;
import net.redwater.netdb.core.routing.NetworkRecovery;
import net.redwater.netdb.core.runtime.Environment;
import org.jspecify.annotations.Nullable;

/** One submission: it checks the document, asks a sample of floodfills whether the network can follow, stores it, and offers it to them. */
final class DocumentSubmission {
    private final Environment environment;
    private final DocumentStore store;
    private final DocumentTransfer transfer;
    private final FloodfillTable table;
    private final SubmissionContext context;
    private final SignedDocument document;
    private final Consumer<SubmissionResult> callback;

    DocumentSubmission(
            Environment environment,
            DocumentStore store,
            DocumentTransfer transfer,
            FloodfillTable table,
            SubmissionContext context,
            SignedDocument document,
            Consumer<SubmissionResult> callback) {
        this.environment = environment;
        this.store = store;
        this.transfer = transfer;
        this.table = table;
        this.context = context;
        this.document = document;
        this.callback = callback;
    }

    void start() {
        if (verifyDocument() == null) {
            return;
        }
        if (!context.tableCurrent() && document.content().recovery() == null) {
            callback.accept(new SubmissionResult.Unavailable("this router has no current floodfill table"));
            return;
        }
        List<Contact> sample = table.drawContacts(environment.random(), Request.MAX_TARGETS, contact -> true);
        transfer.queryRanks(sample, response -> handleRanks(sample.size(), response));
    }

    private void handleRanks(int askedCount, Response response) {
        // Another document may have arrived meanwhile.
        DocumentChain next = verifyDocument();
        if (next == null) {
            return;
        }
        Map<Contact, DocumentRank> ranks = DocumentTransfer.decodeRanks(response);
        int replyCount = response.replies().size() + response.refusals().size();
        if (findNewRecovery() != null && 2 * replyCount > askedCount) {
            callback.accept(new SubmissionResult.Rejected("the document declares a recovery, but " + replyCount + " of "
                    + askedCount + " floodfills answer; more than half remove the others by themselves"));
        } else if (findConflictTimeMillis() != Long.MAX_VALUE
                && (context.split() || 3 * ranks.size() <= 2 * askedCount)) {
            callback.accept(new SubmissionResult.Unavailable(
                    "a change of parameters needs a network that is not split, and over two thirds of its floodfills; of "
                            + askedCount + " that were asked, " + replyCount + " answer and " + ranks.size()
                            + " have the operator keys in their network files"));
        } else {
            store.replaceChain(next, durable -> offerDocument(durable, ranks, askedCount));
        }
    }

    private void offerDocument(boolean durable, Map<Contact, DocumentRank> ranks, int askedCount) {
        if (!durable) {
            callback.accept(new SubmissionResult.Unavailable(
                    "state.db cannot be written; the router offers the document with its polls while it runs"));
            return;
        }
        transfer.offerChain(
                ranks,
                holderCount -> callback.accept(
                        holderCount > 0
                                ? new SubmissionResult.Saved(document.content().version(), holderCount, askedCount)
                                : new SubmissionResult.Unavailable(
                                        "this router has stored the document and offers it with its polls, but none of "
                                                + askedCount + " floodfills has taken it yet; " + ranks.size()
                                                + " answer and have the operator keys")));
    }

    /** Returns the chain that ends in the document, or reports its rejection and returns null. */
    private @Nullable DocumentChain verifyDocument() {
        try {
            DocumentChain current = store.findChain();
            if (current == null) {
                throw new IllegalArgumentException("this router's network file has no operator keys");
            }
            DocumentChain next = current.addDocument(environment.crypto(), document);
            if (!next.getRank().equals(current.getRank())) {
                requireSuccessor(current, next);
                requireSafeContent(current.createDraft());
            }
            return next;
        } catch (IllegalArgumentException exception) {
            callback.accept(new SubmissionResult.Rejected(String.valueOf(exception.getMessage())));
            return null;
        }
    }

    private static void requireSuccessor(DocumentChain current, DocumentChain next) {
        // A change of the keys must be possible even after stolen ones have signed the highest version.
        boolean changesKeys = next.getKeyChangeCount() > current.getKeyChangeCount();
        if (!changesKeys && next.getVersion() <= current.getVersion()) {
            throw new IllegalArgumentException("the document has version " + next.getVersion()
                    + ", and the network already has version " + current.getVersion() + "; create a new one from that");
        }
        if (!next.supersedes(current)) {
            throw new IllegalArgumentException("the document is signed by operator keys that have been replaced");
        }
    }

    private void requireSafeContent(NetworkDocument previous) {
        NetworkDocument content = document.content();
        long deniedCount = content.denylist().countMembers(table);
        if (!content.denylist().equals(previous.denylist()) && deniedCount > Denylist.getMaxMemberCount(table)) {
            throw new IllegalArgumentException("the denylist matches " + deniedCount + " of " + table.size()
                    + " floodfills, expected at most " + Denylist.getMaxMemberCount(table) + " (5%)");
        }
        if (content.protocolVersion() > Math.max(previous.protocolVersion(), context.supportedVersion())) {
            throw new IllegalArgumentException("protocol_version is " + content.protocolVersion()
                    + ", but three quarters of the floodfills speak only up to " + context.supportedVersion());
        }
        long nowMillis = environment.clock().getWallTimeMillis();
        NetworkRecovery recovery = findNewRecovery();
        if (recovery != null
                && recovery.timeMillis()
                        > nowMillis + store.getNetwork().parameters().maxClockSkewMillis()) {
            throw new IllegalArgumentException("the time of the recovery is "
                    + Instant.ofEpochMilli(recovery.timeMillis()) + ", expected a past time in UTC");
        }
        long conflictMillis = findConflictTimeMillis();
        long marginMillis = ChangeGuard.getSubmissionMarginMillis(table.size());
        if (conflictMillis < nowMillis + marginMillis) {
            throw new IllegalArgumentException(
                    "the document adds, alters or drops a change of parameters too late: it had to be submitted by "
                            + Instant.ofEpochSecond((conflictMillis - marginMillis) / 1000)
                            + ". Keep the earlier changes, and give the new one a later time");
        }
    }

    private long findConflictTimeMillis() {
        return store.getGuard()
                .getSchedule()
                .findConflictTimeMillis(new ChangeSchedule(
                        store.getNetwork().parameters().getInitial(),
                        document.content().changes()));
    }

    private @Nullable NetworkRecovery findNewRecovery() {
        NetworkDocument previous = store.findDocument();
        NetworkRecovery recovery = document.content().recovery();
        return previous != null && Objects.equals(previous.recovery(), recovery) ? null : recovery;
    }
}

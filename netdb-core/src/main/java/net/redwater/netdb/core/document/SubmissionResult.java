package net.redwater.netdb.core.document;

/** The outcome of submitting a network document. */
public sealed interface SubmissionResult {
    /** The router has stored the document, and {@code holderCount} of the {@code askedCount} floodfills that it has asked have it too. */
    record Saved(int version, int holderCount, int askedCount) implements SubmissionResult {}

    /** The document is invalid, superseded or unsafe. Nothing has changed. */
    record Rejected(String message) implements SubmissionResult {}

    /** The network's state does not allow it now. The same document may be submitted again. */
    record Unavailable(String message) implements SubmissionResult {}
}

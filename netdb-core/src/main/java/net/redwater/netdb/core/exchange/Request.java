package net.redwater.netdb.core.exchange;

import java.util.ArrayList;
import java.util.List;
import net.redwater.netdb.core.overload.Priority;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.wire.Envelope;
import net.redwater.netdb.core.wire.Extensions;
import org.jspecify.annotations.Nullable;

/**
 * One request to several floodfills. The response is sent once every rule holds and the attachments have arrived, once
 * the rules can no longer hold, or on timeout. Without rules, it waits for every target.
 *
 * @param attachmentLimit how many of the offered attachments to fetch, from the first responders that offer one;
 *     the last relay of a tunnel fetches at most 4
 * @param upload a blob that targets may ask for; all targets share its key, so one of them could replace it
 * @param uploadToAll whether every target needs its own copy of the upload. Otherwise targets pass it on, and a fan-out
 *     with little bandwidth serves one at a time
 * @param timeoutMillis how long the fan-out waits for replies, not counting the tunnel's round trip
 * @param priority what the last relay and the targets refuse first under overload; both see it in the clear
 */
public record Request(
        List<Target> targets,
        List<CompletionRule> rules,
        int attachmentLimit,
        byte @Nullable [] upload,
        boolean uploadToAll,
        int timeoutMillis,
        Priority priority) {
    public static final int MAX_TARGETS = Integer.SIZE;
    public static final int MAX_RULES = 32;
    public static final int MAX_ATTACHMENTS = MAX_TARGETS;
    public static final int MAX_TIMEOUT_MILLIS = 3000;

    /** The largest payload of a reply with its extensions, and of a query without them. */
    public static final int MAX_PAYLOAD_BYTES = 1024;

    /** Even the largest query has room for this many bytes of a later release's fields. */
    static final int RESERVED_EXTENSION_BYTES = 64;

    /** The largest payload of a query with its extensions and their length. */
    static final int MAX_EXTENDED_PAYLOAD_BYTES = MAX_PAYLOAD_BYTES + RESERVED_EXTENSION_BYTES + 1;

    /** The largest attachment or upload. */
    public static final int MAX_BLOB_BYTES = 6144;

    /** Throws {@link IllegalArgumentException} if a count or a size is out of range. */
    public Request {
        requireInRange("target count", targets.size(), 0, MAX_TARGETS);
        requireInRange("rule count", rules.size(), 0, MAX_RULES);
        requireInRange("attachmentLimit", attachmentLimit, 0, MAX_ATTACHMENTS);
        requireInRange("upload length", upload == null ? 0 : upload.length, 0, MAX_BLOB_BYTES);
        requireInRange("timeoutMillis", timeoutMillis, 1, MAX_TIMEOUT_MILLIS);
        for (Target target : targets) {
            requireInRange("payload length", target.payload().length, 1, MAX_PAYLOAD_BYTES);
            requireInRange("extended payload length", target.encodePayload().length, 1, MAX_EXTENDED_PAYLOAD_BYTES);
        }
        targets = List.copyOf(targets);
        rules = List.copyOf(rules);
    }

    /** Creates a request of {@link Priority#UPKEEP}. */
    public Request(
            List<Target> targets,
            List<CompletionRule> rules,
            int attachmentLimit,
            byte @Nullable [] upload,
            boolean uploadToAll,
            int timeoutMillis) {
        this(targets, rules, attachmentLimit, upload, uploadToAll, timeoutMillis, Priority.UPKEEP);
    }

    /** Returns this request with {@code extensions} in every query. */
    public Request withExtensions(Extensions extensions) {
        List<Target> extendedTargets = targets.stream()
                .map(target -> new Target(target.floodfill(), target.payload(), target.spare(), extensions))
                .toList();
        return new Request(extendedTargets, rules, attachmentLimit, upload, uploadToAll, timeoutMillis, priority);
    }

    public Request withPriority(Priority newPriority) {
        return new Request(targets, rules, attachmentLimit, upload, uploadToAll, timeoutMillis, newPriority);
    }

    /**
     * A floodfill and its plaintext query. A {@code spare} is asked only if the rules need it, in the order of the targets.
     * If all targets are spares, the fan-out asks those from which it expects the fastest replies.
     *
     * @param extensions through a tunnel, these must be the same for all identities of a release (R12)
     */
    public record Target(Contact floodfill, byte[] payload, boolean spare, Extensions extensions) {
        public Target(Contact floodfill, byte[] payload, boolean spare) {
            this(floodfill, payload, spare, Extensions.NONE);
        }

        /** Returns the plaintext of the query. */
        byte[] encodePayload() {
            return new Envelope(payload, extensions).encode();
        }

        /** Returns a target with {@code payload} for each of {@code floodfills}. None is a spare. */
        public static List<Target> createAll(List<Contact> floodfills, byte[] payload) {
            List<Target> targets = new ArrayList<>(floodfills.size());
            floodfills.forEach(floodfill -> targets.add(new Target(floodfill, payload, false)));
            return targets;
        }
    }

    /** Holds once {@code replyCount} of the targets in {@code targetMask} (bit i is target i) reply without refusing. */
    public record CompletionRule(int targetMask, int replyCount) {}

    /** Creates a request to one floodfill that fetches its attachment, if it offers one. */
    public static Request createSingle(Contact floodfill, byte[] payload, int timeoutMillis) {
        return new Request(List.of(new Target(floodfill, payload, false)), List.of(), 1, null, false, timeoutMillis);
    }

    static void requireInRange(String name, int value, int minValue, int maxValue) {
        if (value < minValue || value > maxValue) {
            throw new IllegalArgumentException(name + " is " + value + ", expected " + minValue + " to " + maxValue);
        }
    }
}

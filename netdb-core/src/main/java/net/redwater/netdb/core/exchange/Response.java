package net.redwater.netdb.core.exchange;

import java.util.List;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.wire.Extensions;
import net.redwater.netdb.core.wire.VersionRange;
import org.jspecify.annotations.Nullable;

/**
 * The authentic replies to a {@link Request}, at most one per target.
 *
 * @param refusals the targets that are alive, but count toward no quorum: overloaded ones, and those that do not know the request
 * @param pulledTargets the targets that the fan-out reports as asked for their attachments, whether or not any authentic one came
 * @param relayBusy whether the tunnel had no bandwidth for the request, so that it says nothing about any target
 */
public record Response(List<Reply> replies, List<Refusal> refusals, List<Contact> pulledTargets, boolean relayBusy) {
    public static final Response RELAY_BUSY = new Response(List.of(), List.of(), true);

    /** Creates a response that reports no pull. */
    public Response(List<Reply> replies, List<Refusal> refusals, boolean relayBusy) {
        this(replies, refusals, List.of(), relayBusy);
    }

    /** Creates a response in which nothing was overloaded. */
    public Response(List<Reply> replies) {
        this(replies, List.of(), false);
    }

    /** A decrypted reply. {@code attachment} is null if none was offered or fetched, or if it was not authentic. */
    public record Reply(Contact floodfill, byte[] payload, byte @Nullable [] attachment, Extensions extensions) {
        public Reply(Contact floodfill, byte[] payload, byte @Nullable [] attachment) {
            this(floodfill, payload, attachment, Extensions.NONE);
        }
    }

    /**
     * BUSY, which the last relay may have made up, or UNSUPPORTED, which is authentic.
     *
     * @param hotKey whether the target says that this query's key causes its overload
     * @param supportedVersions null for BUSY; for UNSUPPORTED, the versions that the target speaks
     */
    public record Refusal(
            Contact floodfill,
            int retryAfterMillis,
            boolean hotKey,
            @Nullable VersionRange supportedVersions) {
        /** A repetition helps only once the target has been upgraded. */
        private static final int UNSUPPORTED_RETRY_AFTER_MILLIS = 10_000;

        public Refusal(Contact floodfill, int retryAfterMillis, boolean hotKey) {
            this(floodfill, retryAfterMillis, hotKey, null);
        }

        static Refusal createUnsupported(Contact floodfill, VersionRange supportedVersions) {
            return new Refusal(floodfill, UNSUPPORTED_RETRY_AFTER_MILLIS, false, supportedVersions);
        }

        public boolean isUnsupported() {
            return supportedVersions != null;
        }
    }
}

package net.redwater.netdb.core.exchange;

import java.util.List;
import net.redwater.netdb.core.routing.Contact;
import org.jspecify.annotations.Nullable;

/**
 * The authentic replies to a {@link Request}, at most one per target.
 *
 * @param refusals the targets that the fan-out reports as overloaded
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
    public record Reply(Contact floodfill, byte[] payload, byte @Nullable [] attachment) {}

    /**
     * A refusal that is not authenticated: the last relay may have made it up.
     *
     * @param hotKey whether the target says that this query's key causes its overload
     */
    public record Refusal(Contact floodfill, int retryAfterMillis, boolean hotKey) {}
}

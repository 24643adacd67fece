package net.redwater.netdb.core.exchange;

import java.util.List;
import net.redwater.netdb.core.routing.Contact;
import org.jspecify.annotations.Nullable;

/**
 * The authentic replies to a {@link Request}, at most one per target.
 *
 * @param timedOut whether the fan-out gave up on missing replies with its rules unmet, having asked every target that
 *     it knows, spares included; only then does a missing reply suggest that its target is silent
 */
public record Response(List<Reply> replies, boolean timedOut) {
    /** A decrypted reply. {@code attachment} is null if none was offered or fetched, or if it was not authentic. */
    public record Reply(Contact floodfill, byte[] payload, byte @Nullable [] attachment) {}
}

package net.redwater.netdb.core.tunnel;

import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.function.Consumer;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.exchange.SealedRequest;
import net.redwater.netdb.core.tunnel.onion.Frame;
import org.jspecify.annotations.Nullable;

/** The requests on one tunnel that await their responses, by message ID. */
final class PendingRequests {
    private static final int MAX_COUNT = 4096;

    private final Map<Integer, PendingRequest> requests = new HashMap<>();
    private int lastMessageId;

    boolean isFull() {
        return requests.size() == MAX_COUNT;
    }

    void addRequest(int messageId, PendingRequest request) {
        requests.put(messageId, request);
    }

    @Nullable
    PendingRequest findRequest(int messageId) {
        return requests.get(messageId);
    }

    /** Returns false if {@code request} is no longer pending; its message ID may have been reused since. */
    boolean removeRequest(int messageId, PendingRequest request) {
        return requests.remove(messageId, request);
    }

    /** Removes and returns the request that a refusal of the cell {@code truncatedSequence} ends, if there is one. */
    @Nullable
    PendingRequest removeRequestOfCell(int truncatedSequence) {
        for (Iterator<PendingRequest> iterator = requests.values().iterator(); iterator.hasNext(); ) {
            PendingRequest request = iterator.next();
            if (request.containsCell(truncatedSequence)) {
                iterator.remove();
                return request;
            }
        }
        return null;
    }

    void removeAll() {
        requests.clear();
    }

    int allocateMessageId() {
        do {
            lastMessageId = (lastMessageId + 1) & Frame.MAX_MESSAGE_ID;
        } while (requests.containsKey(lastMessageId));
        return lastMessageId;
    }

    record PendingRequest(
            SealedRequest sealedRequest,
            Consumer<Response> callback,
            long sentMillis,
            int timeoutMillis,
            int firstSequence,
            int cellCount) {
        boolean containsCell(int truncatedSequence) {
            return ((truncatedSequence - firstSequence) & Frame.MAX_MESSAGE_ID) < cellCount;
        }
    }
}

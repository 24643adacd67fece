package net.redwater.netdb.core.client;

import java.util.HashMap;
import java.util.Map;

/**
 * The order in which the responses to one operation count. A pipelined attempt is sent while its predecessor is in flight, but its
 * response is held until the predecessor has ended. Otherwise the fastest last relays, which may be hostile, would be the ones that
 * complete a weak read (R6). See journal/pipelined-attempts.md.
 */
final class AttemptPipeline {
    private final Map<Integer, Runnable> heldDeliveries = new HashMap<>();
    private int attemptCount;
    private int awaitedIndex = -1;

    /** Adds the attempt with the next index, which is awaited from now on unless it is {@code pipelined}. */
    void addAttempt(boolean pipelined) {
        assert pipelined || !hasNextAttempt() : "attempt " + attemptCount + " would pass a pipelined one";
        if (!pipelined) {
            awaitedIndex = attemptCount;
        }
        attemptCount++;
    }

    /** Returns the index of the attempt whose end starts the next one. */
    int getAwaitedIndex() {
        return awaitedIndex;
    }

    /** Returns whether the successor of the awaited attempt has been sent. */
    boolean hasNextAttempt() {
        return awaitedIndex + 1 < attemptCount;
    }

    /** Ends the wait for the awaited attempt, and delivers the response to its successor if that has arrived. */
    void awaitNextAttempt() {
        assert hasNextAttempt();
        Runnable delivery = heldDeliveries.remove(++awaitedIndex);
        if (delivery != null) {
            delivery.run();
        }
    }

    /** Runs {@code delivery} once the attempt with {@code index} is or has been awaited. */
    void deliverResponse(int index, Runnable delivery) {
        if (index <= awaitedIndex) {
            delivery.run();
        } else {
            heldDeliveries.put(index, delivery);
        }
    }
}

package net.redwater.netdb.core.floodfill;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import net.redwater.netdb.core.routing.Contact;

/** Which replicas of one routing key have confirmed a retirement, and when to offer it to the others. Times are monotonic. */
final class RetirementReplicas {
    private static final long MIN_RETRY_DELAY_MILLIS = 4000;
    private static final long MAX_RETRY_DELAY_MILLIS = Duration.ofHours(1).toMillis();

    /** A replica may lose its disk. With 12 holders, one of them offers the retirement again every 30 minutes on average. */
    private static final long MAX_CONFIRMATION_AGE_MILLIS = Duration.ofHours(12).toMillis();

    private final List<Contact> confirmedPeers = new ArrayList<>(0);
    private List<Contact> peers = List.of();
    private long resetAtMillis = Long.MIN_VALUE;
    private long retryAtMillis = Long.MIN_VALUE;
    private long retryDelayMillis = MIN_RETRY_DELAY_MILLIS;

    /** Returns those of {@code currentPeers} to which an offer is due, and counts that offer as made. */
    List<Contact> takeDuePeers(List<Contact> currentPeers, long nowMillis, RandomGenerator random) {
        boolean isReset = nowMillis >= resetAtMillis;
        if (isReset) {
            confirmedPeers.clear();
            resetAtMillis = nowMillis + random.nextLong(MAX_CONFIRMATION_AGE_MILLIS);
        }
        if (isReset || !currentPeers.equals(peers)) {
            peers = currentPeers;
            confirmedPeers.retainAll(peers);
            retryDelayMillis = MIN_RETRY_DELAY_MILLIS;
        } else if (nowMillis < retryAtMillis) {
            return List.of();
        }
        retryAtMillis = nowMillis + retryDelayMillis;
        retryDelayMillis = Math.min(MAX_RETRY_DELAY_MILLIS, 2 * retryDelayMillis);
        return peers.stream().filter(peer -> !hasConfirmed(peer)).toList();
    }

    void recordConfirmation(Contact peer) {
        if (peers.contains(peer) && !hasConfirmed(peer)) {
            confirmedPeers.add(peer);
        }
    }

    boolean hasConfirmed(Contact peer) {
        return confirmedPeers.contains(peer);
    }
}

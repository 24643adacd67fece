package net.redwater.netdb.core.floodfill;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import net.redwater.netdb.core.catchup.DiskVerifier;
import net.redwater.netdb.core.catchup.WriteToken;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.ReplicaRange;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.runtime.Clock;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.Scheduler;

/**
 * Sends restarted peers the tokens that this floodfill remembers of them, before their catch-up ends (R7). A peer asks for its token
 * by itself, unless it was restored to before this floodfill's admission. All such peers must get theirs together, because one that
 * is proven alone catches up from the others, and is then a source for them.
 */
final class ProofSender {
    /** After a refusal, a peer that was sent its token more recently than this gets no second copy. */
    private static final long MIN_RESEND_INTERVAL_MILLIS = 1000;

    /** A removed floodfill repeats its last sessions after this delay, which doubles up to the maximum: for 11 minutes in all. */
    private static final long INITIAL_RETRY_DELAY_MILLIS = 5000;

    private static final long MAX_RETRY_DELAY_MILLIS = 320_000;

    private final Scheduler scheduler;
    private final Clock clock;
    private final DiskVerifier diskVerifier;
    private final Reconciler reconciler;
    private final AntiEntropy antiEntropy;

    /** The peers whose latest reply to RECONCILE was NOT_READY. They have checked the token in that request all the same. */
    private final Set<Long> refusingPositions = new HashSet<>();

    /** The former peers of a removed floodfill that have not replied since. */
    private final Map<Long, Contact> silentPeersByPosition = new LinkedHashMap<>();

    private Cancellable retryTimer = Cancellable.NONE;

    ProofSender(Environment environment, DiskVerifier diskVerifier, Reconciler reconciler, AntiEntropy antiEntropy) {
        scheduler = environment.scheduler();
        clock = environment.clock();
        this.diskVerifier = diskVerifier;
        this.reconciler = reconciler;
        this.antiEntropy = antiEntropy;
    }

    /** Sends the peer at {@code position} its token, unless it has been sent one since the monotonic time {@code sinceMillis}. */
    void sendTokenIfUnsent(long position, long sinceMillis) {
        Contact peer = antiEntropy.findContact(position);
        if (peer != null && diskVerifier.hasUnsentToken(position, sinceMillis)) {
            diskVerifier.recordSentToken(position);
            reconciler.reconcileOnce(peer, ReplicaRange.EMPTY);
        }
    }

    /** No periodic session follows the last ones with {@code peers}, so a token that is lost in them must be sent again. */
    void handleRemoval(List<Contact> peers) {
        silentPeersByPosition.clear();
        peers.stream()
                .filter(peer -> !diskVerifier.getToken(peer.getPosition()).equals(WriteToken.NONE))
                .forEach(peer -> silentPeersByPosition.put(peer.getPosition(), peer));
        scheduleRetry(INITIAL_RETRY_DELAY_MILLIS);
    }

    private void scheduleRetry(long delayMillis) {
        retryTimer.cancel();
        if (!silentPeersByPosition.isEmpty() && delayMillis <= MAX_RETRY_DELAY_MILLIS) {
            retryTimer = scheduler.schedule(delayMillis, () -> {
                List.copyOf(silentPeersByPosition.values())
                        .forEach(peer -> reconciler.reconcileOnce(peer, ReplicaRange.EMPTY));
                scheduleRetry(2 * delayMillis);
            });
        }
    }

    /** A peer that begins to refuse has dropped this floodfill from its table, perhaps by a restore that it shares with others. */
    void handleReply(long position, boolean isRefusal) {
        silentPeersByPosition.remove(position);
        if (!isRefusal) {
            refusingPositions.remove(position);
        } else if (!diskVerifier.getToken(position).equals(WriteToken.NONE) && refusingPositions.add(position)) {
            Set<Long> peerPositions = antiEntropy.getPeerPositions();
            refusingPositions.removeIf(other -> other != position && !peerPositions.contains(other));
            long sinceMillis = clock.getMonotonicMillis() - MIN_RESEND_INTERVAL_MILLIS;
            peerPositions.stream()
                    .filter(other -> !refusingPositions.contains(other))
                    .forEach(other -> sendTokenIfUnsent(other, sinceMillis));
        }
    }
}

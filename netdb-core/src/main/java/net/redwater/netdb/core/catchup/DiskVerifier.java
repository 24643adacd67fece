package net.redwater.netdb.core.catchup;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import net.redwater.netdb.core.collection.BoundedMap;
import net.redwater.netdb.core.record.RouterIdentity;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.Storage;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;

/**
 * Proves rollbacks (R7). Peers remember each other's write counters from announcements and reconciliation, and one that
 * remembers a later counter than the disk's proves one. Without a proof, a restarted floodfill still catches up, but may count its disk in the end.
 */
public final class DiskVerifier {
    private static final byte[] ROW_KEY = "write tokens".getBytes(StandardCharsets.US_ASCII);
    private static final int MAX_TOKEN_COUNT = 512;
    private static final long SAVE_DELAY_MILLIS = 2000;
    private static final int MAX_SAVE_CALLBACK_COUNT = 1024;

    /** Peers that restart no more than this before this floodfill, or after it, have restarted together with it. */
    private static final long JOINT_RESTART_MILLIS = 5000;

    private final Environment environment;
    private final ReplicaState state;
    private final long position;
    private final byte[] macKey;
    private final long loadedCounter;
    private final long startMillis;

    /** Includes this floodfill's own token. It is stored apart from the records, so their loss alone needs no peer to detect. */
    private final Map<Long, WriteToken> tokensByPosition = new BoundedMap<>(MAX_TOKEN_COUNT);

    /** For each peer that this process has heard, whether they have restarted together. */
    private final Map<Long, Boolean> jointRestartsByPosition = new BoundedMap<>(MAX_TOKEN_COUNT);

    /** For each peer, the monotonic time at which this process last sent it the token that it remembers of it. */
    private final Map<Long, Long> sentMillisByPosition = new BoundedMap<>(MAX_TOKEN_COUNT);

    private final Map<Long, PeerLoss> lossesByPosition = new BoundedMap<>(MAX_TOKEN_COUNT);

    /** The loss count and the restart age in a peer's latest message, and the monotonic time at which the count was seen to change. */
    private record PeerLoss(int count, long restartAgeMillis, long noticeMillis) {}

    private LongConsumer listener = peerPosition -> {};
    private LongConsumer peerLossListener = peerPosition -> {};

    /** How often this process has learned, after its start, that its disk lacks records. It wraps from 255 to 1. */
    private int lossCount;

    private boolean rolledBack;
    private boolean saveScheduled;
    private boolean saving;

    /** Whether a token has changed since the latest write began. */
    private boolean changed;

    /** The callbacks that wait for the next write of the tokens. */
    private final List<Storage.WriteCallback> saveCallbacks = new ArrayList<>();

    public DiskVerifier(Environment environment, RouterIdentity identity, ReplicaState state) {
        this.environment = environment;
        this.state = state;
        position = identity.key().getPosition();
        macKey = environment.crypto().deriveKey(identity.seed(), "netdb write counter");
        loadedCounter = state.getWriteCounter();
        startMillis = environment.clock().getMonotonicMillis();
        rolledBack = state.isDamaged();
        environment.storage().load(Storage.Table.ROUTER_STATE, (key, value) -> {
            ByteReader reader = new ByteReader(value);
            while (Arrays.equals(key, ROW_KEY) && reader.getRemaining() >= 3 * Long.BYTES) {
                tokensByPosition.put(reader.readLong(), WriteToken.read(reader));
            }
        });
        checkOwnToken(tokensByPosition.getOrDefault(position, WriteToken.NONE));
    }

    /** Sets the listener that gets the position of a peer that is first heard, has restarted, or has proven a rollback. */
    void setListener(LongConsumer newListener) {
        listener = newListener;
    }

    /** Sets the listener that gets the position of a peer which has given up the readiness that it may have claimed before. */
    void setPeerLossListener(LongConsumer newListener) {
        peerLossListener = newListener;
    }

    /** Returns the monotonic time before which the coverage of the peer at {@code peerPosition} may have been false. */
    long getPeerLossMillis(long peerPosition) {
        PeerLoss loss = lossesByPosition.get(peerPosition);
        return loss == null ? Long.MIN_VALUE : loss.noticeMillis;
    }

    /** Returns the restart age in the latest message of the peer at {@code peerPosition}, or 0 if there was none. */
    long getPeerRestartAgeMillis(long peerPosition) {
        PeerLoss loss = lossesByPosition.get(peerPosition);
        return loss == null ? 0 : loss.restartAgeMillis;
    }

    long getStartMillis() {
        return startMillis;
    }

    public long getPosition() {
        return position;
    }

    /** May become true at any time, when a peer that was silent returns. */
    public boolean isRolledBack() {
        return rolledBack;
    }

    /** Takes note that the disk lacks records although this process may have claimed otherwise, and tells the peers from now on. */
    void recordRollback() {
        rolledBack = true;
        lossCount = lossCount % 255 + 1;
    }

    boolean hasHeard(long peerPosition) {
        return jointRestartsByPosition.containsKey(peerPosition);
    }

    boolean hasRestartedTogether(long peerPosition) {
        return jointRestartsByPosition.getOrDefault(peerPosition, false);
    }

    public WriteToken createOwnToken() {
        // Until a new counter is durable, the loaded one would overwrite a peer's proof of a rollback.
        long counter = state.getWriteCounter();
        WriteToken own = counter == loadedCounter ? WriteToken.NONE : createToken(counter);
        rememberToken(position, own);
        return own;
    }

    public WriteToken getToken(long peerPosition) {
        return tokensByPosition.getOrDefault(peerPosition, WriteToken.NONE);
    }

    /**
     * Returns whether a token of the peer is remembered, and has not been sent to it since {@code sinceMillis}. The catch-up after
     * this floodfill's own start sends all tokens.
     */
    public boolean hasUnsentToken(long peerPosition, long sinceMillis) {
        return tokensByPosition.containsKey(peerPosition)
                && sentMillisByPosition.getOrDefault(peerPosition, startMillis) < sinceMillis;
    }

    public void recordSentToken(long peerPosition) {
        sentMillisByPosition.put(peerPosition, environment.clock().getMonotonicMillis());
    }

    public WriteToken.Exchange createTokens(long peerPosition) {
        recordSentToken(peerPosition);
        WriteToken own = createOwnToken();
        // A new counter would replace the one that the peer remembers, which may prove a rollback.
        return new WriteToken.Exchange(
                hasHeard(peerPosition) ? own : WriteToken.NONE,
                getToken(peerPosition),
                getRestartAgeMillis(),
                lossCount);
    }

    /** Remembers {@code token} at once. {@code callback} learns whether it, or a later one, is durable. */
    public void storeToken(long peerPosition, WriteToken token, Storage.WriteCallback callback) {
        rememberToken(peerPosition, token);
        if (token.equals(WriteToken.NONE) || saveCallbacks.size() == MAX_SAVE_CALLBACK_COUNT) {
            callback.handleCompletion(token.equals(WriteToken.NONE));
        } else {
            requestSave(callback);
        }
    }

    /** Checks the {@code token} that the peer at {@code peerPosition} remembers of this floodfill. */
    public void handleOwnToken(long peerPosition, WriteToken token) {
        boolean wasRolledBack = rolledBack;
        checkOwnToken(token);
        if (rolledBack != wasRolledBack) {
            recordRollback();
            listener.accept(peerPosition);
        }
    }

    public void handleTokens(long peerPosition, WriteToken.Exchange tokens) {
        rememberToken(peerPosition, tokens.sender());
        handleOwnToken(peerPosition, tokens.receiver());
        handleLossCount(peerPosition, tokens.lossCount(), tokens.restartAgeMillis());
        Boolean isJointRestart =
                !state.isFirstStart() && tokens.restartAgeMillis() <= getRestartAgeMillis() + JOINT_RESTART_MILLIS;
        if (!isJointRestart.equals(jointRestartsByPosition.put(peerPosition, isJointRestart))) {
            listener.accept(peerPosition);
        }
    }

    /** A count of 0 is that of a new process, or of a delayed message. */
    private void handleLossCount(long peerPosition, int count, long restartAgeMillis) {
        PeerLoss previous = lossesByPosition.get(peerPosition);
        boolean isNewLoss = previous != null && count != previous.count && count != 0;
        long noticeMillis = isNewLoss ? environment.clock().getMonotonicMillis() : getPeerLossMillis(peerPosition);
        lossesByPosition.put(peerPosition, new PeerLoss(count, restartAgeMillis, noticeMillis));
        if (isNewLoss) {
            peerLossListener.accept(peerPosition);
        }
    }

    private long getRestartAgeMillis() {
        return state.isFirstStart() ? Long.MAX_VALUE : environment.clock().getMonotonicMillis() - startMillis;
    }

    private void checkOwnToken(WriteToken token) {
        long counter = token.counter();
        if (counter > loadedCounter && !state.mayHaveWritten(counter) && token.equals(createToken(counter))) {
            rolledBack = true;
            state.skipWriteCounter(counter);
        }
    }

    private WriteToken createToken(long counter) {
        byte[] message = new ByteWriter(Long.BYTES).writeLong(counter).toByteArray();
        return new WriteToken(counter, new ByteReader(environment.crypto().hmac(macKey, message)).readLong());
    }

    private void rememberToken(long tokenPosition, WriteToken token) {
        // A delayed or replayed message must not replace a later counter.
        if (token.equals(WriteToken.NONE)
                || token.counter() < getToken(tokenPosition).counter()) {
            return;
        }
        // Removal first, so that the floodfills that have been silent for longest are evicted.
        WriteToken previous = tokensByPosition.remove(tokenPosition);
        tokensByPosition.put(tokenPosition, token);
        changed |= !token.equals(previous);
        if (changed && !saveScheduled) {
            saveScheduled = true;
            environment.scheduler().schedule(SAVE_DELAY_MILLIS, () -> {
                saveScheduled = false;
                if (changed && saveCallbacks.isEmpty()) {
                    requestSave(Storage.WriteCallback.NONE);
                }
            });
        }
    }

    private void requestSave(Storage.WriteCallback callback) {
        saveCallbacks.add(callback);
        saveTokensIfRequested();
    }

    private void saveTokensIfRequested() {
        if (saving || saveCallbacks.isEmpty()) {
            return;
        }
        saving = true;
        changed = false;
        List<Storage.WriteCallback> callbacks = List.copyOf(saveCallbacks);
        saveCallbacks.clear();
        ByteWriter writer = new ByteWriter();
        tokensByPosition.forEach((tokenPosition, token) -> token.write(writer.writeLong(tokenPosition)));
        environment.storage().put(Storage.Table.ROUTER_STATE, ROW_KEY, writer.toByteArray(), durable -> {
            saving = false;
            callbacks.forEach(callback -> callback.handleCompletion(durable));
            saveTokensIfRequested();
        });
    }
}

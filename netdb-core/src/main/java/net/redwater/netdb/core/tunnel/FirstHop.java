package net.redwater.netdb.core.tunnel;

import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;

/** A first hop, and what the router's own builds and probes have shown about it. */
final class FirstHop {
    static final long NEVER = Long.MIN_VALUE / 2;

    /** Later relays fail too, so a hop is down only after several failures without a verified tunnel in between. */
    private static final int DOWN_SCORE = 6;

    /** Also the score of a tunnel that lost cells. A late build scores 1. */
    private static final int MISSED_PROBE_SCORE = 3;

    /**
     * A hop that discards half of the cells passes many probes, so for this time a probe does not refute a loss. It is
     * less than the downtime before a replacement, because a last relay can fake losses.
     */
    private static final long LOSS_RETENTION_MILLIS = 30_000;

    private static final long MIN_RETRY_INTERVAL_MILLIS = 1_000;
    private static final int CONFIRMED_FAILURES_TO_REPLACE = 4;
    private static final long MIN_DOWNTIME_TO_REPLACE_MILLIS = 60_000;

    private final Contact contact;
    private final int sampleSize;
    private boolean unresponsive;
    private long lateBuildCount;
    private long missedProbeCount;
    private long lossyTunnelCount;
    private long lastLossMillis = NEVER;
    private int confirmedFailureCount;
    private long lastAttemptMillis = NEVER;
    private long lastAcknowledgmentMillis = NEVER;
    private long unacknowledgedSinceMillis = Long.MAX_VALUE;
    private long lastBuildMillis = NEVER;
    private long lastFailureMillis = NEVER;
    private long downSinceMillis = NEVER;

    /** Kinds of evidence against a first hop. */
    enum Failure {
        /** It did not acknowledge a build request. */
        UNRESPONSIVE,
        /** A build through it did not complete in time. */
        FAILED_BUILD,
        /** A tunnel through it missed a probe. */
        FAILED_PROBE,
        /** A tunnel through it lost several cells. */
        CELL_LOSS
    }

    /** {@code sampleSize} is the {@link RelaySelector#getSampleSize} from which {@code contact} was drawn. */
    FirstHop(Contact contact, int sampleSize) {
        this.contact = contact;
        this.sampleSize = sampleSize;
    }

    static FirstHop read(ByteReader reader) {
        return new FirstHop(Contact.read(reader), reader.readU8());
    }

    void write(ByteWriter writer) {
        contact.write(writer);
        writer.writeU8(sampleSize);
    }

    Contact getContact() {
        return contact;
    }

    int getSampleSize() {
        return sampleSize;
    }

    long getLastAttemptMillis() {
        return lastAttemptMillis;
    }

    boolean isDown() {
        return unresponsive
                || lateBuildCount + MISSED_PROBE_SCORE * (missedProbeCount + lossyTunnelCount) >= DOWN_SCORE;
    }

    boolean isResponsive() {
        return !unresponsive;
    }

    long getDowntimeMillis(long nowMillis) {
        return isDown() ? nowMillis - downSinceMillis : 0;
    }

    /** Returns whether new tunnels must pass a full-size probe, since a hop may forward builds but discard cells. */
    boolean needsVerification() {
        return missedProbeCount > 0 || lossyTunnelCount > 0;
    }

    boolean isRetryDue(long nowMillis) {
        return isDown() && nowMillis - lastAttemptMillis >= MIN_RETRY_INTERVAL_MILLIS << confirmedFailureCount;
    }

    boolean isReplaceable(long nowMillis) {
        return confirmedFailureCount == CONFIRMED_FAILURES_TO_REPLACE
                && getDowntimeMillis(nowMillis) >= MIN_DOWNTIME_TO_REPLACE_MILLIS;
    }

    boolean hasBuiltSince(long timeMillis) {
        return lastBuildMillis > timeMillis;
    }

    boolean hasAcknowledgedSince(long timeMillis) {
        return lastAcknowledgmentMillis > timeMillis;
    }

    /** Returns whether a build request was sent by {@code timeMillis}, and none was acknowledged since. */
    boolean isSilentSince(long timeMillis) {
        return unacknowledgedSinceMillis <= timeMillis;
    }

    void recordAcknowledgment(long nowMillis) {
        lastAcknowledgmentMillis = nowMillis;
        unacknowledgedSinceMillis = Long.MAX_VALUE;
    }

    void recordAttempt(long nowMillis) {
        lastAttemptMillis = nowMillis;
    }

    void recordBuildRequest(long nowMillis) {
        unacknowledgedSinceMillis = Math.min(unacknowledgedSinceMillis, nowMillis);
    }

    /** A completed build, even a late one, shows that the hop forwards builds. Only a probe shows that it forwards cells. */
    void recordBuild(long nowMillis) {
        lateBuildCount = 0;
        lastBuildMillis = nowMillis;
        unresponsive = false;
    }

    void recordVerification(long nowMillis) {
        missedProbeCount = 0;
        if (nowMillis - lastLossMillis >= LOSS_RETENTION_MILLIS) {
            lossyTunnelCount = 0;
        }
    }

    /**
     * A failure is confirmed only if something else has worked since the previous one. So an outage of this router's
     * own connection, however long, confirms at most one failure at its start and one at its end.
     */
    void recordFailure(Failure failure, long lastConnectivityMillis, long nowMillis) {
        if (!isDown()) {
            downSinceMillis = nowMillis;
            confirmedFailureCount = 0;
        } else if (lastConnectivityMillis > lastFailureMillis) {
            confirmedFailureCount = Math.min(CONFIRMED_FAILURES_TO_REPLACE, confirmedFailureCount + 1);
        }
        lastFailureMillis = nowMillis;
        unresponsive |= failure == Failure.UNRESPONSIVE;
        lateBuildCount += failure == Failure.FAILED_BUILD ? 1 : 0;
        missedProbeCount += failure == Failure.FAILED_PROBE ? 1 : 0;
        if (failure == Failure.CELL_LOSS) {
            lossyTunnelCount = nowMillis - lastLossMillis < LOSS_RETENTION_MILLIS ? lossyTunnelCount + 1 : 1;
            lastLossMillis = nowMillis;
        }
    }
}

package net.redwater.netdb.core.client;

import net.redwater.netdb.core.record.RecordBody;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.runtime.Clock;

/**
 * Lets the result of one lookup stand only if it is right by both the wall time and the system clock. Where the two differ, the
 * floodfills have outvoted the system clock, and they may be the ones that are wrong or lying.
 */
final class ResultTimeCheck {
    private final ClientContext context;
    private final Clock clock;
    private final RecordKey key;
    private final VersionMemory.Slot versionSlot;
    private final long startWallMillis;

    ResultTimeCheck(ClientContext context, RecordKey key, VersionMemory.Slot versionSlot) {
        this.context = context;
        this.key = key;
        this.versionSlot = versionSlot;
        clock = context.environment().clock();
        startWallMillis = clock.getWallTimeMillis();
    }

    /** Returns {@code result} without its expired entry points, or UNAVAILABLE if it depends on which clock is right. */
    OperationResult checkResult(OperationResult result) {
        if (result instanceof OperationResult.Unavailable unavailable && unavailable.lastKnown() != null) {
            return checkResult(unavailable.lastKnown()) instanceof OperationResult.Found live
                    ? unavailable.withLastKnown(live)
                    : new OperationResult.Unavailable(unavailable.message());
        }
        if (result instanceof OperationResult.NotFound notFound) {
            return checkAbsence(notFound);
        }
        return result instanceof OperationResult.Found found ? checkRecord(found) : result;
    }

    private OperationResult checkRecord(OperationResult.Found found) {
        RecordBody liveBody = found.body().findLivePart(clock.getWallTimeMillis());
        if (liveBody == null) {
            // A service whose entry points have all expired is as unreachable as one whose record has.
            return checkAbsence(new OperationResult.NotFound(found.confirmed()));
        }
        // Promise 2 allows no skew.
        long systemMillis = clock.getSystemTimeMillis();
        RecordBody body = liveBody.findLivePart(systemMillis);
        if (body == null || found.record().getHeader().isExpired(systemMillis)) {
            return createFailure("the record has expired only by");
        }
        // A newer version may be in a later epoch only, but never in an earlier one only (R3).
        return compareEpochs() > 0
                ? createFailure("the key is in a later epoch by")
                : new OperationResult.Found(found.record(), body, found.confirmed());
    }

    private OperationResult checkAbsence(OperationResult.NotFound notFound) {
        long excessMillis = getExcessOffsetMillis();
        // A lookup saves the newest version before it ends (R2), also an expired one.
        if (excessMillis < 0
                && clock.getWallTimeMillis() + excessMillis
                        < versionSlot.getHighestVersion().liveUntilMillis()) {
            return createFailure("the record is live only by");
        }
        return compareEpochs() == 0 ? notFound : createFailure("the key is in another epoch by");
    }

    /** Compares the key's epoch by the system clock, give or take the skew, with the epoch that was read. */
    private int compareEpochs() {
        return Long.compare(
                context.network().epochSchedule().getEpoch(key, startWallMillis + getExcessOffsetMillis()),
                context.network().epochSchedule().getEpoch(key, startWallMillis));
    }

    /** Returns how far the system clock is ahead of the wall time beyond the tolerated skew; negative if it is behind. */
    private long getExcessOffsetMillis() {
        long offsetMillis = getOffsetMillis();
        long skewMillis = context.network().parameters().maxClockSkewMillis();
        return offsetMillis - Math.max(-skewMillis, Math.min(skewMillis, offsetMillis));
    }

    private long getOffsetMillis() {
        return clock.getSystemTimeMillis() - clock.getWallTimeMillis();
    }

    private OperationResult createFailure(String finding) {
        long offsetMillis = getOffsetMillis();
        return new OperationResult.Unavailable(finding + " the system clock, which is " + Math.abs(offsetMillis) / 1000
                + (offsetMillis < 0 ? " s behind" : " s ahead of") + " the network's; correct the system time");
    }
}

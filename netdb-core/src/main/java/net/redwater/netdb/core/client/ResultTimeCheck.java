package net.redwater.netdb.core.client;

import java.util.function.LongPredicate;
import net.redwater.netdb.core.record.LookupTarget;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.record.RecordBody;
import net.redwater.netdb.core.record.RecordHeader;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.runtime.Clock;
import net.redwater.netdb.core.runtime.ClockJump;
import org.jspecify.annotations.Nullable;

/**
 * Lets the result of one lookup stand only if it is right by both the wall time and the system clock. Where the two differ, the
 * floodfills have outvoted the system clock, and they may be the ones that are wrong or lying.
 */
public final class ResultTimeCheck {
    /** The replicas have been read, and their newest record has expired. */
    public static final OperationResult EXPIRED_EARLY = new OperationResult.Unavailable(
            "the record has expired, but it was signed while the network's time was set back, and may have replaced a live one");

    private final ClientContext context;
    private final Clock clock;
    private final RecordKey key;
    private final VersionMemory.Slot versionSlot;
    private final long startWallMillis;
    private final long retentionMillis;

    ResultTimeCheck(ClientContext context, LookupTarget target, VersionMemory.Slot versionSlot) {
        this.context = context;
        this.versionSlot = versionSlot;
        key = target.getKey();
        retentionMillis = context.network().parameters().getRetentionMillis(target.getRecordType());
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
        long disputedMillis = clock.getDisputedOffsetMillis();
        if (result instanceof OperationResult.Unavailable unavailable
                && Math.abs(disputedMillis) > getMaxSkewMillis()) {
            return new OperationResult.Unavailable(
                    unavailable.message() + "; this router's time is " + formatOffset(disputedMillis)
                            + ", and most floodfills have recently started or stepped their clocks");
        }
        if (result instanceof OperationResult.NotFound notFound) {
            return checkAbsence(notFound);
        }
        return result instanceof OperationResult.Found found ? checkRecord(found) : result;
    }

    /** The system clock decides expiry (promise 2). If it differs from the wall time by more than the skew, both must agree. */
    private OperationResult checkRecord(OperationResult.Found found) {
        RecordBody body = findLivePart(found, clock.getSystemTimeMillis());
        if (getExcessOffsetMillis() != 0 || (body == null && getOffsetMillis() > 0)) {
            RecordBody wallBody = findLivePart(found, clock.getWallTimeMillis());
            if ((body == null) != (wallBody == null)) {
                return createFailure(body == null ? "the record has expired only by" : "the record is live only by");
            }
            body = getExcessOffsetMillis() < 0 ? wallBody : body;
        }
        long latestMillis = Math.max(clock.getSystemTimeMillis(), clock.getWallTimeMillis());
        RecordHeader header = found.record().getHeader();
        NetworkParameters parameters = context.network().parameters();
        if (body != null && !header.isExpired(latestMillis) && parameters.hasExceededLifetime(header, latestMillis)) {
            return new OperationResult.Unavailable("the record was signed with a lifetime of "
                    + header.getLifetimeMillis() / 1000 + " s, and is older than the network's lifetime of "
                    + parameters.getLifetimeMillis(header.type()) / 1000 + " s");
        }
        if (body == null
                && header.getRewindMillis() > 0
                && findLivePart(found, latestMillis - header.getRewindMillis()) != null) {
            return EXPIRED_EARLY;
        }
        // A service whose entry points have all expired is as unreachable as one whose record has.
        return body == null
                ? checkFormerTime(
                        new OperationResult.NotFound(found.confirmed()),
                        timeMillis -> findLivePart(found, timeMillis) != null)
                : checkEpoch(new OperationResult.Found(found.record(), body, found.confirmed()));
    }

    private static @Nullable RecordBody findLivePart(OperationResult.Found found, long timeMillis) {
        return found.record().getHeader().isExpired(timeMillis)
                ? null
                : found.body().findLivePart(timeMillis);
    }

    private OperationResult checkAbsence(OperationResult.NotFound notFound) {
        // A lookup saves the newest version before it ends (R2), also an expired one.
        long liveUntilMillis = versionSlot.getHighestVersion().liveUntilMillis();
        return getOffsetMillis() < 0 && clock.getSystemTimeMillis() < liveUntilMillis
                ? createFailure("the record is live only by")
                : checkFormerTime(notFound, timeMillis -> timeMillis < liveUntilMillis);
    }

    /** A forward step of most clocks may be undone, or have been already, so an absence must also hold by the time before it. */
    private OperationResult checkFormerTime(OperationResult.NotFound notFound, LongPredicate isLiveAt) {
        long advanceMillis = clock.getRecentAdjustmentMillis(retentionMillis);
        if (advanceMillis > getMaxSkewMillis()
                && (isLiveAt.test(clock.getWallTimeMillis() - advanceMillis)
                        || compareEpochs(getMaxSkewMillis() - advanceMillis) < 0)) {
            return new OperationResult.Unavailable("the network's time has advanced by " + advanceMillis / 1000
                    + " s, and the record may be live by the former time");
        }
        return checkEpoch(notFound);
    }

    /** A newer version may be in a later epoch only, but never in an earlier one only (R3). */
    private OperationResult checkEpoch(OperationResult result) {
        int comparison = compareEpochs(getExcessOffsetMillis());
        if (comparison > 0 || (comparison < 0 && result instanceof OperationResult.NotFound)) {
            return createFailure("the key is in another epoch by");
        }
        ClockJump jump = clock.getSharedJump();
        // Only an earlier step can have dated such a record. Its successor after the correction is in the former epoch
        // only.
        if (result instanceof OperationResult.Found found
                && jump.hasSkipped(found.record().getHeader().publishTimeMillis(), getMaxSkewMillis())
                && compareEpochs(-jump.offsetMillis()) < 0) {
            return new OperationResult.Unavailable("the network's time has advanced by " + jump.offsetMillis() / 1000
                    + " s into another epoch, and the record is dated within the skipped time");
        }
        long rewindMillis =
                -clock.getRecentAdjustmentMillis(context.network().parameters().getMaxRetentionMillis());
        return compareEpochs(Math.max(0, rewindMillis - getMaxSkewMillis())) > 0
                ? new OperationResult.Unavailable("the network's time has been set back by " + rewindMillis / 1000
                        + " s, and the key is in a later epoch by the former time")
                : result;
    }

    /** Compares the key's epoch at {@code offsetMillis} from the wall time with the epoch that was read. */
    private int compareEpochs(long offsetMillis) {
        return Long.compare(
                context.network().epochSchedule().getEpoch(key, startWallMillis + offsetMillis),
                context.network().epochSchedule().getEpoch(key, startWallMillis));
    }

    private long getMaxSkewMillis() {
        return context.network().parameters().maxClockSkewMillis();
    }

    /** Returns how far the system clock is ahead of the wall time beyond the tolerated skew; negative if it is behind. */
    private long getExcessOffsetMillis() {
        long offsetMillis = getOffsetMillis();
        long skewMillis = getMaxSkewMillis();
        return offsetMillis - Math.max(-skewMillis, Math.min(skewMillis, offsetMillis));
    }

    private long getOffsetMillis() {
        return clock.getSystemTimeMillis() - clock.getWallTimeMillis();
    }

    private OperationResult createFailure(String finding) {
        return new OperationResult.Unavailable(finding + " the system clock, which is "
                + formatOffset(getOffsetMillis()) + "; correct the system time");
    }

    private static String formatOffset(long offsetMillis) {
        return Math.abs(offsetMillis) / 1000 + (offsetMillis < 0 ? " s behind" : " s ahead of") + " the network's";
    }
}

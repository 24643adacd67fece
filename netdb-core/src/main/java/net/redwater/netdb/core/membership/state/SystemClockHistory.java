package net.redwater.netdb.core.membership.state;

import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.runtime.ClockJump;
import net.redwater.netdb.core.runtime.NetworkClock;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Stores the recent steps of the system clock, and states them to peers. A process that starts on a stepped time could not otherwise
 * tell it from the true one, and would save records in an epoch that readers leave when the step is undone (R3).
 */
public final class SystemClockHistory {
    private final NetworkClock clock;
    private final MembershipStore store;
    private final NetworkParameters parameters;

    private final long maxSkewMillis;

    /**
     * Excludes the steps that this process has detected since its latest verification. Null while the system clock is not known to
     * have shown the network's time, because a step from any other time may be the correction of its own error.
     */
    private @Nullable ClockJump previousJump;

    /** Whether the floodfills had confirmed the time to which the stored jump led. */
    private boolean storedJumpVerified;

    private long savedTimeMillis;

    public SystemClockHistory(MembershipContext context, MembershipStore store) {
        this.store = store;
        parameters = context.getParameters();
        clock = context.clock();

        maxSkewMillis = context.getParameters().maxClockSkewMillis();
    }

    public void load() {
        store.loadTimes(MembershipStore.RowKind.VERIFIED_TIME).forEach(clock::recordStoredTime);
        for (PeerTime time : store.load(MembershipStore.RowKind.CLOCK, bytes -> PeerTime.read(new ByteReader(bytes)))) {
            // After a time equal to its size, a jump that no one confirmed looks the same as one that has been undone.
            ClockJump jump = time.clockVerified()
                    ? time.jump()
                    : time.jump()
                            .retainIfRecent(
                                    clock.getSystemTimeMillis(),
                                    Math.abs(time.jump().offsetMillis()));
            previousJump = jump.equals(ClockJump.NONE) ? null : jump;
            storedJumpVerified = time.clockVerified();
        }
    }

    /** Omits a jump that the floodfills have refuted: the next process could not tell whether it has been undone. */
    public void save() {
        boolean refuted = clock.isVerified() && !clock.isSystemClockVerified();
        PeerTime time = new PeerTime(
                clock.getSystemTimeMillis(), clock.isSystemClockVerified(), refuted ? ClockJump.NONE : getJump());
        store.put(MembershipStore.RowKind.CLOCK, 0, time.write(new ByteWriter()).toByteArray());
    }

    /** Keeps the stored wall time current, so that the next process notices a backward step while it was stopped. */
    public void saveVerifiedTime() {
        long wallMillis = clock.getWallTimeMillis();
        if (clock.isVerified() && Math.abs(wallMillis - savedTimeMillis) > maxSkewMillis / 2) {
            savedTimeMillis = wallMillis;
            store.putTime(MembershipStore.RowKind.VERIFIED_TIME, wallMillis);
        }
    }

    /** Routers that start together verify each other at once, so a start behind the stored time is stated before any verification. */
    public PeerTime getTime() {
        ClockJump jump = getJump();
        ClockJump startJump = clock.getJumpFromStoredTime();
        boolean isStartStated = jump.equals(ClockJump.NONE) && startJump.offsetMillis() < -maxSkewMillis;
        return new PeerTime(
                clock.getSystemTimeMillis(),
                clock.isSystemClockVerified(),
                isStartStated ? startJump : jump,
                isStartStated);
    }

    public ClockJump getJump() {
        if (previousJump == null) {
            return ClockJump.NONE;
        }
        long nowMillis = clock.getSystemTimeMillis();
        long stepMillis = clock.getUnverifiedStepMillis();
        ClockJump jump = previousJump.retainIfRecent(nowMillis - stepMillis, parameters.getMaxRetentionMillis());
        return stepMillis == 0
                ? jump
                : new ClockJump(nowMillis - clock.getContinuousMillis(), jump.offsetMillis() + stepMillis);
    }

    /** Returns the jump of the network's time that the previous process saw, unless the system clock has stepped since. */
    public ClockJump getInheritedJump() {
        return storedJumpVerified && clock.getUnverifiedStepMillis() == 0 ? getJump() : ClockJump.NONE;
    }

    /** Records that the floodfills have confirmed the system clock, and came to its time by {@code networkJump}. */
    public void recordConfirmation(ClockJump networkJump) {
        ClockJump storedJump = previousJump;
        previousJump = networkJump;
        if (storedJump != null || !networkJump.equals(ClockJump.NONE)) {
            save();
        }
    }

    /** Records that the floodfills have confirmed another time than that to which {@code systemJump} led. */
    public void recordRefutation(ClockJump systemJump) {
        if (previousJump != null) {
            previousJump = systemJump;
            save();
        }
    }
}

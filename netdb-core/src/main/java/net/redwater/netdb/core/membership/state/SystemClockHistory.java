package net.redwater.netdb.core.membership.state;

import net.redwater.netdb.core.runtime.ClockJump;
import net.redwater.netdb.core.runtime.NetworkClock;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;

/**
 * Stores the recent steps of the system clock, and states them to peers. A process that starts on a stepped time could not otherwise
 * tell it from the true one, and would save records in an epoch that readers leave when the step is undone (R3).
 */
public final class SystemClockHistory {
    private final NetworkClock clock;
    private final MembershipStore store;
    private final long windowMillis;

    /** Excludes the steps that this process has detected since its latest verification. */
    private ClockJump previousJump = ClockJump.NONE;

    public SystemClockHistory(MembershipContext context, MembershipStore store) {
        this.store = store;
        clock = context.clock();
        windowMillis = context.getParameters().getMaxRetentionMillis();
    }

    public void load() {
        store.load(MembershipStore.RowKind.CLOCK, bytes -> PeerTime.read(new ByteReader(bytes)))
                .forEach(time -> previousJump = time.jump());
    }

    public void save() {
        store.put(
                MembershipStore.RowKind.CLOCK,
                0,
                getTime().write(new ByteWriter()).toByteArray());
    }

    public PeerTime getTime() {
        return new PeerTime(clock.getSystemTimeMillis(), clock.isSystemClockVerified(), getJump());
    }

    public ClockJump getJump() {
        long nowMillis = clock.getSystemTimeMillis();
        long stepMillis = clock.getUnverifiedStepMillis();
        ClockJump jump = previousJump.retainIfRecent(nowMillis - stepMillis, windowMillis);
        return stepMillis == 0
                ? jump
                : new ClockJump(nowMillis - clock.getContinuousMillis(), jump.offsetMillis() + stepMillis);
    }

    /** Replaces the jump after a verification. */
    public void setJump(ClockJump jump) {
        previousJump = jump;
        save();
    }
}

package net.redwater.netdb.core.membership.state;

import net.redwater.netdb.core.membership.roster.Member;
import net.redwater.netdb.core.runtime.ClockJump;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;

/**
 * What a router states about its system clock.
 *
 * @param wallMillis the system time, uncorrected, so that no correction feeds another
 * @param clockVerified whether the router's own peers have confirmed that clock since its latest step
 * @param jump the steps of that clock within the longest retention, less those that were a suspend of its machine alone
 * @param jumpEstimated whether the jump is from a stored time, and so lacks the unknown downtime
 */
public record PeerTime(long wallMillis, boolean clockVerified, ClockJump jump, boolean jumpEstimated) {
    private static final int VERIFIED_FLAG = 1;
    private static final int JUMP_FLAG = 2;
    private static final int ESTIMATED_FLAG = 4;

    public PeerTime(long wallMillis, boolean clockVerified, ClockJump jump) {
        this(wallMillis, clockVerified, jump, false);
    }

    public static PeerTime read(ByteReader reader) {
        long wallMillis = Member.readTime(reader);
        int flags = reader.readBoundedU8("clock flags", VERIFIED_FLAG | JUMP_FLAG | ESTIMATED_FLAG);
        return new PeerTime(
                wallMillis,
                (flags & VERIFIED_FLAG) != 0,
                (flags & JUMP_FLAG) == 0
                        ? ClockJump.NONE
                        : new ClockJump(Member.readTime(reader), Member.readTime(reader)),
                (flags & ESTIMATED_FLAG) != 0);
    }

    public ByteWriter write(ByteWriter writer) {
        boolean hasJump = !jump.equals(ClockJump.NONE);
        writer.writeLong(wallMillis)
                .writeU8((clockVerified ? VERIFIED_FLAG : 0)
                        | (hasJump ? JUMP_FLAG : 0)
                        | (jumpEstimated ? ESTIMATED_FLAG : 0));
        return hasJump ? writer.writeLong(jump.timeMillis()).writeLong(jump.offsetMillis()) : writer;
    }
}

package net.redwater.netdb.core.document;

import java.util.List;
import net.redwater.netdb.core.record.ParameterChange;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;

/**
 * One router's part of R19, without I/O. A router that lacks a due change fails its polls. One that has it stops when it is due, unless the
 * change has <b>settled</b> by then: it has reached every router that can operate. Otherwise it resumes a notice after the change has settled.
 */
public final class ChangeGuard {
    /** Polls are 25 s apart, so a longer gap has a failed one. */
    private static final long MAX_POLL_GAP_MILLIS = 60_000;

    private static final long MIN_SETTLING_MILLIS = 30_000;
    private static final long SETTLING_MILLIS_PER_MEMBER = 500;
    private static final long MAX_SETTLING_MILLIS = 300_000;

    private ChangeSchedule schedule;
    private RefusalInterval refusal = RefusalInterval.NONE;

    /** The longest notice of the schedules on which other routers may have acted. */
    private long noticeMillis;

    /** The monotonic times of the first and the latest poll of an uninterrupted series in which most voters had the schedule. */
    private long seriesStartMillis;

    private long seriesEndMillis = Long.MIN_VALUE / 2;

    /** {@code schedule} is that of a network without documents. */
    public ChangeGuard(ChangeSchedule schedule) {
        this.schedule = schedule;
    }

    /** Returns for how long polls must show no split. A split that began before them is detected by then (R15). */
    static long getSettlingMillis(int tableSize) {
        return Math.min(MAX_SETTLING_MILLIS, MIN_SETTLING_MILLIS + SETTLING_MILLIS_PER_MEMBER * tableSize);
    }

    /** Returns how long before it is due a change must be submitted, so that it spreads and settles. */
    public static long getSubmissionMarginMillis(int tableSize) {
        return 2 * getSettlingMillis(tableSize) + MAX_POLL_GAP_MILLIS;
    }

    public ChangeSchedule getSchedule() {
        return schedule;
    }

    public RefusalInterval getRefusal() {
        return refusal;
    }

    public ScheduleVote createVote(long wallMillis) {
        return new ScheduleVote(schedule.getChecksum(), schedule.getDueChecksum(wallMillis), refusal);
    }

    public void replaceSchedule(ChangeSchedule next, long wallMillis) {
        long conflictMillis = schedule.findConflictTimeMillis(next);
        if (conflictMillis == Long.MAX_VALUE) {
            return;
        }
        boolean pending = refusal.endMillis() > wallMillis;
        noticeMillis = Math.max(
                pending ? noticeMillis : 0,
                Math.max(schedule.findMaxNoticeMillis(next), next.findMaxNoticeMillis(schedule)));
        refusal = new RefusalInterval(
                pending ? Math.min(refusal.startMillis(), conflictMillis) : conflictMillis, Long.MAX_VALUE);
        schedule = next;
        seriesEndMillis = Long.MIN_VALUE / 2;
    }

    /** Returns whether each of a poll's {@code votes} counts. None does if most disagree, or routers that lack a change could confirm each other. */
    public List<Boolean> judgeVotes(List<ScheduleVote> votes, long wallMillis) {
        ScheduleVote own = createVote(wallMillis);
        boolean outvoted = 2 * votes.stream().filter(own::agreesWith).count() < votes.size();
        return votes.stream().map(vote -> !outvoted && own.agreesWith(vote)).toList();
    }

    /**
     * Takes the votes of a successful poll.
     *
     * @param split whether floodfills that could serve may be out of reach, and so may lack the schedule
     */
    public void recordPoll(
            List<ScheduleVote> votes, boolean split, int tableSize, long wallMillis, long monotonicMillis) {
        if (refusal.equals(RefusalInterval.NONE)) {
            return;
        }
        List<RefusalInterval> intervals = votes.stream()
                .filter(vote -> vote.checksum() == schedule.getChecksum())
                .map(ScheduleVote::refusal)
                .toList();
        int majorityCount = votes.size() / 2 + 1;
        if (intervals.size() >= majorityCount) {
            long[] starts = intervals.stream()
                    .mapToLong(RefusalInterval::startMillis)
                    .sorted()
                    .toArray();
            long[] ends = intervals.stream()
                    .mapToLong(RefusalInterval::endMillis)
                    .sorted()
                    .toArray();
            refusal = refusal.intersectWith(starts[starts.length - majorityCount], ends[majorityCount - 1]);
        }
        if (split || intervals.size() < majorityCount) {
            seriesEndMillis = Long.MIN_VALUE / 2;
            return;
        }
        if (monotonicMillis - seriesEndMillis > MAX_POLL_GAP_MILLIS) {
            seriesStartMillis = monotonicMillis;
        }
        seriesEndMillis = monotonicMillis;
        if (refusal.isOpenEnded() && seriesEndMillis - seriesStartMillis >= getSettlingMillis(tableSize)) {
            refusal = wallMillis <= refusal.startMillis()
                    ? RefusalInterval.NONE
                    : refusal.intersectWith(0, wallMillis + noticeMillis);
        }
    }

    void writeState(ByteWriter writer) {
        refusal.write(writer).writeLong(noticeMillis);
    }

    /** Continues an earlier process whose schedule was the current one. */
    void readState(ByteReader reader) {
        RefusalInterval storedRefusal = RefusalInterval.read(reader);
        noticeMillis = Math.max(0, Math.min(reader.readLong(), 8 * ParameterChange.MAX_DURATION_MILLIS));
        refusal = storedRefusal.intersectWith(0, Long.MAX_VALUE);
    }
}

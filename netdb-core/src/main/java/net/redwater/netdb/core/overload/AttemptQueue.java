package net.redwater.netdb.core.overload;

import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import net.redwater.netdb.core.runtime.DeadlineTimer;
import net.redwater.netdb.core.runtime.Environment;
import org.jspecify.annotations.Nullable;

/**
 * Where the operations of a router's identities wait before each attempt (O3). It refuses nothing, so a window that is too small
 * costs latency only. An attempt needs a permit from two windows: that of its identity, which follows the refusals that the identity
 * gets (R12), and that of the router, which follows the router's own queueing delay. Timeouts change neither, because slow or
 * lossy links would then starve an identity. See journal/congestion-window.md.
 */
public final class AttemptQueue {

    private static final double MAX_PRESSURE_DECREASE_FRACTION = 0.5;

    /**
     * Once the oldest call has this age, or with a backlog of this many round trips, the newest call goes first. Otherwise
     * every call of a lasting backlog would use up its time in the queue.
     */
    private static final long MAX_FIFO_AGE_MILLIS = 2500;

    private static final int MAX_FIFO_ROUND_TRIP_COUNT = 4;

    /** The calls that an identity at its planned rate makes in about half of a call's time. */
    private static final int RECENT_CALL_COUNT = CongestionWindow.INITIAL_SIZE;

    /** The timeout of a call that the pacer has admitted. */
    private static final long ADMISSION_MILLIS = 10_000;

    private static final Comparator<Ticket> OLDEST_FIRST = Comparator.<Ticket, Rank>comparing(ticket -> ticket.rank)
            .thenComparingLong(ticket -> ticket.firstCallNumber);
    private static final Comparator<Ticket> NEWEST_FIRST = Comparator.<Ticket, Rank>comparing(ticket -> ticket.rank)
            .thenComparingLong(ticket -> -ticket.lastCallNumber);

    /** Identities share the router's window equally, so that the backlog of one does not delay another. */
    private static final Comparator<Lane> LANE_ORDER = Comparator.<Lane, Boolean>comparing(
                    lane -> lane.oldestFirst.first().rank != Rank.RENEWAL)
            .thenComparingInt(lane -> lane.window.getPermitCount())
            .thenComparing(lane -> lane.oldestFirst.first(), OLDEST_FIRST);

    /** The order of waiting attempts. */
    public enum Rank {
        /** Of a publish that keeps a saved record from lapsing. */
        RENEWAL,
        /** Follows a response that has made progress, so it is likely to complete its operation. */
        CONTINUATION,
        LOOKUP,
        PUBLISH
    }

    private final Environment environment;
    private final Admission admission;
    private final CongestionWindow routerWindow = new CongestionWindow();
    private final Set<Lane> waitingLanes = new LinkedHashSet<>();
    private final PublishPacer pacer;
    private final DeadlineTimer dispatchTimer;
    private long callCount;

    public AttemptQueue(Environment environment, Admission admission) {
        this.environment = environment;
        this.admission = admission;
        pacer = new PublishPacer(environment, admission);
        dispatchTimer = new DeadlineTimer(environment, this::dispatchPermits);
    }

    /** While {@code isDeferrable}, the identity's calls also wait for the {@link PublishPacer}. */
    public Lane createLane(BooleanSupplier isDeferrable, BooleanSupplier isFirstPublish) {
        return new Lane(isDeferrable, isFirstPublish);
    }

    /** The window and the waiting operations of one identity. */
    public final class Lane {
        private final CongestionWindow window = new CongestionWindow();
        private final PermitRateLimit rateLimit = new PermitRateLimit();
        private final NavigableSet<Ticket> oldestFirst = new TreeSet<>(OLDEST_FIRST);
        private final NavigableSet<Ticket> newestFirst = new TreeSet<>(NEWEST_FIRST);

        private final BooleanSupplier isDeferrable;
        private final BooleanSupplier isFirstPublish;

        /** Until then the pacer has admitted this identity, so that a publish that has built its tunnel continues. */
        private long admittedUntilMillis = Long.MIN_VALUE;

        private long laneCallCount;

        private Lane(BooleanSupplier isDeferrable, BooleanSupplier isFirstPublish) {
            this.isDeferrable = isDeferrable;
            this.isFirstPublish = isFirstPublish;
        }

        public Ticket createTicket() {
            return new Ticket(this);
        }

        public boolean hasBacklog() {
            return !oldestFirst.isEmpty();
        }

        /** Returns whether refusals or the pacer had slowed this identity shortly before {@code monotonicMillis}, or have since. */
        public boolean wasCongestedSince(long monotonicMillis) {
            return window.getCongestionEndMillis() > monotonicMillis
                    || (isDeferrable.getAsBoolean() && pacer.wasDeferringSince(monotonicMillis));
        }

        public boolean isCongested() {
            return wasCongestedSince(getNowMillis());
        }

        /** Returns whether there is no sign of congestion, so that the identity may do optional work. */
        public boolean hasSlack() {
            return !hasBacklog() && !isCongested() && admission.mayStart(Priority.OPTIONAL);
        }

        private boolean needsPacer(long nowMillis) {
            return nowMillis >= admittedUntilMillis && isDeferrable.getAsBoolean();
        }

        /** Returns the earliest time of this identity's next permit, unless another permit is released before. */
        private long getPermitMillis(long nowMillis) {
            if (!window.isOpen()) {
                return DeadlineTimer.NEVER;
            }
            // Without congestion the router's window is not enforced, so identities that cannot send block no others.
            long windowMillis = routerWindow.isOpen() ? nowMillis : routerWindow.getCongestionEndMillis();
            return Math.max(
                    Math.max(windowMillis, rateLimit.getPermitMillis(getEnforcedSize(nowMillis))),
                    needsPacer(nowMillis) ? pacer.getStartMillis(nowMillis, isFirstPublish.getAsBoolean()) : nowMillis);
        }

        private double getEnforcedSize(long nowMillis) {
            return nowMillis < routerWindow.getCongestionEndMillis()
                    ? Math.min(window.getSize(), routerWindow.getSize())
                    : window.getSize();
        }

        private boolean mayAcquirePermit() {
            long nowMillis = getNowMillis();
            return getPermitMillis(nowMillis) <= nowMillis;
        }

        private Ticket selectTicket() {
            Ticket oldest = oldestFirst.first();
            boolean isShort = getNowMillis() - oldest.firstCallMillis < MAX_FIFO_AGE_MILLIS
                    && oldestFirst.size() <= MAX_FIFO_ROUND_TRIP_COUNT * (window.getPermitCount() + 1);
            return isShort ? oldest : newestFirst.first();
        }
    }

    /** One operation's position in the queue. It awaits or holds at most one permit. */
    public final class Ticket {
        private final Lane lane;
        private final long firstCallNumber = callCount++;
        private final long firstCallMillis = getNowMillis();
        private long lastCallNumber = firstCallNumber;
        private long laneCallNumber;
        private Rank rank = Rank.LOOKUP;

        /** Null unless the ticket is waiting. */
        private @Nullable Runnable permitListener;

        private boolean holdsPermit;
        private boolean waited;

        /** When the ticket began to wait, or got its permit. */
        private long sinceMillis;

        private Ticket(Lane lane) {
            this.lane = lane;
            laneCallNumber = ++lane.laneCallCount;
        }

        /** Runs {@code listener} once this ticket holds a permit, which may be during this call. */
        public void acquirePermit(Rank newRank, Runnable listener) {
            assert permitListener == null : "the ticket is already waiting";
            if (holdsPermit) {
                listener.run();
                return;
            }
            sinceMillis = getNowMillis();
            if (lane.mayAcquirePermit() && selectLane() == null) {
                issuePermit(listener);
            } else {
                rank = newRank;
                waited = true;
                permitListener = listener;
                enqueue();
                scheduleDispatch();
            }
        }

        public boolean hasWaited() {
            return waited;
        }

        /** Returns whether its identity has made few calls since this ticket's last one. */
        public boolean isRecent() {
            return lane.laneCallCount - laneCallNumber < RECENT_CALL_COUNT;
        }

        /** Records that a further call shares this ticket, which is then both as old as its first call and as new as this one. */
        public void addCall() {
            boolean isQueued = lane.newestFirst.remove(this);
            laneCallNumber = ++lane.laneCallCount;
            lastCallNumber = callCount++;
            if (isQueued) {
                lane.newestFirst.add(this);
            }
        }

        /** Records that an attempt is sent. A permit that is returned unused does not count toward the identity's rate. */
        public void recordAttempt() {
            long nowMillis = getNowMillis();
            lane.rateLimit.recordAttempt(lane.getEnforcedSize(nowMillis), nowMillis);
        }

        /** Records a response that shows no overload, to an attempt that began at {@code attemptStartMillis}. */
        public void recordResponse(long attemptStartMillis) {
            lane.rateLimit.recordRoundTrip(getNowMillis() - attemptStartMillis);
            lane.window.increaseSize(lane.oldestFirst.size(), getNowMillis());
        }

        /** Records the refusal of an attempt that began at {@code attemptStartMillis}. */
        public void recordRefusal(long attemptStartMillis) {
            lane.window.recordRefusal(attemptStartMillis, getNowMillis());
        }

        /** Returns the permit or stops waiting, whichever applies. */
        public void release() {
            if (permitListener != null) {
                dequeue();
            } else if (holdsPermit) {
                holdsPermit = false;
                adjustRouterWindow(sinceMillis, lane.oldestFirst.size());
                lane.window.removePermit();
                routerWindow.removePermit();
                scheduleDispatch();
            }
        }

        private void issuePermit(Runnable listener) {
            long nowMillis = getNowMillis();
            if (lane.needsPacer(nowMillis)) {
                pacer.recordStart(nowMillis);
                lane.admittedUntilMillis = sinceMillis + ADMISSION_MILLIS;
            }
            holdsPermit = true;
            sinceMillis = nowMillis;
            lane.window.addPermit();
            routerWindow.addPermit();
            listener.run();
        }

        private void enqueue() {
            lane.oldestFirst.add(this);
            lane.newestFirst.add(this);
            waitingLanes.add(lane);
        }

        private void dequeue() {
            permitListener = null;
            lane.oldestFirst.remove(this);
            lane.newestFirst.remove(this);
            if (!lane.hasBacklog()) {
                waitingLanes.remove(lane);
            }
        }
    }

    private void adjustRouterWindow(long permitMillis, int backlogCount) {
        long nowMillis = getNowMillis();
        double pressure = admission.getPressure();
        if (nowMillis >= routerWindow.getCongestionEndMillis()) {
            routerWindow.includePermits();
        }
        if (pressure > 0) {
            routerWindow.decreaseSize(
                    MAX_PRESSURE_DECREASE_FRACTION * pressure, admission.isOverloaded(), permitMillis, nowMillis);
        } else {
            routerWindow.increaseSize(backlogCount, nowMillis);
        }
    }

    private @Nullable Lane selectLane() {
        return waitingLanes.stream()
                .filter(Lane::mayAcquirePermit)
                .min(LANE_ORDER)
                .orElse(null);
    }

    /** Waiting operations run from a timer, so that none runs within the call by which another has released its permit. */
    private void scheduleDispatch() {
        long nowMillis = getNowMillis();
        long permitMillis = DeadlineTimer.NEVER;
        for (Lane lane : waitingLanes) {
            permitMillis = Math.min(permitMillis, lane.getPermitMillis(nowMillis));
        }
        dispatchTimer.setDeadline(permitMillis);
    }

    private void dispatchPermits() {
        for (Lane lane = selectLane(); lane != null; lane = selectLane()) {
            Ticket ticket = lane.selectTicket();
            Runnable listener = Objects.requireNonNull(ticket.permitListener);
            ticket.dequeue();
            ticket.issuePermit(listener);
        }
        scheduleDispatch();
    }

    private long getNowMillis() {
        return environment.clock().getMonotonicMillis();
    }
}

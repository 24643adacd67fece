package net.redwater.netdb.core.hosting;

import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import net.redwater.netdb.core.runtime.Clock;
import net.redwater.netdb.core.runtime.Scheduler;

/**
 * Limits how many services' operations run at once. Each needs a tunnel and must end within 10 s, so thousands that start together would all
 * fail. The limit grows while operations are prompt, and falls when they are slow or fail. It returns to its minimum when the last one ends,
 * so the results of one service delay another only during a backlog (R12). See journal/large-hosts.md.
 */
public final class PublishWindow {
    /** This many operations never wait. */
    static final int MIN_SIZE = 32;

    static final int MAX_SIZE = 384;

    /** A build, a claim and a store take about a third of this without queueing. */
    static final long MAX_PROMPT_MILLIS = 4000;

    /** The size is stable when one operation in five is slow, which is more than faulty floodfills and relays cause. */
    private static final int DECREASE_PER_SLOW_OPERATION = 4;

    /** The deadline of an operation without an earlier one, so that more urgent ones cannot starve it. */
    private static final long MAX_WAIT_MILLIS = 120_000;

    private enum State {
        WAITING,
        RUNNING,
        ENDED
    }

    private final Clock clock;
    private final Scheduler scheduler;

    /** The callers have at most one waiting ticket for each service or batch. */
    private final NavigableSet<Ticket> waitingTickets =
            new TreeSet<>(Comparator.<Ticket>comparingLong(ticket -> ticket.deadlineMillis)
                    .thenComparingLong(ticket -> ticket.sequenceNumber));

    private int size = MIN_SIZE;
    private int runningCount;
    private long ticketCount;
    private boolean isDispatchScheduled;

    public PublishWindow(Clock clock, Scheduler scheduler) {
        this.clock = clock;
        this.scheduler = scheduler;
    }

    /**
     * Runs {@code operation} once the window has room, which may be during this call. It must end its ticket.
     *
     * @param slackMillis the time until a record lapses without it. Waiting operations start in the order of those times.
     */
    public Ticket submitOperation(long slackMillis, Consumer<Ticket> operation) {
        Ticket ticket = new Ticket(clock.getMonotonicMillis() + Math.min(slackMillis, MAX_WAIT_MILLIS), operation);
        if (waitingTickets.isEmpty() && runningCount < size) {
            ticket.startOperation();
        } else {
            waitingTickets.add(ticket);
        }
        return ticket;
    }

    /** Operations start from a timer, so that none starts within the result callback of another. */
    private void scheduleDispatch() {
        if (waitingTickets.isEmpty()) {
            size = runningCount == 0 ? MIN_SIZE : size;
        } else if (!isDispatchScheduled && runningCount < size) {
            isDispatchScheduled = true;
            scheduler.schedule(0, this::dispatchOperation);
        }
    }

    private void dispatchOperation() {
        isDispatchScheduled = false;
        if (!waitingTickets.isEmpty() && runningCount < size) {
            waitingTickets.first().startOperation();
        }
        scheduleDispatch();
    }

    /** One operation's position in the queue, and then its permit. */
    public final class Ticket {
        private final long sequenceNumber = ticketCount++;
        private final long deadlineMillis;
        private final Consumer<Ticket> operation;
        private State state = State.WAITING;
        private long startMillis;

        private Ticket(long deadlineMillis, Consumer<Ticket> operation) {
            this.deadlineMillis = deadlineMillis;
            this.operation = operation;
        }

        /** Has no effect once the operation has started. */
        public void stopWaiting() {
            if (state == State.WAITING) {
                cancel();
            }
        }

        /** Ends the ticket without changing the window's size. */
        public void cancel() {
            runningCount -= state == State.RUNNING ? 1 : 0;
            state = State.ENDED;
            waitingTickets.remove(this);
            scheduleDispatch();
        }

        /** {@code hasFailed} is whether the result was busy or unavailable. */
        public void finishOperation(boolean hasFailed) {
            if (state != State.RUNNING) {
                return;
            }
            if (hasFailed || clock.getMonotonicMillis() - startMillis > MAX_PROMPT_MILLIS) {
                size = Math.max(MIN_SIZE, size - DECREASE_PER_SLOW_OPERATION);
            } else if (!waitingTickets.isEmpty()) {
                size = Math.min(MAX_SIZE, size + 1);
            }
            cancel();
        }

        private void startOperation() {
            waitingTickets.remove(this);
            state = State.RUNNING;
            runningCount++;
            startMillis = clock.getMonotonicMillis();
            operation.accept(this);
        }
    }
}

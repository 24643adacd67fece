package net.redwater.netdb.core.membership.state;

import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import net.redwater.netdb.core.exchange.Channel;
import net.redwater.netdb.core.exchange.DirectChannel;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.overload.LeakyBucket;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.runtime.Counter;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.wire.RequestType;
import org.jspecify.annotations.Nullable;

/**
 * The channel of all membership requests. On a floodfill or a candidate it sends at most {@link #MAX_QUERIES_PER_WINDOW} queries in any
 * {@link #WINDOW_MILLIS}, retransmissions included (O4). Further requests wait, and their timeouts start when they are sent.
 */
public final class QueryBudget implements Channel {
    public static final long WINDOW_MILLIS = 10_000;
    public static final int MAX_QUERIES_PER_WINDOW = 300;

    /** Enough for a poll, a clock probe and a count at a start. */
    private static final int BURST_COUNT = 80;

    /** The rate that the budget sustains. */
    public static final double QUERIES_PER_MILLISECOND =
            (double) (MAX_QUERIES_PER_WINDOW - BURST_COUNT) / WINDOW_MILLIS;

    /** The part of the burst that is left to polls, so that one does not wait: the delay would bias its clock samples. */
    private static final int POLL_RESERVE_COUNT = 16;

    private static final int MAX_QUEUE_LENGTH = 512;

    /** What an overloaded floodfill spends on removals. They then take longer, and it sends a quarter of the budget. */
    private static final double DEFERRABLE_QUERIES_PER_MILLISECOND = 0.004;

    private static final int DEFERRABLE_BURST_COUNT = 16;

    /** The limits that apply to a router. Each includes those before it. */
    public enum Mode {
        /** It is no floodfill. Other routers only poll, and a new one downloads a whole roster. */
        UNLIMITED,
        SMALL_TABLE,
        /** The probes of suspects are not retransmitted, because all floodfills send them, and a suspect may only be saturated. */
        LARGE_TABLE,
        /** Removals yield to the lookups, because the peers are then likely to be overloaded too. */
        LARGE_TABLE_OVERLOADED
    }

    /** Gets the response to a request that was sent at the monotonic time {@code sendMillis}. */
    public interface ResponseListener {
        void handleResponse(Response response, long sendMillis);
    }

    private static final class Submission implements Cancellable {
        final ClassQueue queue;
        final int queryCount;
        final Supplier<Cancellable> sender;
        Cancellable exchange = Cancellable.NONE;

        Submission(ClassQueue queue, int queryCount, Supplier<Cancellable> sender) {
            assert queryCount > 0 : "the first queries of a request must be known, but all of its targets are spares";
            this.queue = queue;
            this.queryCount = queryCount;
            this.sender = sender;
        }

        @Override
        public void cancel() {
            if (queue.submissions.remove(this)) {
                queue.queryCount -= queryCount;
            }
            exchange.cancel();
        }
    }

    private static final class ClassQueue {
        final QueryClass queryClass;
        final Counter sentQueries;
        final Queue<Submission> submissions = new ArrayDeque<>(0);
        int queryCount;

        /** The queries sent, divided by the weight. The waiting class with the lowest value sends next. */
        double virtualTime;

        ClassQueue(QueryClass queryClass, Environment environment) {
            sentQueries = environment
                    .metrics()
                    .getCounter(
                            "membership_" + queryClass.name().toLowerCase(Locale.ROOT) + "_queries",
                            "First transmissions of one class of a floodfill's membership queries.");
            this.queryClass = queryClass;
        }

        int getCapacity() {
            return queryClass == QueryClass.POLL ? BURST_COUNT : BURST_COUNT - POLL_RESERVE_COUNT;
        }
    }

    private final Environment environment;

    private final DirectChannel channel;
    private final LeakyBucket recentQueries;
    private final LeakyBucket recentDeferrableQueries;
    private final Map<QueryClass, ClassQueue> queues = new EnumMap<>(QueryClass.class);
    private Supplier<Mode> mode = () -> Mode.SMALL_TABLE;
    private Cancellable timer = Cancellable.NONE;
    private double virtualTime;

    public QueryBudget(Environment environment, DirectChannel channel) {
        this.environment = environment;
        this.channel = channel;
        recentQueries = new LeakyBucket(QUERIES_PER_MILLISECOND, getRunningMillis());
        recentDeferrableQueries = new LeakyBucket(DEFERRABLE_QUERIES_PER_MILLISECOND, getRunningMillis());
    }

    public void setModeSupplier(Supplier<Mode> supplier) {
        mode = supplier;
    }

    /** Sends {@code request} in the class of its message type. */
    @Override
    public Cancellable send(Request request, Consumer<Response> callback) {
        MembershipMessage type = MembershipMessage.read(
                RequestType.createReader(request.targets().get(0).payload()));
        return send(QueryClass.of(type), request, (response, sendMillis) -> callback.accept(response));
    }

    /** If the queue of {@code queryClass} is full, the response is {@link Response#RELAY_BUSY}, which says nothing about the targets. */
    public Cancellable send(QueryClass queryClass, Request request, ResponseListener listener) {
        long nowMillis = getNowMillis();
        if (mode.get() == Mode.UNLIMITED) {
            return channel.send(
                    request,
                    queryCount -> mode.get() == Mode.UNLIMITED,
                    response -> listener.handleResponse(response, nowMillis));
        }
        ClassQueue queue = queues.computeIfAbsent(queryClass, key -> new ClassQueue(key, environment));
        if (queue.submissions.size() == MAX_QUEUE_LENGTH) {
            return environment.scheduler().schedule(0, () -> listener.handleResponse(Response.RELAY_BUSY, nowMillis));
        }
        int firstQueryCount = (int)
                request.targets().stream().filter(target -> !target.spare()).count();
        return enqueue(new Submission(queue, firstQueryCount, () -> {
            long sendMillis = getNowMillis();
            return channel.send(
                    request,
                    queryCount -> tryAcquireExtraQueries(queue, queryCount),
                    response -> listener.handleResponse(response, sendMillis));
        }));
    }

    /** Schedules {@code sender} once the budget covers {@code queryCount} queries, which it sends through another channel. */
    public void acquireQueries(QueryClass queryClass, int queryCount, Runnable sender) {
        ClassQueue queue = queues.computeIfAbsent(queryClass, key -> new ClassQueue(key, environment));
        enqueue(new Submission(queue, queryCount, () -> environment.scheduler().schedule(0, sender)));
    }

    private Cancellable enqueue(Submission submission) {
        ClassQueue queue = submission.queue;
        QueryClass queryClass = queue.queryClass;
        double headStart = queryClass == QueryClass.POLL ? (double) POLL_RESERVE_COUNT / queryClass.getWeight() : 0;
        queue.virtualTime = Math.max(queue.virtualTime, virtualTime - headStart);
        queue.submissions.add(submission);
        queue.queryCount += submission.queryCount;
        sendWaitingRequests();
        return submission;
    }

    public int countWaitingQueries(QueryClass queryClass) {
        ClassQueue queue = queues.get(queryClass);
        return queue == null ? 0 : queue.queryCount;
    }

    private void sendWaitingRequests() {
        timer.cancel();
        boolean overloaded = mode.get() == Mode.LARGE_TABLE_OVERLOADED;
        for (ClassQueue queue = selectQueue(overloaded); queue != null; queue = selectQueue(overloaded)) {
            Submission submission = queue.submissions.element();
            long nowMillis = getRunningMillis();
            if (!recentQueries.addWithinCapacity(submission.queryCount, queue.getCapacity(), nowMillis)) {
                double excess = recentQueries.getLevel(nowMillis) + submission.queryCount - queue.getCapacity();
                timer = environment
                        .scheduler()
                        .schedule(1 + (long) (excess / QUERIES_PER_MILLISECOND), this::sendWaitingRequests);
                return;
            }
            if (overloaded && queue.queryClass.isDeferrable()) {
                recentDeferrableQueries.addAmount(submission.queryCount, nowMillis);
            }
            queue.submissions.remove();
            queue.queryCount -= submission.queryCount;
            virtualTime = Math.max(virtualTime, queue.virtualTime);
            queue.virtualTime += (double) submission.queryCount / queue.queryClass.getWeight();
            for (int index = 0; index < submission.queryCount; index++) {
                queue.sentQueries.increment();
            }
            submission.exchange = submission.sender.get();
        }
        if (selectQueue(false) != null) {
            timer = environment
                    .scheduler()
                    .schedule((long) (1 / DEFERRABLE_QUERIES_PER_MILLISECOND), this::sendWaitingRequests);
        }
    }

    private @Nullable ClassQueue selectQueue(boolean overloaded) {
        boolean deferring =
                overloaded && recentDeferrableQueries.getLevel(getRunningMillis()) >= DEFERRABLE_BURST_COUNT;
        ClassQueue selected = null;
        for (ClassQueue queue : queues.values()) {
            if (!queue.submissions.isEmpty()
                    && !(deferring && queue.queryClass.isDeferrable())
                    && (selected == null || queue.virtualTime < selected.virtualTime)) {
                selected = queue;
            }
        }
        return selected;
    }

    /** A poll's retransmissions precede waiting requests. So do those of a large table's removals, where one loss costs a count many further queries. */
    private boolean tryAcquireExtraQueries(ClassQueue queue, int queryCount) {
        boolean allowed = switch (queue.queryClass) {
            case POLL -> true;
            case REMOVAL_COUNT -> mode.get() == Mode.LARGE_TABLE || selectQueue(false) == null;
            case SUSPECT, FINAL_PROBE, RECHECK -> mode.get() == Mode.SMALL_TABLE && selectQueue(false) == null;
            default -> selectQueue(false) == null;
        };
        // Waiting requests keep the bucket full up to their capacity.
        int capacity =
                queue.getCapacity() + (queue.queryClass == QueryClass.REMOVAL_COUNT ? POLL_RESERVE_COUNT / 4 : 0);
        return allowed && recentQueries.addWithinCapacity(queryCount, capacity, getRunningMillis());
    }

    /** Omits suspends, for which a step of the system clock can pass. */
    private long getRunningMillis() {
        return environment.clock().getRunningMillis();
    }

    private long getNowMillis() {
        return environment.clock().getMonotonicMillis();
    }
}

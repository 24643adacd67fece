package net.redwater.netdb.core.attestation;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.DoubleSupplier;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.runtime.Environment;

/**
 * Holds a proxy's answers until its uplink is almost idle. Clients have other proxies, but no other replicas, so a
 * batch must not queue ahead of this floodfill's other traffic. {@link ProxyBudget} bounds the number of answers.
 */
final class AnswerQueue {
    static final int MAX_UPLINK_DELAY_MILLIS = 20;

    private record Answer(long queriedAtMillis, Runnable sendAction) {}

    private final Environment environment;
    private final ProxyBudget budget;
    private final DoubleSupplier uplinkDelayMillis;
    private final Queue<Answer> answers = new ArrayDeque<>();

    AnswerQueue(Environment environment, ProxyBudget budget, DoubleSupplier uplinkDelayMillis) {
        this.environment = environment;
        this.budget = budget;
        this.uplinkDelayMillis = uplinkDelayMillis;
    }

    /** Runs {@code sendAction} later, unless its query has timed out by then, and releases the query's budget. */
    void addAnswer(long queriedAtMillis, Runnable sendAction) {
        if (answers.isEmpty()) {
            environment.scheduler().schedule(0, this::sendAnswers);
        }
        answers.add(new Answer(queriedAtMillis, sendAction));
    }

    private void sendAnswers() {
        long nowMillis = environment.clock().getMonotonicMillis();
        boolean sent = false;
        while (!answers.isEmpty()) {
            Answer answer = answers.element();
            if (nowMillis - answer.queriedAtMillis() < Request.MAX_TIMEOUT_MILLIS) {
                long delayMillis = (long) uplinkDelayMillis.getAsDouble() - MAX_UPLINK_DELAY_MILLIS;
                if (delayMillis > 0) {
                    if (!sent) {
                        budget.recordOtherTraffic(delayMillis);
                    }
                    environment.scheduler().schedule(delayMillis, this::sendAnswers);
                    return;
                }
                answer.sendAction().run();
                sent = true;
            }
            answers.remove();
            budget.releaseQuery();
        }
    }
}

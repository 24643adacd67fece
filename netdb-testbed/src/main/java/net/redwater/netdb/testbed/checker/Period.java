package net.redwater.netdb.testbed.checker;

import java.util.List;

/** A half-open range of Unix time. */
record Period(long fromMicros, long untilMicros) {
    static Period at(long timeMicros) {
        return new Period(timeMicros, timeMicros);
    }

    static boolean anyContains(List<Period> periods, long timeMicros) {
        for (Period period : periods) {
            if (period.contains(timeMicros)) {
                return true;
            }
        }
        return false;
    }

    boolean contains(long timeMicros) {
        return timeMicros >= fromMicros && timeMicros < untilMicros;
    }
}

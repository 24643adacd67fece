package net.redwater.netdb.core.hosting;

import java.util.LinkedHashSet;
import java.util.Set;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.runtime.Environment;

/** What the publishers of one router share, so that its own record is not published together with a service's (R12). */
final class HostedServices {
    private final ScheduleStore scheduleStore;
    private final Set<Republisher> republishers = new LinkedHashSet<>();

    HostedServices(Environment environment, NetworkParameters parameters) {
        scheduleStore = new ScheduleStore(environment, parameters);
    }

    ScheduleStore getScheduleStore() {
        return scheduleStore;
    }

    void addRepublisher(Republisher republisher) {
        republishers.add(republisher);
    }

    void removeRepublisher(Republisher republisher) {
        republishers.remove(republisher);
    }

    /** Includes the services of an earlier process, which the application may be about to publish again. */
    boolean hasOffScheduleService() {
        return scheduleStore.hasOverdueLoadedRow() || republishers.stream().anyMatch(Republisher::isOffSchedule);
    }
}

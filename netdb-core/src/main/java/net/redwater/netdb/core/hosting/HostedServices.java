package net.redwater.netdb.core.hosting;

import java.util.LinkedHashSet;
import java.util.Set;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.SharedRecord;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.wire.ByteReader;

/** What the publishers of one router share, so that its own record is not published together with a service's (R12), nor thousands of services at once. */
public final class HostedServices {
    /** The limit of a router. With those that it has hosted recently, they fit into its {@link RestrictionMemory}. */
    public static final int MAX_SERVICE_COUNT = 12_000;

    /** Bounds the timers of the resumed services while the clock is unverified. */
    private static final int MAX_CLOCK_POLLS_PER_MILLISECOND = 10;

    private final CryptoSuite crypto;
    private final byte[] labelKey;
    private final PublishWindow window;
    private final ScheduleStore scheduleStore;
    private final Set<Republisher> republishers = new LinkedHashSet<>();

    HostedServices(Environment environment, NetworkParameters parameters, byte[] routerSeed) {
        crypto = environment.crypto();
        labelKey = crypto.deriveKey(routerSeed, "netdb host label");
        scheduleStore = new ScheduleStore(environment, parameters);
        window = new PublishWindow(environment.clock(), environment.scheduler());
    }

    /** Returns the window of the operations that are off their schedule and have no caller. */
    PublishWindow getWindow() {
        return window;
    }

    /** Returns the label by which this router recognizes its own entry points in the records of {@code service}, also after losing its disk. */
    int deriveHostLabel(ServiceIdentity service) {
        return new ByteReader(crypto.hmac(labelKey, service.address().key().toByteArray())).readInt()
                | SharedRecord.PRIMARY_BIT;
    }

    long getClockPollIntervalMillis() {
        return Math.max(
                Republisher.CLOCK_POLL_INTERVAL_MILLIS, scheduleStore.getRowCount() / MAX_CLOCK_POLLS_PER_MILLISECOND);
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

package net.redwater.netdb.testbed.checker;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import net.redwater.netdb.testbed.history.KeyId;
import net.redwater.netdb.testbed.history.Operation;
import net.redwater.netdb.testbed.history.Outcome;

/**
 * Finds the times at which a service's last saved record expired although a later publish had begun. A retired service
 * begins none, so its expiry is no lapse.
 */
final class LapseFinder {
    private final Map<KeyId, Service> services = new LinkedHashMap<>();
    private final List<Long> closedLapseTimesMicros = new ArrayList<>();

    private static final class Service {
        long expiryMicros;
        long savedVersion;

        /** Whether a publish above {@code savedVersion} began before {@code expiryMicros} without being saved by then. */
        boolean isRenewalUnsaved;
    }

    /** Publishes must be added in the order in which they ended. */
    void addPublish(Operation publish) {
        Service service = services.computeIfAbsent(publish.key(), unused -> new Service());
        // A publish whose lookup fails may sign no version.
        if ((publish.version() != 0 && publish.version() <= service.savedVersion)
                || publish.outcome() == Outcome.ABANDONED) {
            return;
        }
        service.isRenewalUnsaved |= publish.startMicros() < service.expiryMicros;
        if (!publish.outcome().isFailure() || publish.outcome() == Outcome.HELD_BY_SENIORS) {
            if (service.isRenewalUnsaved && publish.endMicros() > service.expiryMicros) {
                closedLapseTimesMicros.add(service.expiryMicros);
            }
            service.expiryMicros = (publish.expiresAtMillis() - publish.clockOffsetMillis()) * 1000;
            service.savedVersion = publish.version();
            service.isRenewalUnsaved = false;
        }
    }

    /** Includes the expiry of each service whose last publish failed, even if that lies after the end of the run. */
    List<Long> getLapseTimesMicros() {
        List<Long> timesMicros = new ArrayList<>(closedLapseTimesMicros);
        services.values().stream()
                .filter(service -> service.isRenewalUnsaved)
                .forEach(service -> timesMicros.add(service.expiryMicros));
        return timesMicros;
    }
}

package net.redwater.netdb.router;

import java.time.Instant;
import java.util.Optional;
import net.redwater.netdb.core.record.HostRole;
import net.redwater.netdb.core.record.ServiceAddress;
import net.redwater.netdb.core.record.ServiceRecord;

/**
 * A snapshot of one entry of the {@link ServiceRegistry}.
 *
 * @param lastResult empty until a publish or a standby's check has ended
 * @param delegationExpiresAt empty if the router has the service's master key
 */
public record RegisteredService(
        ServiceAddress address,
        ServiceRecord record,
        Optional<PublishResult> lastResult,
        HostRole role,
        Optional<Instant> delegationExpiresAt) {
    /** Omits the address, which contains a secret, and the record. */
    @Override
    public String toString() {
        return "RegisteredService[role=" + role + "]";
    }
}

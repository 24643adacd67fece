package net.redwater.netdb.router;

import java.util.Objects;
import java.util.Optional;
import net.redwater.netdb.core.record.HostRole;
import net.redwater.netdb.core.record.ReaderPolicy;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;

/**
 * The arguments of one registration in {@link ServiceRegistry#registerAll}.
 *
 * @param role empty to keep a registered service's role, and to make a new one primary
 */
public record ServiceRegistration(
        ServiceIdentity service, ServiceRecord record, Optional<HostRole> role, ReaderPolicy policy) {
    public ServiceRegistration {
        Objects.requireNonNull(service, "service");
        Objects.requireNonNull(record, "record");
        Objects.requireNonNull(role, "role");
        Objects.requireNonNull(policy, "policy");
    }

    public ServiceRegistration(ServiceIdentity service, ServiceRecord record) {
        this(service, record, Optional.empty(), ReaderPolicy.KEEP_RESTRICTION);
    }

    /** Omits the record, whose entry points may be private. */
    @Override
    public String toString() {
        return "ServiceRegistration[role=" + role + "]";
    }
}

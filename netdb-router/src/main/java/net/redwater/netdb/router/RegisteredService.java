package net.redwater.netdb.router;

import java.util.Optional;
import net.redwater.netdb.core.record.ServiceAddress;
import net.redwater.netdb.core.record.ServiceRecord;

/** A snapshot of one entry of the {@link ServiceRegistry}. {@code lastResult} is empty until a publish has ended. */
public record RegisteredService(ServiceAddress address, ServiceRecord record, Optional<PublishResult> lastResult) {}

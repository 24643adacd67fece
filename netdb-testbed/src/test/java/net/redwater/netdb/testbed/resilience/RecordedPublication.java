package net.redwater.netdb.testbed.resilience;

import java.util.ArrayList;
import java.util.List;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.hosting.PublicationListener;
import net.redwater.netdb.core.record.HostRole;
import net.redwater.netdb.core.record.ReaderPolicy;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;

/** The events of one host's publication. */
final class RecordedPublication implements PublicationListener {
    final List<OperationResult> results = new ArrayList<>();
    final List<Long> warnedExpiries = new ArrayList<>();
    final List<Long> standbyVersions = new ArrayList<>();
    final List<Long> supersedingVersions = new ArrayList<>();

    static RecordedPublication start(
            SimulatedRouter host, ServiceIdentity service, ServiceRecord record, HostRole role) {
        return start(host, service, record, role, ReaderPolicy.KEEP_RESTRICTION);
    }

    static RecordedPublication start(
            SimulatedRouter host, ServiceIdentity service, ServiceRecord record, HostRole role, ReaderPolicy policy) {
        RecordedPublication publication = new RecordedPublication();
        host.getPublisher(service).hostService(record, role, policy, publication);
        return publication;
    }

    @Override
    public void handleResult(OperationResult result) {
        results.add(result);
    }

    @Override
    public void handleOtherHost(long version, long expiresAtMillis, boolean superseded) {
        (superseded ? supersedingVersions : standbyVersions).add(version);
    }

    @Override
    public void handleLapseWarning(long expiresAtMillis) {
        warnedExpiries.add(expiresAtMillis);
    }
}

package net.redwater.netdb.core.hosting;

import java.util.function.UnaryOperator;
import net.redwater.netdb.core.client.ClientFactory;
import net.redwater.netdb.core.exchange.Channel;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.record.RouterIdentity;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.tunnel.TunnelPool;

/** Creates the publishers of one router. */
public final class PublisherFactory {
    private final ClientFactory clientFactory;
    private final RestrictionMemory restrictionMemory;
    private final HostedServices hostedServices;

    public PublisherFactory(
            Environment environment,
            NetworkParameters parameters,
            RouterIdentity routerIdentity,
            ClientFactory clientFactory) {
        this.clientFactory = clientFactory;
        restrictionMemory = new RestrictionMemory(environment, parameters, routerIdentity.seed());
        hostedServices = new HostedServices(environment, parameters, routerIdentity.seed());
    }

    public Publisher createPublisher(ServiceIdentity service, TunnelPool tunnels) {
        return createPublisher(service, tunnels, UnaryOperator.identity());
    }

    /** {@code interceptor} decorates the observer of each publish, renewals and retries included. */
    public Publisher createPublisher(
            ServiceIdentity service, TunnelPool tunnels, UnaryOperator<PublishObserver> interceptor) {
        return new Publisher(
                clientFactory.createServiceContext(tunnels),
                service,
                clientFactory.getVersionMemory(),
                restrictionMemory,
                hostedServices,
                interceptor);
    }

    /** Creates the publisher of a router record that names its origin anyway (R11). {@code interceptor} decorates the observer of each publish. */
    public Publisher createDirectPublisher(
            RouterIdentity owner, Channel directChannel, UnaryOperator<PublishObserver> interceptor) {
        return new Publisher(
                clientFactory.createDirectContext(directChannel),
                owner,
                clientFactory.getVersionMemory(),
                restrictionMemory,
                hostedServices,
                interceptor);
    }

    /** Returns whether an earlier process has stored the schedule of a service. */
    public boolean hasStoredServiceSchedule() {
        return hostedServices.getScheduleStore().hasLoadedServiceRow();
    }

    /** States that the replicas may not hold the saves of earlier processes. Each of those records is published within the delay of a repair. */
    public void discardStoredSchedules() {
        hostedServices.getScheduleStore().discardLoadedPayloads();
    }
}

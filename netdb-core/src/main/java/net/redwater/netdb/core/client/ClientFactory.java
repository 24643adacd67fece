package net.redwater.netdb.core.client;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import net.redwater.netdb.core.directory.RelayRecord;
import net.redwater.netdb.core.exchange.Channel;
import net.redwater.netdb.core.membership.MembershipView;
import net.redwater.netdb.core.overload.Admission;
import net.redwater.netdb.core.overload.AttemptQueue;
import net.redwater.netdb.core.record.RecordValidator;
import net.redwater.netdb.core.record.RouterIdentity;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.tunnel.TunnelPool;

/** Creates the clients of one router, and the contexts of its publishers. */
public final class ClientFactory {

    private final Environment environment;
    private final NetworkDefinition network;
    private final RouterIdentity routerIdentity;
    private final MembershipView membership;
    private final Admission admission;
    private final AttemptQueue attemptQueue;
    private final PendingStores pendingStores = new PendingStores();
    private final ClientLimits limits;
    private final RecordValidator validator;
    private final VersionMemory versionMemory;

    public ClientFactory(
            Environment environment,
            NetworkDefinition network,
            RouterIdentity routerIdentity,
            MembershipView membership,
            Admission admission,
            ClientLimits limits) {
        this.limits = limits;
        this.admission = admission;
        attemptQueue = new AttemptQueue(environment, admission);
        this.environment = environment;
        this.network = network;
        this.routerIdentity = routerIdentity;
        this.membership = membership;
        validator = new RecordValidator(environment.crypto(), environment.clock(), network.parameters());
        versionMemory = new VersionMemory(environment, network.parameters(), limits.maxVersionCount());
    }

    /** Creates a client. The same {@code identityName} on the same router resumes the same memory of versions. */
    public DirectoryClient createClient(String identityName, TunnelPool tunnels) {
        return new DirectoryClient(
                createContext(tunnels),
                versionMemory,
                environment.crypto().deriveKey(routerIdentity.seed(), "netdb client " + identityName),
                limits);
    }

    /** Creates the context of a service's publisher. */
    public ClientContext createServiceContext(TunnelPool tunnels) {
        WorkBudget workBudget = new WorkBudget(environment.clock());
        return createContext(tunnels, workBudget, () -> !workBudget.isRenewalDue());
    }

    /** Creates a context without tunnels, for a router record that names its origin anyway (R11). */
    public ClientContext createDirectContext(Channel directChannel) {
        return createContext(new DirectPool(directChannel));
    }

    public VersionMemory getVersionMemory() {
        return versionMemory;
    }

    /** Creates a client without tunnels. It may look up only the router's own record, which names its origin anyway (R11). */
    public DirectoryClient createDirectClient(Channel directChannel) {
        return new DirectoryClient(
                createDirectContext(directChannel),
                versionMemory,
                environment.crypto().deriveKey(routerIdentity.seed(), "netdb own record"),
                record -> {});
    }

    /** Returns whether some identity's lookups of further keys fail, because it has used its share of the memory of versions. */
    public boolean isVersionMemoryFull() {
        return versionMemory.isFull();
    }

    /** Starts a {@link SampleOperation}, which closes {@code tunnels}. One of the callbacks runs within 10 s. */
    public Cancellable sampleRouters(
            TunnelPool tunnels,
            Consumer<List<List<RelayRecord>>> sampleCallback,
            Consumer<OperationResult> failureCallback) {
        return new SampleOperation(createContext(tunnels), sampleCallback, failureCallback).start();
    }

    private ClientContext createContext(TunnelPool tunnels) {
        return createContext(tunnels, new WorkBudget(environment.clock()), () -> false);
    }

    private ClientContext createContext(TunnelPool tunnels, WorkBudget workBudget, BooleanSupplier isDeferrable) {

        return new ClientContext(
                environment,
                network,
                membership,
                validator,
                tunnels,
                admission,
                attemptQueue.createLane(isDeferrable, workBudget::isFirstPublish),
                new HedgeBudget(environment.clock()),
                workBudget,
                new HotKeys(environment),
                new RetainedRecords(network.epochSchedule()),
                pendingStores);
    }
}

package net.redwater.netdb.testbed.plan;

import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import net.redwater.netdb.core.collection.RandomSelection;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.crypto.StandardCryptoSuite;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.record.RouterIdentity;
import net.redwater.netdb.core.record.ServiceAddress;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.Floodfill;
import net.redwater.netdb.core.routing.FloodfillTable;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.testbed.network.AddressTable;
import net.redwater.netdb.testbed.scenario.Interval;
import net.redwater.netdb.testbed.scenario.Role;
import net.redwater.netdb.testbed.scenario.Scenario;
import net.redwater.netdb.testbed.scenario.ScenarioEvent;
import net.redwater.netdb.testbed.scenario.Selection;

/** Everything about a run that follows from its scenario. Thread-safe. A service's index is its popularity rank - 1. */
public final class Plan implements AddressTable {
    /**
     * The Unix time that true clocks show when any run starts, also on real sockets. Routing keys depend on the date,
     * so with real dates a seed would not determine who is closest to a service.
     */
    public static final long START_MILLIS =
            Instant.parse("2030-01-01T12:00:00Z").toEpochMilli();

    public static final long START_MICROS = START_MILLIS * 1000;

    public static final int MAX_SEED_COUNT = 16;

    private final Scenario scenario;
    private final SetupSchedule setup;
    private final Identities identities;
    private final ServiceKeys serviceKeys;
    private final Population population;
    private final List<Endpoint> endpoints = new ArrayList<>();
    private final EndpointIndex routerIndexes;
    private final FloodfillTable initialTable;
    private final PlannedDocuments documents;
    private final NetworkDefinition network;
    private final List<Group> partitions;
    private final List<Group> retirements;
    private final List<RetiredKeyUse> retiredKeyUses;
    private final SortedMap<Long, List<Floodfill>> agedSybils;
    private final ServiceHosts serviceHosts;
    private final Workload workload;

    private Plan(
            Scenario scenario,
            Supplier<CryptoSuite> cryptoFactory,
            IntFunction<Endpoint> endpointAllocator,
            List<Long> sybilNonces) {
        this.scenario = scenario;
        setup = new SetupSchedule(scenario);
        long measuredStartMillis = START_MILLIS + setup.getDurationMillis() + scenario.warmupMillis();
        identities = new Identities(scenario, cryptoFactory);
        serviceKeys = new ServiceKeys(scenario, identities);
        population = new Population(scenario, measuredStartMillis);
        allocateEndpoints(endpointAllocator);
        List<Floodfill> floodfills = population.findMembers(Role.FLOODFILL).stream()
                .map(this::deriveFloodfill)
                .toList();
        initialTable = FloodfillTable.of(floodfills);
        documents = new PlannedDocuments(
                scenario,
                cryptoFactory.get(),
                defineNetwork(scenario, measuredStartMillis, floodfills),
                measuredStartMillis);
        network = documents.getNetwork();

        EventResolver resolver = new EventResolver(
                scenario,
                population,
                identities,
                new KeySpaceLocator(identities, network, measuredStartMillis, sybilNonces));
        resolver.resolveEvents();
        allocateEndpoints(endpointAllocator);
        routerIndexes = new EndpointIndex(endpoints);
        partitions = new ArrayList<>(resolver.getPartitions());
        retirements = resolver.getRetirements();
        retiredKeyUses = resolver.getRetiredKeyUses();
        agedSybils = getRouters().stream()
                .filter(router -> router.origin() == PlannedRouter.Origin.AGED_SYBIL)
                .collect(Collectors.groupingBy(
                        PlannedRouter::joinMillis,
                        TreeMap::new,
                        Collectors.mapping(this::deriveFloodfill, Collectors.toUnmodifiableList())));
        serviceHosts = new ServiceHosts(scenario, population);
        resolver.resolveHostEvents(serviceHosts);
        workload = new Workload(scenario, population);
    }

    /**
     * Derives the plan of {@code scenario}.
     *
     * @param cryptoFactory creates a new suite on each call
     * @param endpointAllocator is called once for each router index, in order, and returns distinct endpoints
     * @throws IllegalArgumentException if an event needs more routers than its role has
     */
    public static Plan create(
            Scenario scenario, Supplier<CryptoSuite> cryptoFactory, IntFunction<Endpoint> endpointAllocator) {
        return create(scenario, cryptoFactory, endpointAllocator, List.of());
    }

    /** Derives a plan without grinding, from the {@link #getSybilNonces} of another plan of the same scenario. */
    public static Plan create(
            Scenario scenario,
            Supplier<CryptoSuite> cryptoFactory,
            IntFunction<Endpoint> endpointAllocator,
            List<Long> sybilNonces) {
        return new Plan(scenario, cryptoFactory, endpointAllocator, sybilNonces);
    }

    /** Derives the plan of a run on real sockets for a step that sends nothing, with placeholder endpoints. */
    public static Plan createWithoutEndpoints(Scenario scenario, List<Long> sybilNonces) {
        return create(scenario, StandardCryptoSuite::new, routerIndex -> new Endpoint(0, routerIndex, 0), sybilNonces);
    }

    /**
     * Tells the checker of one event that was applied from outside, given as the fault of each affected router. Must be
     * called before other threads use the plan.
     */
    public void declareExternalEvent(List<Fault> faults) {
        BitSet memberIndexes = new BitSet();
        for (Fault fault : faults) {
            population.addFault(fault);
            memberIndexes.set(fault.routerIndex(), fault.kind() == Fault.Kind.PARTITION);
        }
        if (!memberIndexes.isEmpty()) {
            partitions.add(new Group(faults.get(0).interval(), memberIndexes));
        }
    }

    public Scenario getScenario() {
        return scenario;
    }

    public SetupSchedule getSetup() {
        return setup;
    }

    public NetworkDefinition getNetwork() {
        return network;
    }

    public PlannedDocuments getDocuments() {
        return documents;
    }

    /** Returns the first router without a fault, which submits the documents, or -1 if there is none of either. */
    public int getSubmitterIndex() {
        return documents.getSubmissions().isEmpty()
                ? -1
                : IntStream.range(0, getRouters().size())
                        .filter(index -> getFaults(index).isEmpty())
                        .findFirst()
                        .orElse(-1);
    }

    public Workload getWorkload() {
        return workload;
    }

    /** Returns every router that ever exists, by index. */
    public List<PlannedRouter> getRouters() {
        return population.getRouters();
    }

    public RouterIdentity deriveRouterIdentity(int routerIndex) {
        return identities.deriveRouter(routerIndex);
    }

    public RecordKey getRouterKey(int routerIndex) {
        return identities.getRouterKey(routerIndex);
    }

    public Contact getContact(int routerIndex) {
        return Contact.of(deriveRouterIdentity(routerIndex), getEndpoint(routerIndex));
    }

    @Override
    public Endpoint getEndpoint(int routerIndex) {
        return endpoints.get(routerIndex);
    }

    @Override
    public int findRouterIndex(Endpoint endpoint) {
        return routerIndexes.findIndex(endpoint);
    }

    /** Returns the floodfills that are established when the run starts. */
    public FloodfillTable getInitialTable() {
        return initialTable;
    }

    /** Returns the share of the initial table that a router starts with. Seeds know all of it, or no one could. */
    public FloodfillTable deriveKnownTable(int routerIndex) {
        int count = Selection.applyPercent(scenario.network().knownFloodfillPercent(), initialTable.size());
        if (count == initialTable.size() || routerIndex < network.seeds().size()) {
            return initialTable;
        }
        RandomGenerator random = RandomStream.KNOWN_FLOODFILLS.createGenerator(scenario, routerIndex);
        return FloodfillTable.of(RandomSelection.selectElements(random, initialTable.getFloodfills(), count));
    }

    /** Returns the Sybils that arrive established, by the scenario time of their arrival. */
    public SortedMap<Long, List<Floodfill>> getAgedSybils() {
        return Collections.unmodifiableSortedMap(agedSybils);
    }

    /** Returns the results of grinding, in the order of the Sybils' router indexes. */
    public List<Long> getSybilNonces() {
        return identities.getSybilNonces();
    }

    /** Returns all faults, by router index. */
    public List<Fault> getFaults() {
        return getRouters().stream()
                .flatMap(router -> getFaults(router.index()).stream())
                .toList();
    }

    public List<Fault> getFaults(int routerIndex) {
        return List.copyOf(population.getFaults(routerIndex));
    }

    /** Returns the scenario times, in order, at which a router joins or one of its faults begins or ends. */
    public long[] getTransitionTimes(int routerIndex) {
        return population.getTransitionTimes(routerIndex);
    }

    /** Returns the routers that each partition event cuts off. */
    public List<Group> getPartitions() {
        return List.copyOf(partitions);
    }

    public ServiceKeys getServiceKeys() {
        return serviceKeys;
    }

    public ServiceAddress getServiceAddress(int serviceIndex) {
        return identities.getServiceAddress(serviceIndex);
    }

    /** Returns the index of the router that publishes a service. */
    public int getServiceHost(int serviceIndex) {
        return serviceHosts.getRouterIndex(serviceIndex);
    }

    /** Returns the indexes of the services that a router publishes. */
    public int[] getHostedServices(int routerIndex) {
        return serviceHosts.getServiceIndexes(routerIndex);
    }

    /** Returns the intervals during which a service does not publish. */
    public List<Interval> getRetirements(int serviceIndex) {
        return retirements.stream()
                .filter(group -> group.memberIndexes().get(serviceIndex))
                .map(Group::interval)
                .toList();
    }

    public List<RetiredKeyUse> getRetiredKeyUses(int routerIndex) {
        return retiredKeyUses.stream()
                .filter(use -> use.routerIndex() == routerIndex)
                .toList();
    }

    /** Returns an address that nobody publishes. */
    public ServiceAddress getMissingAddress(int missingIndex) {
        RandomGenerator random = RandomStream.MISSING_KEYS.createGenerator(scenario, missingIndex);
        RecordKey key = new RecordKey(random.nextLong(), random.nextLong(), random.nextLong(), random.nextLong());
        return new ServiceAddress(key, random.nextLong(), random.nextLong());
    }

    private void allocateEndpoints(IntFunction<Endpoint> endpointAllocator) {
        for (int index = endpoints.size(); index < getRouters().size(); index++) {
            endpoints.add(endpointAllocator.apply(index));
        }
    }

    private Floodfill deriveFloodfill(PlannedRouter router) {
        return new Floodfill(getContact(router.index()), router.optInTimeMillis());
    }

    /** Only the seeds are founders, so that a router that joins has to fetch the rest of the table. */
    private static NetworkDefinition defineNetwork(
            Scenario scenario, long measuredStartMillis, List<Floodfill> floodfills) {
        NetworkParameters parameters = new NetworkParameters(
                scenario.seed(),
                scenario.network().probationMillis(),
                scenario.load().getServiceLifetimeMillis(),
                // The notice of a change is the longest retention.
                scenario.getEvents(ScenarioEvent.ChangeParameters.class).isEmpty()
                        ? NetworkParameters.createDefault(scenario.seed()).routerLifetimeMillis()
                        : scenario.load().getServiceLifetimeMillis(),
                scenario.network().maxClockSkewMillis(),
                false);
        List<Long> rotationTimesMillis = scenario.getEvents(ScenarioEvent.Rotate.class).stream()
                .map(event -> measuredStartMillis + event.interval().fromMillis())
                .toList();
        List<Floodfill> founders = floodfills.stream().limit(MAX_SEED_COUNT).toList();
        return new NetworkDefinition(
                parameters,
                rotationTimesMillis.isEmpty()
                        ? scenario.network().rotation()
                        : new RotationSchedule(rotationTimesMillis),
                founders,
                founders.stream().map(Floodfill::contact).toList());
    }
}

package net.redwater.netdb.testbed.plan;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.redwater.netdb.core.collection.RandomSelection;
import net.redwater.netdb.core.routing.ReplicaGroups;
import net.redwater.netdb.router.toml.Durations;
import net.redwater.netdb.testbed.hostile.MisbehaviorMode;
import net.redwater.netdb.testbed.plan.PlannedRouter.Origin;
import net.redwater.netdb.testbed.scenario.DiskState;
import net.redwater.netdb.testbed.scenario.Interval;
import net.redwater.netdb.testbed.scenario.Role;
import net.redwater.netdb.testbed.scenario.Scenario;
import net.redwater.netdb.testbed.scenario.ScenarioEvent;
import net.redwater.netdb.testbed.scenario.Selection;

/** Decides whom each event affects. Events are resolved in time order, because each sees the effects of earlier ones. */
final class EventResolver {
    private static final double MINUTE_MILLIS = 60_000;

    private record Step(long millis, int eventIndex, Runnable action) {}

    private final Scenario scenario;
    private final Population population;
    private final Identities identities;
    private final KeySpaceLocator locator;
    private final List<Group> partitions = new ArrayList<>();
    private final List<Group> retirements = new ArrayList<>();
    private final List<RetiredKeyUse> retiredKeyUses = new ArrayList<>();
    private final List<Consumer<ServiceHosts>> hostEvents = new ArrayList<>();
    private final Queue<Step> steps =
            new PriorityQueue<>(Comparator.comparingLong(Step::millis).thenComparingInt(Step::eventIndex));

    EventResolver(Scenario scenario, Population population, Identities identities, KeySpaceLocator locator) {
        this.scenario = scenario;
        this.population = population;
        this.identities = identities;
        this.locator = locator;
    }

    /** Adds the routers and faults of all events to the population. */
    void resolveEvents() {
        for (int index = 0; index < scenario.events().size(); index++) {
            int eventIndex = index;
            steps.add(new Step(
                    scenario.events().get(index).interval().fromMillis(), index, () -> resolveEvent(eventIndex)));
        }
        while (!steps.isEmpty()) {
            steps.remove().action().run();
        }
    }

    /** Adds the faults of the events with {@code host_of}. The hosts depend on all other events, so these come last. */
    void resolveHostEvents(ServiceHosts hosts) {
        hostEvents.forEach(event -> event.accept(hosts));
    }

    List<Group> getPartitions() {
        return List.copyOf(partitions);
    }

    List<Group> getRetirements() {
        return List.copyOf(retirements);
    }

    List<RetiredKeyUse> getRetiredKeyUses() {
        return List.copyOf(retiredKeyUses);
    }

    /** Rotate, load, flash crowd and delegate events choose no one, so they are absent here. */
    private void resolveEvent(int eventIndex) {
        ScenarioEvent event = scenario.events().get(eventIndex);
        Interval interval = event.interval();
        RandomGenerator random = RandomStream.EVENTS.createGenerator(scenario, eventIndex);
        if (event instanceof ScenarioEvent.Crash crash) {
            addFaults(
                    event,
                    crash.selection(),
                    random,
                    index -> new Fault(index, Fault.Kind.CRASH, interval, crash.disk(), null, 0, crash.backupMillis()));
        } else if (event instanceof ScenarioEvent.Pause pause) {
            addFaults(event, pause.selection(), random, index -> Fault.of(index, Fault.Kind.PAUSE, interval));
        } else if (event instanceof ScenarioEvent.OptOut optOut) {
            addFaults(event, optOut.selection(), random, index -> Fault.of(index, Fault.Kind.OPT_OUT, interval));
        } else if (event instanceof ScenarioEvent.Suspend suspend) {
            addFaults(event, suspend.selection(), random, index -> Fault.of(index, Fault.Kind.SUSPEND, interval));
        } else if (event instanceof ScenarioEvent.ClockStep step) {
            addFaults(event, step.selection(), random, index -> Fault.ofClockStep(index, interval, step.stepMillis()));
        } else if (event instanceof ScenarioEvent.Partition partition) {
            resolvePartition(partition, random);
        } else if (event instanceof ScenarioEvent.Misbehave misbehave) {
            resolveMisbehave(misbehave, random);
        } else if (event instanceof ScenarioEvent.Sybil sybil) {
            resolveSybil(eventIndex, sybil);
        } else if (event instanceof ScenarioEvent.Join join) {
            resolveJoin(join, random);
        } else if (event instanceof ScenarioEvent.Churn churn) {
            resolveChurn(eventIndex, churn, random);
        } else if (event instanceof ScenarioEvent.Retire retire) {
            resolveRetire(retire, random);
        } else if (event instanceof ScenarioEvent.RetiredKey retiredKey) {
            selectRouters(event, retiredKey.selection(), random)
                    .forEach(router -> retiredKeyUses.add(
                            new RetiredKeyUse(router.index(), retiredKey.targetRank() - 1, interval)));
        }
    }

    private void addFaults(
            ScenarioEvent event, Selection selection, RandomGenerator random, IntFunction<Fault> faultOfRouter) {
        if (selection.hostOfRank() > 0) {
            hostEvents.add(hosts ->
                    population.addFault(faultOfRouter.apply(hosts.getRouterIndex(selection.hostOfRank() - 1))));
        } else {
            selectRouters(event, selection, random)
                    .forEach(router -> population.addFault(faultOfRouter.apply(router.index())));
        }
    }

    private void resolvePartition(ScenarioEvent.Partition event, RandomGenerator random) {
        BitSet memberIndexes = new BitSet();
        for (PlannedRouter router : selectRouters(event, event.selection(), random)) {
            memberIndexes.set(router.index());
            population.addFault(Fault.of(router.index(), Fault.Kind.PARTITION, event.interval()));
        }
        partitions.add(new Group(event.interval(), memberIndexes));
    }

    private void resolveMisbehave(ScenarioEvent.Misbehave event, RandomGenerator random) {
        for (PlannedRouter router : selectRouters(event, event.selection(), random)) {
            if (router.isFloodfill()) {
                addHostility(router.index(), Fault.Kind.HOSTILE_FLOODFILL, event.interval(), event.mode());
            }
            if (event.selection().role() != Role.FLOODFILL) {
                addHostility(router.index(), Fault.Kind.HOSTILE_RELAY, event.interval(), event.mode());
            }
        }
    }

    private void resolveSybil(int eventIndex, ScenarioEvent.Sybil event) {
        Interval interval = event.interval();
        Origin origin = event.aged() ? Origin.AGED_SYBIL : Origin.FRESH_SYBIL;
        for (long nonce : locator.findSybilNonces(eventIndex, event, population.findMembers(Role.FLOODFILL))) {
            int routerIndex = population.addRouter(
                    PlannedRouter.Type.FLOODFILL, origin, interval.fromMillis(), event.minAgeMillis());
            identities.addSybil(routerIndex, nonce);
            addHostility(routerIndex, Fault.Kind.HOSTILE_FLOODFILL, interval, event.mode());
            population.addDeparture(routerIndex, interval.untilMillis());
        }
    }

    private void resolveJoin(ScenarioEvent.Join event, RandomGenerator random) {
        for (int count = 0; count < event.count(); count++) {
            PlannedRouter.Type type = switch (event.role()) {
                case FLOODFILL -> PlannedRouter.Type.FLOODFILL;
                case RELAY -> PlannedRouter.Type.RELAY;
                case ANY ->
                    population
                            .getRouters()
                            .get(random.nextInt(scenario.network().routerCount()))
                            .type();
            };
            int routerIndex =
                    population.addRouter(type, Origin.JOINED, event.interval().fromMillis());
            population.addDeparture(routerIndex, event.interval().untilMillis());
        }
    }

    private void resolveChurn(int eventIndex, ScenarioEvent.Churn event, RandomGenerator random) {
        double countPerMinute = population.findMembers(event.role()).size() * event.percentPerMinute() / 100;
        double gapMillis = MINUTE_MILLIS / countPerMinute;
        long endMillis = Math.min(event.interval().untilMillis(), scenario.durationMillis());
        for (double time = event.interval().fromMillis() + gapMillis / 2; time < endMillis; time += gapMillis) {
            long millis = (long) time;
            steps.add(new Step(millis, eventIndex, () -> replaceRouter(event.role(), millis, random)));
        }
    }

    private void replaceRouter(Role role, long millis, RandomGenerator random) {
        List<PlannedRouter> members = population.findMembers(role);
        if (!members.isEmpty()) {
            PlannedRouter router = members.get(random.nextInt(members.size()));
            population.addDeparture(router.index(), millis);
            population.addRouter(router.type(), Origin.JOINED, millis);
        }
    }

    private void resolveRetire(ScenarioEvent.Retire event, RandomGenerator random) {
        int serviceCount = scenario.network().serviceCount();
        BitSet serviceIndexes = new BitSet();
        event.targetRanks().forEach(rank -> serviceIndexes.set(rank - 1));
        int count = Selection.applyPercent(event.percent(), serviceCount);
        RandomSelection.selectElements(
                        random, IntStream.range(0, serviceCount).boxed().toList(), count)
                .forEach(serviceIndexes::set);
        retirements.add(new Group(event.interval(), serviceIndexes));
    }

    private void addHostility(int routerIndex, Fault.Kind kind, Interval interval, MisbehaviorMode mode) {
        population.addFault(new Fault(routerIndex, kind, interval, DiskState.KEPT, mode));
    }

    private List<PlannedRouter> selectRouters(ScenarioEvent event, Selection selection, RandomGenerator random) {
        long millis = event.interval().fromMillis();
        List<PlannedRouter> members =
                selection.closestToRank() > 0 ? listGroup(selection, millis) : population.findMembers(selection.role());
        int count = selection.getCount(members.size());
        if (count > members.size()) {
            throw new IllegalArgumentException("count of the " + event.getKind() + " event at "
                    + Durations.formatMillis(millis) + " is " + count + ", but its role has only " + members.size()
                    + " routers at that time");
        }
        // Random faults go to healthy routers first, so that the shares of simultaneous events add up.
        Stream<PlannedRouter> ordered = selection.closestToRank() > 0
                ? members.stream()
                : RandomSelection.selectElements(random, members, members.size()).stream()
                        .sorted(Comparator.comparing(router -> population.hasFault(
                                router, fault -> fault.interval().contains(millis))));
        return ordered.limit(count).toList();
    }

    /** Returns the routers among which a selection with {@code closest_to} chooses, closest first. */
    private List<PlannedRouter> listGroup(Selection selection, long millis) {
        List<PlannedRouter> sorted =
                locator.sortByDistance(population.findMembers(selection.role()), selection.closestToRank(), millis);
        List<PlannedRouter> table = sorted.stream()
                .filter(router -> router.isFloodfill() && !isCandidate(router, millis))
                .toList();
        Stream<PlannedRouter> group = switch (selection.group()) {
            case ALL -> sorted.stream().sorted(Comparator.comparing(router -> isCandidate(router, millis)));
            case SENIORS -> streamSeniorGroup(table);
            case FOUNDERS ->
                table.stream()
                        .filter(router -> router.origin() == Origin.INITIAL && router.index() < Plan.MAX_SEED_COUNT);
            case REPLICAS -> streamReplicas(table);
            case SUCCESSORS -> {
                List<PlannedRouter> remaining = new ArrayList<>(table);
                remaining.removeAll(streamReplicas(table).toList());
                yield streamReplicas(remaining);
            }
        };
        return group.skip(selection.skipCount()).toList();
    }

    private static Stream<PlannedRouter> streamReplicas(List<PlannedRouter> tableByDistance) {
        return Stream.concat(
                        tableByDistance.stream().limit(ReplicaGroups.GROUP_SIZE), streamSeniorGroup(tableByDistance))
                .distinct();
    }

    private static Stream<PlannedRouter> streamSeniorGroup(List<PlannedRouter> tableByDistance) {
        Set<PlannedRouter> seniors = tableByDistance.stream()
                .sorted(Comparator.comparingLong(PlannedRouter::optInTimeMillis))
                .limit(Math.max(ReplicaGroups.GROUP_SIZE, tableByDistance.size() / 3))
                .collect(Collectors.toSet());
        return tableByDistance.stream().filter(seniors::contains).limit(ReplicaGroups.GROUP_SIZE);
    }

    /** A floodfill on probation holds no records, so it does not count among a service's closest. */
    private boolean isCandidate(PlannedRouter router, long millis) {
        return router.isFloodfill()
                && millis < router.joinMillis() + scenario.network().probationMillis();
    }
}

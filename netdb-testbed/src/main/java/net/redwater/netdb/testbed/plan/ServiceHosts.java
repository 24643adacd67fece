package net.redwater.netdb.testbed.plan;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import net.redwater.netdb.core.collection.RandomSelection;
import net.redwater.netdb.testbed.scenario.Scenario;

/** Assigns services round-robin to the initial routers that stay honest and never fail permanently, so that they stay alive. */
final class ServiceHosts {
    private final int serviceCount;
    private final List<PlannedRouter> hosts;
    private final Map<Integer, Integer> firstServiceIndexByRouter = new HashMap<>();

    ServiceHosts(Scenario scenario, Population population) {
        serviceCount = scenario.network().serviceCount();
        List<PlannedRouter> initialRouters =
                population.getRouters().subList(0, scenario.network().routerCount());
        List<PlannedRouter> reliableRouters = initialRouters.stream()
                .filter(router -> !population.hasFault(
                        router, fault -> fault.isHostile() || fault.interval().isPermanent()))
                .toList();
        List<PlannedRouter> candidates = reliableRouters.isEmpty() ? initialRouters : reliableRouters;
        hosts = RandomSelection.selectElements(
                RandomStream.SERVICE_HOSTS.createGenerator(scenario, 0), candidates, candidates.size());
        for (int index = 0; index < hosts.size(); index++) {
            firstServiceIndexByRouter.put(hosts.get(index).index(), index);
        }
    }

    int getRouterIndex(int serviceIndex) {
        return hosts.get(serviceIndex % hosts.size()).index();
    }

    int[] getServiceIndexes(int routerIndex) {
        int firstIndex = firstServiceIndexByRouter.getOrDefault(routerIndex, serviceCount);
        return IntStream.iterate(firstIndex, index -> index < serviceCount, index -> index + hosts.size())
                .toArray();
    }
}

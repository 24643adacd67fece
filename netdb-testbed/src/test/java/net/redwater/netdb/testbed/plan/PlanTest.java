package net.redwater.netdb.testbed.plan;

import static net.redwater.netdb.testbed.scenario.TestScenarios.createScenario;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.crypto.StandardCryptoSuite;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.Floodfill;
import net.redwater.netdb.core.routing.FloodfillTable;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.testbed.scenario.Interval;
import net.redwater.netdb.testbed.scenario.Scenario;
import org.junit.jupiter.api.Test;

class PlanTest {
    private static final String SYBILS = "at='5s', kind='sybil', count=9, targets=[1, 7], mode='stale', aged=true";

    private final CryptoSuite crypto = new StandardCryptoSuite();

    @Test
    void sameSeedGivesSamePlanAndAnotherSeedDoesNot() {
        Scenario scenario =
                createScenario("clock_skew = '5s'", "at='0s', kind='churn', role='any', percent_per_minute=5");
        Plan first = Plan.createWithoutEndpoints(scenario, List.of());
        Plan second = Plan.createWithoutEndpoints(scenario, List.of());
        Plan reseeded = Plan.createWithoutEndpoints(scenario.withSeed(2), List.of());

        assertThat(first.getRouters()).isEqualTo(second.getRouters()).isNotEqualTo(reseeded.getRouters());
        assertThat(first.getFaults()).isEqualTo(second.getFaults()).isNotEqualTo(reseeded.getFaults());
        assertThat(first.getServiceAddress(3))
                .isEqualTo(second.getServiceAddress(3))
                .isNotEqualTo(reseeded.getServiceAddress(3));
    }

    @Test
    void simultaneousRandomFaultsHitDifferentRouters() {
        Plan plan = createPlan(
                "at='0s', kind='misbehave', mode='drop', role='floodfill', percent=50",
                "at='0s', kind='misbehave', mode='stall', role='floodfill', percent=50");

        assertThat(plan.getFaults()).extracting(Fault::routerIndex).hasSize(80).doesNotHaveDuplicates();
    }

    @Test
    void closestToChoosesTheClosestGroupAfterARotation() {
        Plan plan =
                createPlan("at='1s', kind='rotate'", "at='5s', kind='crash', role='floodfill', count=8, closest_to=2");

        assertThat(plan.getFaults().stream().map(fault -> plan.getContact(fault.routerIndex())))
                .containsExactlyInAnyOrderElementsOf(plan.getInitialTable()
                        .getReplicas(getRoutingKey(plan, 2, 5000))
                        .closest());
        assertThat(getRoutingKey(plan, 2, 1000)).isNotEqualTo(getRoutingKey(plan, 2, 999));
        assertThat(plan.getSetup().isFixed()).isTrue();
    }

    @Test
    void sybilsAreCloserToTheirTargetsThanAnyHonestFloodfillAndNotSenior() {
        Plan plan = createPlan(SYBILS);
        List<Floodfill> sybils = plan.getAgedSybils().get(5000L);
        List<Contact> contacts = sybils.stream().map(Floodfill::contact).toList();
        FloodfillTable table =
                FloodfillTable.of(Stream.concat(sybils.stream(), plan.getInitialTable().getFloodfills().stream())
                        .toList());

        assertThat(table.findClosest(getRoutingKey(plan, 1, 5000).position(), 5))
                .isEqualTo(contacts.subList(0, 5));
        assertThat(table.findClosest(getRoutingKey(plan, 7, 5000).position(), 4))
                .isEqualTo(contacts.subList(5, 9));
        assertThat(sybils).noneMatch(sybil -> table.isSenior(sybil.getPosition()));
        assertThat(Plan.createWithoutEndpoints(plan.getScenario(), plan.getSybilNonces())
                        .getAgedSybils())
                .isEqualTo(plan.getAgedSybils());
    }

    @Test
    void sybilsCanBeSeniorAndAimedAtTheNextEpoch() {
        Plan plan = createPlan(
                "at='60s', kind='rotate'",
                "at='5s', kind='sybil', mode='drop', count=8, targets=[1], aged=true, age='400d', routing_key_at='60s'");
        List<Floodfill> sybils = plan.getAgedSybils().get(5000L);
        FloodfillTable table =
                FloodfillTable.of(Stream.concat(sybils.stream(), plan.getInitialTable().getFloodfills().stream())
                        .toList());

        assertThat(table.getReplicas(getRoutingKey(plan, 1, 60_000)).senior())
                .isEqualTo(sybils.stream().map(Floodfill::contact).toList());
    }

    @Test
    void churnReplacesRoutersAndSparesTheHostsOfServices() {
        Plan plan = createPlan("at='0s', kind='churn', role='any', percent_per_minute=10");

        assertThat(plan.getFaults()).hasSize(80).allMatch(Fault::isDeparture);
        assertThat(plan.getRouters()).hasSize(480);
        for (int serviceIndex = 0; serviceIndex < 1000; serviceIndex++) {
            int routerIndex = plan.getServiceHost(serviceIndex);
            assertThat(plan.getFaults(routerIndex)).isEmpty();
            assertThat(plan.getHostedServices(routerIndex)).contains(serviceIndex);
        }
    }

    @Test
    void refusesCountAboveThePopulation() {
        assertThatThrownBy(() -> createPlan("at='2s', kind='crash', role='floodfill', count=81"))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContainingAll("crash", "81", "80");
    }

    @Test
    void onlySeedsKnowTheWholeTable() {
        Plan plan = Plan.createWithoutEndpoints(createScenario("known_floodfill_percent = 25"), List.of());

        assertThat(plan.deriveKnownTable(0).size()).isEqualTo(80);
        assertThat(plan.deriveKnownTable(100).getFloodfills())
                .hasSize(20)
                .isNotEqualTo(plan.deriveKnownTable(101).getFloodfills());
    }

    @Test
    void survivingRoutersTakeOverTheLookupRate() {
        RateSchedule rate = createPlan("at='10s', duration='10s', kind='crash', role='any', percent=50")
                .getWorkload()
                .getLookupRate();

        assertThat(rate.advanceTime(0, 1)).isCloseTo(400, within(0.01));
        assertThat(rate.advanceTime(10_000, 1)).isCloseTo(10_200, within(0.01));
        assertThat(rate.advanceTime(19_900, 1)).isCloseTo(20_200, within(0.01));
    }

    @Test
    void overlappingLoadEventsMultiply() {
        RateSchedule rate = createPlan(
                        "at='0s', kind='load', publish_factor=5",
                        "at='10s', duration='20s', kind='load', publish_factor=10",
                        "at='100s', kind='load', publish_factor=0")
                .getWorkload()
                .getPublishRate();

        assertThat(rate.advanceTime(10_000, 1)).isCloseTo(22_000, within(0.01));
        assertThat(rate.advanceTime(90_000, 1)).isEqualTo((double) Interval.NEVER);
    }

    @Test
    void popularityFollowsZipfAndFlashCrowdsApplyOnlyWhileTheyLast() {
        Workload workload = createPlan("at='1s', duration='1s', kind='flash_crowd', target=50, percent=100")
                .getWorkload();
        RandomGenerator random = new SplittableRandom(1);
        int[] counts = new int[1000];
        for (int drawIndex = 0; drawIndex < 100_000; drawIndex++) {
            counts[workload.drawService(random)]++;
        }

        // The 1,000th harmonic number is 7.485.
        assertThat(counts[0]).isCloseTo(13_360, within(400));
        assertThat(counts[9]).isCloseTo(1_336, within(150));
        assertThat(workload.drawFlashCrowdService(1999, random)).isEqualTo(49);
        assertThat(workload.drawFlashCrowdService(2000, random)).isEqualTo(-1);
    }

    private static Plan createPlan(String... events) {
        return Plan.createWithoutEndpoints(createScenario("", events), List.of());
    }

    private RoutingKey getRoutingKey(Plan plan, int rank, long scenarioMillis) {
        long wallTimeMillis = Plan.START_MILLIS + plan.getSetup().getDurationMillis() + scenarioMillis;
        return plan.getNetwork()
                .getRoutingKeyAt(crypto, plan.getServiceAddress(rank - 1).key(), wallTimeMillis);
    }
}

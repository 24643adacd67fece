package net.redwater.netdb.core.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import net.redwater.netdb.core.exchange.Exchange;
import net.redwater.netdb.core.membership.roster.SlotSchedule;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.wire.Endpoint;
import org.junit.jupiter.api.Test;

/** Honest volunteers beside many candidates, with a probation of a day. journal/candidate-floods.md has the properties for full-size runs. */
class CandidateFloodTest {
    private static final int FLOODFILL_COUNT = Integer.getInteger("flood.floodfills", 20);
    private static final int CANDIDATE_COUNT = Integer.getInteger("flood.candidates", 3000);
    private static final int PREFIX_COUNT = Integer.getInteger("flood.prefixes", 100);
    private static final int VOLUNTEER_COUNT = Integer.getInteger("flood.volunteers", 5);
    private static final int SLOT_COUNT = Integer.getInteger("flood.slots", 40);

    /** The volunteers opt in this many slots after the flood has begun. */
    private static final int LEAD_SLOT_COUNT = Integer.getInteger("flood.lead_slots", 3);

    private static final long MAX_BYTES_PER_SECOND = 128_000;
    private static final long MAX_QUERIES_PER_SLOT = 300;

    private final MembershipCluster cluster = new MembershipCluster(
            FLOODFILL_COUNT, new NetworkParameters(7, Duration.ofDays(1).toMillis(), 300_000, 300_000, 40_000, true));
    private final List<MembershipRouter> floodfills = cluster.getRouters(0, FLOODFILL_COUNT);
    private final Map<Endpoint, Long> byteCounts = new HashMap<>();
    private final Map<MembershipRouter, Long> queryCounts = new HashMap<>();
    private long maxBytesPerSecond;
    private long maxQueriesPerSlot;

    @Test
    void floodOnlyDelaysVolunteersAndKeepsTheBudgets() {
        List<MembershipRouter> volunteers = new ArrayList<>();
        for (int index = 0; index < VOLUNTEER_COUNT; index++) {
            volunteers.add(cluster.addRouter());
        }
        cluster.getRouters(0, FLOODFILL_COUNT + VOLUNTEER_COUNT).forEach(MembershipRouter::start);
        cluster.waitUntilAll(MembershipRouter::isOperational, 10_000);
        Set<Endpoint> endpoints = MembershipCluster.getEndpoints(floodfills);
        cluster.getNetwork().setFilter(datagram -> {
            if (endpoints.contains(datagram.source())) {
                byteCounts.merge(
                        datagram.source(), (long) datagram.source().getWireBytes(datagram.bytes().length), Long::sum);
            }
            return true;
        });
        CandidateFlood flood = new CandidateFlood(
                cluster,
                CANDIDATE_COUNT,
                index -> Endpoint.ofIpv4(
                        ((0x2000 + index % PREFIX_COUNT) << Short.SIZE) + 1 + index / PREFIX_COUNT, 7000),
                2 * SlotSchedule.SLOT_MILLIS);
        for (int slot = 0; slot < LEAD_SLOT_COUNT; slot++) {
            advanceSlot();
        }

        volunteers.forEach(MembershipRouter::optIn);
        Map<MembershipRouter, Long> waitSeconds = new HashMap<>();
        for (int slot = 1; slot <= SLOT_COUNT; slot++) {
            advanceSlot();
            for (MembershipRouter volunteer : volunteers) {
                if (floodfills.stream().allMatch(floodfill -> holdsCandidate(floodfill, volunteer))) {
                    waitSeconds.putIfAbsent(volunteer, slot * SlotSchedule.SLOT_MILLIS / 1000);
                } else {
                    waitSeconds.remove(volunteer);
                }
            }
        }

        System.out.printf(
                "flood: %d of %d volunteers on probation at every floodfill, after %s s; %d others admitted, %d held; at most %d B/s and %d queries in 10 s%n",
                waitSeconds.size(),
                VOLUNTEER_COUNT,
                waitSeconds.values().stream().sorted().toList(),
                flood.countAdmitted(),
                floodfills
                        .get(0)
                        .getMembership()
                        .getStatus()
                        .candidatePositions()
                        .size(),
                maxBytesPerSecond,
                maxQueriesPerSlot);
        assertThat(maxBytesPerSecond).as("bytes a second").isLessThan(MAX_BYTES_PER_SECOND);
        assertThat(maxQueriesPerSlot).as("queries in a slot").isBetween(1L, MAX_QUERIES_PER_SLOT);
        assertThat(flood.countAdmitted()).as("admitted candidates of the flood").isPositive();
        assertThat(waitSeconds).as("volunteers on probation").hasSize(VOLUNTEER_COUNT);
    }

    private static boolean holdsCandidate(MembershipRouter floodfill, MembershipRouter volunteer) {
        return floodfill
                .getMembership()
                .getStatus()
                .candidatePositions()
                .contains(volunteer.getContact().getPosition());
    }

    private void advanceSlot() {
        for (long elapsedMillis = 0; elapsedMillis < SlotSchedule.SLOT_MILLIS; elapsedMillis += 1000) {
            cluster.advanceTime(1000);
            byteCounts.values().forEach(count -> maxBytesPerSecond = Math.max(maxBytesPerSecond, count));
            byteCounts.clear();
        }
        for (MembershipRouter floodfill : floodfills) {
            assertThat(floodfill.getMembership().isWritable())
                    .as("writable table")
                    .isTrue();
            long count = floodfill.getHost().getCounterValue(Exchange.MEMBERSHIP_QUERY_COUNTER);
            maxQueriesPerSlot = Math.max(maxQueriesPerSlot, count - queryCounts.getOrDefault(floodfill, 0L));
            queryCounts.put(floodfill, count);
        }
    }
}

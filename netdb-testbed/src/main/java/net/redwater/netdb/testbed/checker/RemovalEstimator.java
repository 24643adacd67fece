package net.redwater.netdb.testbed.checker;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import net.redwater.netdb.core.membership.state.Electorate;
import net.redwater.netdb.core.routing.QuorumPolicy;
import net.redwater.netdb.core.routing.ReplicaGroups;
import net.redwater.netdb.testbed.history.RemovalLog;

/** Bounds the times at which silent floodfills are removed and readmitted, from the membership protocol's timeouts. The removals of a large table wait for the query budget, so their recorded times count within those bounds. */
final class RemovalEstimator {
    /** The removal timeout plus the lag of a router's table (R8). */
    private static final long MAX_REMOVAL_DELAY_MICROS = FaultInterval.REMOVAL_TIMEOUT_MICROS + 60_000_000;

    /** A table of up to this many floodfills promises {@link #MAX_REMOVAL_DELAY_MICROS}. */
    private static final int MAX_SMALL_TABLE_SIZE = 100;

    /** What a larger one promises. A later removal excuses nothing. */
    private static final long MAX_BUDGETED_REMOVAL_DELAY_MICROS = 600_000_000;

    /** The age of the table in which a save counts (R8). */
    private static final long MAX_WRITE_LAG_MICROS = 30_000_000;

    /** R15 stops blocking removals once every record has expired, which takes longer than this. */
    private static final long MIN_BLOCKING_MICROS = 3_600_000_000L;

    /** A candidate is listed at most 60 s before its admission, and only within 60 s of its latest reply. */
    private static final long MAX_SILENCE_BEFORE_ADMISSION_MICROS = 120_000_000;

    /** The greatest age of a failed audit on which a floodfill prepares an eviction, and the longest count. */
    private static final long MAX_EVICTION_LAG_MICROS = 360_000_000;

    /** No floodfill admits an evicted key for this long. */
    private static final long BAN_MICROS = 3_600_000_000L;

    private final List<RouterTimeline> floodfills;
    private final AdmissionDelay readmissionDelay;
    private final SlotContention contention;
    private final ObservedRemovals observedRemovals;

    /** No timeout bounds an eviction, so its recorded times count in a table of any size. */
    private final ObservedRemovals observedEvictions;

    /** The periods, in order, in which a third of the floodfills are silent, so that removals may be blocked. */
    private final List<Period> massOutages = new ArrayList<>();

    /** The periods, in order, in which half of the floodfills are silent. */
    private final List<Period> majorityOutages = new ArrayList<>();

    /** Those of them in which half of the oldest floodfills are silent too, so that none may be removed (R15). */
    private final List<Period> electorateOutages = new ArrayList<>();

    /** Those mass outages in which the silent floodfills are half of a group, so that no candidate is listed (R15). */
    private final List<Period> splitOutages = new ArrayList<>();

    /** The periods in which fewer than 3 floodfills are certainly established and have no outage. */
    private final List<Period> smallTablePeriods = new ArrayList<>();

    RemovalEstimator(List<RouterTimeline> routers, AdmissionDelay readmissionDelay) {
        this(routers, readmissionDelay, new RemovalLog());
    }

    RemovalEstimator(List<RouterTimeline> routers, AdmissionDelay readmissionDelay, RemovalLog removalLog) {
        this.readmissionDelay = readmissionDelay;
        floodfills = routers.stream().filter(RouterTimeline::isFloodfill).toList();
        contention = new SlotContention(floodfills.stream().flatMapToLong(this::streamEarliestAdmissions));
        observedRemovals = new ObservedRemovals(
                floodfills, floodfills.size() > MAX_SMALL_TABLE_SIZE ? removalLog : new RemovalLog());
        observedEvictions = floodfills.size() > MAX_SMALL_TABLE_SIZE
                ? observedRemovals
                : new ObservedRemovals(floodfills, removalLog);
        long[] bounds = floodfills.stream()
                .flatMap(
                        floodfill -> Stream.concat(floodfill.listOutages().stream(), floodfill.listSilences().stream()))
                .flatMapToLong(outage -> LongStream.of(outage.fromMicros(), outage.untilMicros()))
                .distinct()
                .sorted()
                .toArray();
        for (int index = 1; index < bounds.length; index++) {
            classifyPeriod(new Period(bounds[index - 1], bounds[index]));
        }
    }

    /** Nobody lists a candidate while the network may be split (R15), so it may have to announce itself again. */
    Period estimateAdmission(RouterTimeline router) {
        Period planned = router.admission();
        long waitMicros = readmissionDelay.getMaxMicros();
        return planned.fromMicros() == planned.untilMicros()
                ? planned
                : new Period(
                        planned.fromMicros(),
                        Period.findEndOfWait(planned.untilMicros() - waitMicros, waitMicros, splitOutages)
                                + contention.getMaxDelayMicros(planned.fromMicros()));
    }

    /** A volunteer that loses a slot opts in anew. */
    Period estimateOptIn(RouterTimeline router) {
        Period planned = router.admission();
        long delayMicros =
                planned.fromMicros() == planned.untilMicros() ? 0 : contention.getMaxDelayMicros(planned.fromMicros());
        return new Period(router.optIn().fromMicros(), router.optIn().untilMicros() + delayMicros);
    }

    private LongStream streamEarliestAdmissions(RouterTimeline router) {
        Stream<Period> readmissions = router.listOutages().stream()
                .filter(outage -> outage.untilMicros() < FaultInterval.NEVER
                        && outage.fromMicros() + FaultInterval.REMOVAL_TIMEOUT_MICROS <= outage.untilMicros())
                .map(outage -> readmissionDelay.boundAdmission(
                        outage.untilMicros() - FaultInterval.RECOVERY_MICROS, List.of()));
        return Stream.concat(Stream.of(router.admission()), readmissions)
                .filter(admission -> admission.fromMicros() < admission.untilMicros())
                .mapToLong(Period::fromMicros);
    }

    Removals estimateRemovals(RouterTimeline router) {
        List<Period> possible = new ArrayList<>();
        List<Period> certain = new ArrayList<>();
        List<Period> outages = router.listOutages();
        for (Period outage : outages) {
            long earliestMicros = outage.fromMicros() + FaultInterval.REMOVAL_TIMEOUT_MICROS;
            if (earliestMicros <= outage.untilMicros() && !isRemovalForbidden(outage)) {
                List<Period> interruptions = new ArrayList<>(outages);
                interruptions.addAll(massOutages);
                Period readmission = readmissionDelay.boundAdmission(
                        outage.untilMicros() - FaultInterval.RECOVERY_MICROS, interruptions);
                // Once it is back, a floodfill whose removal was only prepared does not serve either.
                long firstMicros = Math.min(
                        observedRemovals.findRemovalPeriod(router, outage).fromMicros(),
                        outage.untilMicros() - FaultInterval.RECOVERY_MICROS);
                // A volunteer that falls silent before its admission may be listed first.
                long listedMicros =
                        Math.max(outage.fromMicros(), router.admission().untilMicros());
                long latestMicros =
                        findLatestRemovalTime(router, outage, listedMicros, listRemovalInterruptions(router, outage));
                possible.add(new Period(
                        router.admission().untilMicros() <= outage.fromMicros()
                                ? Math.max(earliestMicros, Math.min(firstMicros, latestMicros))
                                : earliestMicros,
                        readmission.untilMicros() + contention.getMaxDelayMicros(readmission.fromMicros())));
                if (latestMicros < outage.untilMicros()) {
                    certain.add(new Period(latestMicros, readmission.fromMicros()));
                }
            }
        }
        addEviction(router, possible, certain);
        return new Removals(List.copyOf(possible), List.copyOf(certain));
    }

    /**
     * Adds the recorded removal of a hostile floodfill that none of its {@code possible} removals explains. The eviction of an honest one
     * is expected nowhere, so the saves that count in a table without it are violations.
     */
    private void addEviction(RouterTimeline router, List<Period> possible, List<Period> certain) {
        for (Period hostility : FaultInterval.mergeFaults(router.faults(), FaultInterval.Kind::isHostile)) {
            long startMicros = hostility.fromMicros() + FaultInterval.REMOVAL_TIMEOUT_MICROS;
            long firstMicros = observedEvictions.findFirstRemovalTime(
                    router, startMicros, timeMicros -> !Period.anyContains(possible, timeMicros));
            if (firstMicros - MAX_EVICTION_LAG_MICROS < hostility.untilMicros() && firstMicros < FaultInterval.NEVER) {
                long lastMicros = observedEvictions
                        .findRemovalPeriod(router, Period.at(firstMicros))
                        .untilMicros();
                possible.add(new Period(firstMicros, FaultInterval.NEVER));
                if (lastMicros + MAX_WRITE_LAG_MICROS < firstMicros + BAN_MICROS) {
                    certain.add(new Period(lastMicros + MAX_WRITE_LAG_MICROS, firstMicros + BAN_MICROS));
                }
                return;
            }
        }
    }

    /** Returns when half of the floodfills fell silent, if they are at some time in the range, or {@link FaultInterval#NEVER}. */
    long findMajorityOutageTime(long startMicros, long endMicros) {
        return Period.merge(majorityOutages).stream()
                .filter(period -> period.overlaps(startMicros, endMicros))
                .mapToLong(Period::fromMicros)
                .findFirst()
                .orElse(FaultInterval.NEVER);
    }

    /** While fewer than 3 others serve, members that have opted out may stay listed: to keep a table of 3, or because all are cut off. */
    private List<Period> listRemovalInterruptions(RouterTimeline router, Period outage) {
        boolean hasOptedOut = router.hasFault(fault -> fault.kind() == FaultInterval.Kind.OPTED_OUT
                && fault.overlaps(outage.fromMicros(), outage.untilMicros()));
        return hasOptedOut
                ? Stream.concat(massOutages.stream(), smallTablePeriods.stream())
                        .toList()
                : massOutages;
    }

    private boolean isRemovalForbidden(Period outage) {
        return Period.merge(electorateOutages).stream()
                .anyMatch(blocked -> blocked.contains(outage.fromMicros())
                        && outage.untilMicros()
                                <= Math.min(blocked.untilMicros(), blocked.fromMicros() + MIN_BLOCKING_MICROS));
    }

    /** Returns when every table lacks {@code router}, if its {@code outage} continues. Each of {@code interruptions} restarts the wait. */
    private long findLatestRemovalTime(
            RouterTimeline router, Period outage, long startMicros, List<Period> interruptions) {
        long minMicros = Period.findEndOfWait(startMicros, MAX_REMOVAL_DELAY_MICROS, interruptions);
        long observedMicros = observedRemovals.findRemovalPeriod(router, outage).untilMicros() + MAX_WRITE_LAG_MICROS;
        return observedMicros <= minMicros
                ? minMicros
                : Math.min(
                        observedMicros,
                        Period.findEndOfWait(startMicros, MAX_BUDGETED_REMOVAL_DELAY_MICROS, interruptions));
    }

    /** Requires that all earlier periods are classified, since they decide who has been removed. */
    private void classifyPeriod(Period period) {
        long timeMicros = period.fromMicros();
        List<RouterTimeline> listedMembers = new ArrayList<>();
        List<RouterTimeline> silentMembers = new ArrayList<>();
        int removableCount = 0;
        for (RouterTimeline floodfill : floodfills) {
            if (floodfill.admission().fromMicros() <= timeMicros
                    && !hasMissedListing(floodfill, timeMicros)
                    && !isCertainlyRemoved(floodfill, timeMicros)) {
                listedMembers.add(floodfill);
                if (Period.anyContains(floodfill.listSilences(), timeMicros)) {
                    silentMembers.add(floodfill);
                } else if (floodfill.listOutages().stream()
                        .anyMatch(outage -> outage.contains(timeMicros)
                                && timeMicros >= outage.fromMicros() + FaultInterval.REMOVAL_TIMEOUT_MICROS)) {
                    removableCount++;
                }
            }
        }
        int listedCount = listedMembers.size();
        int silentCount = silentMembers.size();
        long servingCount = floodfills.stream()
                .filter(floodfill -> floodfill.admission().untilMicros() <= timeMicros
                        && !Period.anyContains(floodfill.listOutages(), timeMicros))
                .count();
        if (servingCount < QuorumPolicy.MIN_REPLICA_COUNT) {
            smallTablePeriods.add(period);
        }
        // Opted-out members are removed in more than one slot, so the silent ones can be a third of what remains.
        if (3 * silentCount >= listedCount - removableCount) {
            massOutages.add(period);
            if (2 * silentCount >= Math.min(listedCount, ReplicaGroups.GROUP_SIZE)) {
                splitOutages.add(period);
            }
        } else {
            addMassOutageAfterAdmissions(period, silentMembers, listedCount - removableCount - silentCount);
        }
        if (2 * silentCount >= listedCount) {
            majorityOutages.add(period);
            List<RouterTimeline> voters = selectCertainVoters(listedMembers);
            if (2
                            * voters.stream()
                                    .filter(voter -> Period.anyContains(voter.listSilences(), timeMicros))
                                    .count()
                    >= voters.size()) {
                electorateOutages.add(period);
            }
        }
    }

    /** Returns as many of the oldest members as the run began with, and at least those that always vote. */
    private static List<RouterTimeline> selectCertainVoters(List<RouterTimeline> members) {
        long initialCount = members.stream()
                .filter(member -> member.admission().untilMicros() <= 0)
                .count();
        return members.stream()
                .sorted(Comparator.comparingLong(member -> member.optIn().fromMicros()))
                .limit(Math.max(Electorate.MIN_VOTER_COUNT, initialCount))
                .toList();
    }

    /**
     * Volunteers that are silent in {@code period} and may be admitted in it can complete a silent third, which blocks the pending removals.
     * {@code silentMembers} and {@code answeringCount} are those of its start.
     */
    private void addMassOutageAfterAdmissions(Period period, List<RouterTimeline> silentMembers, int answeringCount) {
        long startMicros = period.fromMicros();
        List<RouterTimeline> volunteers = floodfills.stream()
                .filter(floodfill -> floodfill.admission().fromMicros() > startMicros
                        && floodfill.admission().fromMicros() < period.untilMicros())
                .toList();
        long[] admissionTimesMicros = volunteers.stream()
                .filter(volunteer -> Period.anyContains(volunteer.listSilences(), startMicros)
                        && !hasMissedListing(volunteer, startMicros))
                .mapToLong(volunteer -> volunteer.admission().fromMicros())
                .sorted()
                .toArray();
        for (int count = 1; count <= admissionTimesMicros.length; count++) {
            long timeMicros = admissionTimesMicros[count - 1];
            long silentCount = count
                    + silentMembers.stream()
                            .filter(member -> !isCertainlyRemoved(member, timeMicros))
                            .count();
            long admittedCount = volunteers.stream()
                    .filter(volunteer -> !Period.anyContains(volunteer.listOutages(), startMicros)
                            && estimateAdmission(volunteer).untilMicros() <= timeMicros)
                    .count();
            if (3 * silentCount >= silentCount + answeringCount + admittedCount) {
                massOutages.add(new Period(timeMicros, period.untilMicros()));
                return;
            }
        }
    }

    private boolean isCertainlyRemoved(RouterTimeline floodfill, long timeMicros) {
        return floodfill.listOutages().stream()
                .anyMatch(outage -> outage.contains(timeMicros)
                        && timeMicros >= findLatestRemovalTime(floodfill, outage, outage.fromMicros(), massOutages));
    }

    /**
     * Returns whether a volunteer's silence at {@code timeMicros} began too early for its listing. It may answer between two faults, so
     * they are not merged. A floodfill whose admission is exact is imported, and needs no listing.
     */
    private static boolean hasMissedListing(RouterTimeline floodfill, long timeMicros) {
        Period admission = floodfill.admission();
        return admission.fromMicros() < admission.untilMicros()
                && floodfill.hasFault(fault -> fault.kind().isOutage()
                        && fault.kind() != FaultInterval.Kind.OPTED_OUT
                        && fault.fromMicros() <= admission.fromMicros() - MAX_SILENCE_BEFORE_ADMISSION_MICROS
                        && fault.overlaps(timeMicros, timeMicros));
    }
}

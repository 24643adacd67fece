package net.redwater.netdb.testbed.report;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import net.redwater.netdb.testbed.history.HostHistory;
import net.redwater.netdb.testbed.history.KeyId;
import net.redwater.netdb.testbed.history.Outcome;
import net.redwater.netdb.testbed.history.RouterRecorder;
import net.redwater.netdb.testbed.plan.Plan;
import net.redwater.netdb.testbed.telemetry.EchoSample;
import net.redwater.netdb.testbed.telemetry.HostTelemetry;
import net.redwater.netdb.testbed.telemetry.MachineSample;

/** How one host of a run on sockets spent its time, and how its own lookups fared. */
public final class HostProfile {
    /** The setup time of a host with a service that was never saved. */
    static final long UNFINISHED = Long.MAX_VALUE;

    /** {@code setupMillis} is the time from the start of the run until each of the host's services had been saved. */
    record Figures(
            int hostIndex, long setupMillis, Map<HostFigure, Double> total, List<Map<HostFigure, Double>> segments) {}

    private HostProfile() {}

    /** Adds the figures and the echoes of a host to {@code part}, which must be the result of checking {@code history} alone. */
    public static void addToReport(
            PartialReport part, int hostIndex, Plan plan, HostHistory history, HostTelemetry telemetry) {
        Measurement measurement = part.measurement();
        for (EchoSample echo : telemetry.echoes()) {
            if (measurement.contains(echo.scheduledMicros())) {
                part.getSegment((int) measurement.toSeconds(echo.scheduledMicros()))
                        .getEchoes()
                        .addEcho(echo);
            }
        }
        List<MachineSample> samples = telemetry.machineSamples().stream()
                .filter(sample -> measurement.contains(sample.getMidpointMicros()))
                .toList();
        Map<Integer, List<MachineSample>> samplesBySegment = samples.stream()
                .collect(Collectors.groupingBy(sample ->
                        measurement.getSegmentIndex((int) measurement.toSeconds(sample.getMidpointMicros()))));
        List<Map<HostFigure, Double>> segments = new ArrayList<>();
        for (int index = 0; index < part.segments().size(); index++) {
            segments.add(HostFigure.computeAll(
                    samplesBySegment.getOrDefault(index, List.of()),
                    part.segments().get(index)));
        }
        part.hostFigures()
                .add(new Figures(
                        hostIndex,
                        computeSetupMillis(plan, history),
                        HostFigure.computeAll(samples, part.sumSegments()),
                        segments));
    }

    private static long computeSetupMillis(Plan plan, HostHistory history) {
        long setupMillis = 0;
        for (RouterRecorder recorder : history.getRecorders()) {
            Map<KeyId, Long> firstSaveMillis = new HashMap<>();
            recorder.forEachPublish(publish -> {
                if (publish.outcome().isSave() || publish.outcome() == Outcome.HELD_BY_SENIORS) {
                    firstSaveMillis.merge(publish.key(), publish.endMicros() / 1000 - Plan.START_MILLIS, Math::min);
                }
            });
            for (int serviceIndex : plan.getHostedServices(recorder.getRouterIndex())) {
                setupMillis =
                        Math.max(setupMillis, firstSaveMillis.getOrDefault(KeyId.ofService(serviceIndex), UNFINISHED));
            }
        }
        return setupMillis;
    }
}

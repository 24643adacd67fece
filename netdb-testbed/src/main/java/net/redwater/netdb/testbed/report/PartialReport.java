package net.redwater.netdb.testbed.report;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * The checked results of one or more hosts, in a form that merges without loss. The checker fills the mutable
 * components. The file is gzipped JSON, meant only for the build that wrote it.
 *
 * @param hostFigures empty in the simulator
 * @param missingKeyLookups lookups of keys that nobody published, or whose record was not live and was not found
 * @param publishes the publishes of services
 */
public record PartialReport(
        Measurement measurement,
        List<HostUsage> hosts,
        List<HostProfile.Figures> hostFigures,
        OperationStatistics liveKeyLookups,
        OperationStatistics missingKeyLookups,
        OperationStatistics publishes,
        Timeline timeline,
        List<SegmentStatistics> segments,
        List<TargetStatistics> targets,
        Findings findings,
        Map<CheckCount, Long> checkCounts) {

    private static final ObjectMapper MAPPER = new ObjectMapper()
            .setVisibility(PropertyAccessor.GETTER, Visibility.NONE)
            .setVisibility(PropertyAccessor.FIELD, Visibility.ANY)
            .setDefaultSetterInfo(JsonSetter.Value.construct(Nulls.FAIL, Nulls.FAIL));

    public static PartialReport createEmpty(Measurement measurement) {
        return new PartialReport(
                measurement,
                new ArrayList<>(),
                new ArrayList<>(),
                new OperationStatistics(),
                new OperationStatistics(),
                new OperationStatistics(),
                Timeline.create(measurement.durationSeconds()),
                Stream.generate(SegmentStatistics::new)
                        .limit(measurement.segmentStartSeconds().size())
                        .toList(),
                measurement.targets().stream().map(TargetStatistics::create).toList(),
                new Findings(),
                new EnumMap<>(CheckCount.class));
    }

    /** Throws {@link IllegalArgumentException} if {@code parts} is empty, mixes runs, or has a host twice. */
    public static PartialReport merge(List<PartialReport> parts) {
        if (parts.isEmpty()) {
            throw new IllegalArgumentException("parts is empty, expected at least one partial report");
        }
        PartialReport sum = createEmpty(parts.get(0).measurement);
        parts.forEach(sum::addAll);
        return sum;
    }

    /** Throws an {@link IOException} that names {@code file} if it is missing, truncated or of another format. */
    public static PartialReport read(Path file) throws IOException {
        try (InputStream compressed = Files.newInputStream(file);
                InputStream input = new GZIPInputStream(compressed)) {
            return MAPPER.readValue(input.readAllBytes(), PartialReport.class);
        } catch (IOException exception) {
            throw new IOException("cannot read partial report " + file + ": " + exception, exception);
        }
    }

    public void write(Path file) throws IOException {
        try (OutputStream compressed = Files.newOutputStream(file);
                OutputStream output = new GZIPOutputStream(compressed)) {
            MAPPER.writeValue(output, this);
        }
    }

    /** Merges {@code other} into this report. A decoded part takes some megabytes, so add many parts one at a time. */
    public void addAll(PartialReport other) {
        if (!measurement.equals(other.measurement)) {
            throw new IllegalArgumentException(
                    "partial report is of " + other.measurement + ", expected " + measurement);
        }
        if (!Collections.disjoint(hosts, other.hosts)) {
            throw new IllegalArgumentException("partial report of " + other.hosts + " is already merged");
        }
        hosts.addAll(other.hosts);
        hostFigures.addAll(other.hostFigures);
        liveKeyLookups.addAll(other.liveKeyLookups);
        missingKeyLookups.addAll(other.missingKeyLookups);
        publishes.addAll(other.publishes);
        timeline.addAll(other.timeline);
        for (int index = 0; index < segments.size(); index++) {
            segments.get(index).addAll(other.segments.get(index));
        }
        for (int index = 0; index < targets.size(); index++) {
            targets.get(index).addAll(other.targets.get(index));
        }
        findings.addAll(other.findings);
        other.checkCounts.forEach((name, count) -> checkCounts.merge(name, count, Long::sum));
    }

    /** Returns the segment that contains {@code second}, counted from the start of the measured part. */
    public SegmentStatistics getSegment(int second) {
        return segments.get(measurement.getSegmentIndex(second));
    }

    /** Returns the lookups of live and of missing keys together. */
    public OperationStatistics sumLookups() {
        OperationStatistics sum = new OperationStatistics();
        sum.addAll(liveKeyLookups);
        sum.addAll(missingKeyLookups);
        return sum;
    }

    SegmentStatistics sumSegments() {
        SegmentStatistics sum = new SegmentStatistics();
        segments.forEach(sum::addAll);
        return sum;
    }

    public void incrementCount(CheckCount name) {
        checkCounts.merge(name, 1L, Long::sum);
    }

    public long getCount(CheckCount name) {
        return checkCounts.getOrDefault(name, 0L);
    }
}

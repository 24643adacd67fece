package net.redwater.netdb.testbed.report;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import net.redwater.netdb.testbed.report.HostProfile.Figures;
import org.jspecify.annotations.Nullable;

/** The fields of report.json that only a run on sockets has: the measured floor, and how the hosts spent their time. */
final class MachineFigures {
    private record HostValue(int hostIndex, double value) {}

    private MachineFigures() {}

    /** Requires that {@code root} has its {@code hosts} and {@code segments}. */
    static void putAll(ObjectNode root, PartialReport results) {
        List<Figures> hosts = results.hostFigures().stream()
                .sorted(Comparator.comparingInt(Figures::hostIndex))
                .toList();
        if (hosts.isEmpty()) {
            return;
        }
        results.sumSegments().getEchoes().writeTo(root);
        ObjectNode hostsNode = root.withObjectProperty("hosts");
        putSetupTimes(hostsNode.putObject("setup_s"), hosts);
        putDistributions(hostsNode, hosts, Figures::total);
        ArrayNode hostNodes = hostsNode.putArray("by_host");
        hosts.forEach(host -> putHost(hostNodes.addObject(), host));
        for (int index = 0; index < results.segments().size(); index++) {
            int segmentIndex = index;
            ObjectNode segment = root.withObject("/segments/" + index);
            results.segments().get(index).getEchoes().writeTo(segment);
            putDistributions(
                    segment.putObject("hosts"), hosts, host -> host.segments().get(segmentIndex));
        }
    }

    private static void putSetupTimes(ObjectNode node, List<Figures> hosts) {
        List<Figures> sorted = hosts.stream()
                .sorted(Comparator.comparingLong(Figures::setupMillis))
                .toList();
        node.put("half", getSetupSeconds(getPercentile(sorted, 50)))
                .put("p90", getSetupSeconds(getPercentile(sorted, 90)))
                .put("all", getSetupSeconds(getPercentile(sorted, 100)))
                .put("last_host", getPercentile(sorted, 100).hostIndex());
    }

    private static void putHost(ObjectNode node, Figures host) {
        node.put("index", host.hostIndex()).put("setup_s", getSetupSeconds(host));
        putValues(node, host.total());
        ArrayNode segments = node.putArray("segments");
        host.segments().forEach(values -> putValues(segments.addObject(), values));
    }

    private static void putValues(ObjectNode node, Map<HostFigure, Double> values) {
        values.forEach((figure, value) -> node.put(figure.getFieldName(), value));
    }

    private static void putDistributions(
            ObjectNode parent, List<Figures> hosts, Function<Figures, Map<HostFigure, Double>> selector) {
        for (HostFigure figure : HostFigure.values()) {
            Comparator<HostValue> ascending = Comparator.comparingDouble(HostValue::value);
            List<HostValue> bestFirst = hosts.stream()
                    .filter(host -> selector.apply(host).containsKey(figure))
                    .map(host -> new HostValue(
                            host.hostIndex(),
                            Objects.requireNonNull(selector.apply(host).get(figure))))
                    .sorted(figure.isHigherWorse() ? ascending : ascending.reversed())
                    .toList();
            if (!bestFirst.isEmpty()) {
                HostValue worst = getPercentile(bestFirst, 100);
                parent.putObject(figure.getFieldName())
                        .put("median", getPercentile(bestFirst, 50).value())
                        .put("p90", getPercentile(bestFirst, 90).value())
                        .put("worst", worst.value())
                        .put("worst_host", worst.hostIndex());
            }
        }
    }

    /** Returns the last element of the shortest prefix that has {@code percent} of {@code sorted}. */
    private static <T> T getPercentile(List<T> sorted, int percent) {
        return sorted.get((sorted.size() * percent - 1) / 100);
    }

    private static @Nullable Double getSetupSeconds(Figures host) {
        return host.setupMillis() == HostProfile.UNFINISHED ? null : host.setupMillis() / 1000.0;
    }
}

package net.redwater.netdb.testbed.report;

import com.fasterxml.jackson.databind.JsonNode;
import java.text.NumberFormat;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Draws the timeline of report.json: one bar per event, above panels that share its time axis. */
final class TimelineChart {
    private static final int WIDTH = 900;
    private static final int PLOT_LEFT = 70;
    private static final int PLOT_WIDTH = 800;
    private static final int PLOT_HEIGHT = 110;
    private static final int EVENT_ROW_HEIGHT = 24;
    private static final int LEGEND_CHARACTER_WIDTH = 6;

    // From the Okabe-Ito palette, which readers with a color vision deficiency can distinguish.
    private static final String BLUE = "#0072b2";
    private static final String GREEN = "#009e73";
    private static final String RED = "#d55e00";
    private static final String EVENT_COLOR = "#cc79a7";
    private static final String EVENT_LINE_COLOR = "#e6bcd3";
    private static final String GRID_COLOR = "#e4e7eb";

    /** The line has a gap at each step that fails {@code isDefined}. */
    private record Series(String label, String pointer, String color, Predicate<JsonNode> isDefined) {
        Series(String label, String pointer, String color) {
            this(label, pointer, color, step -> true);
        }
    }

    private record Panel(String title, List<Series> series) {}

    private static final List<Panel> PANELS = List.of(
            new Panel(
                    "Lookup latency (ms)",
                    List.of(
                            new Series("p50", "/lookup_p50_ms", BLUE, TimelineChart::hasLookups),
                            new Series("p99", "/lookup_p99_ms", RED, TimelineChart::hasLookups))),
            new Panel(
                    "Lookups per second",
                    List.of(
                            new Series("started", "/lookups_per_second", BLUE),
                            new Series("failed", "/failed_lookups_per_second", RED))),
            new Panel(
                    "Stores per second",
                    List.of(
                            new Series("stores", "/stores_per_second", GREEN),
                            new Series("service publishes", "/publishes_per_second", BLUE),
                            new Series("failed", "/failed_publishes_per_second", RED))),
            new Panel(
                    "Store traffic (KB/s)",
                    List.of(
                            new Series("between floodfills", "/kbytes_per_second/flood", GREEN),
                            new Series("last hop", "/kbytes_per_second/store", BLUE),
                            new Series("reconciliation", "/kbytes_per_second/reconciliation", RED))));

    private final SvgCanvas canvas = new SvgCanvas();
    private final NumberFormat tickFormat = NumberFormat.getNumberInstance(Locale.ROOT);
    private final JsonNode steps;
    private final JsonNode events;
    private final double durationSeconds;

    private TimelineChart(JsonNode report) {
        steps = report.path("timeline");
        events = report.at("/run/events");
        durationSeconds = report.at("/run/duration_s").asDouble();
    }

    static String render(JsonNode report, String title) {
        return new TimelineChart(report).drawChart(title);
    }

    private String drawChart(String title) {
        canvas.drawHeading(PLOT_LEFT, 24, title);
        int top = 36;
        for (JsonNode event : events) {
            drawEvent(event, top);
            top += EVENT_ROW_HEIGHT;
        }
        for (Panel panel : PANELS) {
            drawLegend(panel, top + 22);
            drawPlot(panel, top + 34);
            top += PLOT_HEIGHT + 56;
        }
        return canvas.toSvg(WIDTH, top + 10, title);
    }

    private void drawEvent(JsonNode event, int top) {
        double left = toX(event.path("at_s").asDouble());
        double width = Math.max(4, toX(event.path("until_s").asDouble()) - left);
        boolean inLeftHalf = left < WIDTH / 2.0;
        canvas.drawText(
                inLeftHalf ? left : left + width,
                top + 12,
                inLeftHalf ? "start" : "end",
                event.path("description").asText());
        canvas.fillRectangle(left, top + 16, width, 4, EVENT_COLOR);
    }

    private void drawLegend(Panel panel, int baseline) {
        canvas.drawHeading(PLOT_LEFT, baseline, panel.title());
        int left = PLOT_LEFT + 180;
        for (Series series : panel.series()) {
            canvas.fillRectangle(left, baseline - 6, 14, 3, series.color());
            canvas.drawText(left + 19, baseline, "start", series.label());
            left += 40 + LEGEND_CHARACTER_WIDTH * series.label().length();
        }
    }

    private void drawPlot(Panel panel, int top) {
        double maxValue = panel.series().stream()
                .flatMapToDouble(series -> steps.valueStream().mapToDouble(step -> getValue(step, series)))
                .reduce(1, Math::max);
        double tickStep = chooseTickStep(maxValue, 4);
        int tickCount = (int) Math.ceil(maxValue / tickStep);
        double pixelsPerUnit = PLOT_HEIGHT / (tickCount * tickStep);
        int bottom = top + PLOT_HEIGHT;
        for (int tick = 0; tick <= tickCount; tick++) {
            double y = bottom - tick * tickStep * pixelsPerUnit;
            canvas.fillRectangle(PLOT_LEFT, y, PLOT_WIDTH, 1, GRID_COLOR);
            canvas.drawText(PLOT_LEFT - 8, y + 4, "end", tickFormat.format(tick * tickStep));
        }
        drawTimeAxis(top);
        for (Series series : panel.series()) {
            List<SvgCanvas.Point> points = new ArrayList<>();
            for (JsonNode step : steps) {
                if (!series.isDefined().test(step)) {
                    canvas.drawPolyline(points, series.color());
                    points.clear();
                    continue;
                }
                double middleSeconds =
                        step.path("start_s").asDouble() + step.path("length_s").asDouble() / 2;
                points.add(new SvgCanvas.Point(toX(middleSeconds), bottom - getValue(step, series) * pixelsPerUnit));
            }
            canvas.drawPolyline(points, series.color());
        }
    }

    private void drawTimeAxis(int top) {
        int tickSeconds = (int) Math.max(1, chooseTickStep(durationSeconds, 12));
        for (int second = 0; second <= durationSeconds; second += tickSeconds) {
            canvas.drawText(toX(second), top + PLOT_HEIGHT + 16, "middle", second + " s");
        }
        for (JsonNode event : events) {
            canvas.fillRectangle(toX(event.path("at_s").asDouble()), top, 1, PLOT_HEIGHT, EVENT_LINE_COLOR);
        }
    }

    private double toX(double seconds) {
        return PLOT_LEFT + PLOT_WIDTH * Math.min(1, seconds / durationSeconds);
    }

    private static boolean hasLookups(JsonNode step) {
        return step.required("lookups_per_second").asDouble() > 0;
    }

    private static double getValue(JsonNode step, Series series) {
        return step.requiredAt(series.pointer()).asDouble();
    }

    /** Returns the smallest of 1, 2 or 5 times a power of ten that covers {@code range} in {@code maxTickCount} steps. */
    private static double chooseTickStep(double range, int maxTickCount) {
        double minStep = range / maxTickCount;
        double magnitude = Math.pow(10, Math.floor(Math.log10(minStep)));
        return magnitude
                * IntStream.of(1, 2, 5)
                        .filter(factor -> factor * magnitude >= minStep)
                        .findFirst()
                        .orElse(10);
    }
}

package net.redwater.netdb.testbed.report;

import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/** Builds an SVG image with an opaque background, so that it is legible on light and dark pages. */
final class SvgCanvas {
    private final StringBuilder elements = new StringBuilder();

    record Point(double x, double y) {}

    /** {@code anchor} is "start", "middle" or "end". */
    void drawText(double x, double y, String anchor, String text) {
        elements.append(String.format(
                Locale.ROOT,
                "<text x=\"%.1f\" y=\"%.1f\" text-anchor=\"%s\">%s</text>\n",
                x,
                y,
                anchor,
                Markup.escapeText(text)));
    }

    void drawHeading(double x, double y, String text) {
        elements.append(String.format(
                Locale.ROOT,
                "<text x=\"%.1f\" y=\"%.1f\" font-size=\"13\" font-weight=\"bold\">%s</text>\n",
                x,
                y,
                Markup.escapeText(text)));
    }

    void fillRectangle(double x, double y, double width, double height, String color) {
        elements.append(String.format(
                Locale.ROOT,
                "<rect x=\"%.1f\" y=\"%.1f\" width=\"%.1f\" height=\"%.1f\" fill=\"%s\"/>\n",
                x,
                y,
                width,
                height,
                color));
    }

    /** Draws a single point as a dot, and nothing for no points. */
    void drawPolyline(List<Point> points, String color) {
        if (points.size() < 2) {
            points.forEach(point -> fillRectangle(point.x() - 1.5, point.y() - 1.5, 3, 3, color));
            return;
        }
        String coordinates = points.stream()
                .map(point -> String.format(Locale.ROOT, "%.1f,%.1f", point.x(), point.y()))
                .collect(Collectors.joining(" "));
        elements.append(
                "<polyline fill=\"none\" stroke=\"%s\" stroke-width=\"1.6\" stroke-linejoin=\"round\" points=\"%s\"/>\n"
                        .formatted(color, coordinates));
    }

    String toSvg(int width, int height, String title) {
        return String.format(Locale.ROOT, """
                <svg xmlns="http://www.w3.org/2000/svg" width="%1$d" height="%2$d" viewBox="0 0 %1$d %2$d" role="img"
                     font-family="Helvetica, Arial, sans-serif" font-size="12" fill="#24292f">
                <title>%3$s</title>
                <rect width="%1$d" height="%2$d" fill="#ffffff"/>
                %4$s</svg>
                """, width, height, Markup.escapeText(title), elements);
    }
}

import { createSvgElement, formatNumber } from './dom.js';
import { createPlot } from './plot.js';

export const HISTORY_SECONDS = 120;

/** Leaves a gap at each point without a value; a point between two gaps is drawn as a dot. */
function formatPath(points, toX, toY) {
  const commands = points.map(({ ageSeconds, value }, index) => {
    if (!Number.isFinite(value)) return '';
    const coordinates = `${toX(1 - ageSeconds / HISTORY_SECONDS).toFixed(1)},${toY(value).toFixed(1)}`;
    return Number.isFinite(points[index - 1]?.value) ? `L${coordinates}` : `M${coordinates}h0`;
  });
  return commands.join('');
}

/** Draws series of the form `{label, color, points: [{ageSeconds, value}]}`, oldest point first. */
export function drawLineChart(container, seriesList) {
  const values = seriesList.flatMap(({ points }) => points.map((point) => point.value)).filter(Number.isFinite);
  const { svg, toX, toY } = createPlot(container, {
    legend: seriesList.map(({ label, color, points }) => ({
      label: `${label} ${formatNumber(points.at(-1).value)}`,
      color,
    })),
    maxValue: Math.max(0, ...values),
    xLabels: [`−${HISTORY_SECONDS} s`, `−${HISTORY_SECONDS / 2} s`, 'now'],
  });
  for (const { color, points } of seriesList) {
    svg.append(createSvgElement('path', { class: color, d: formatPath(points, toX, toY) }));
  }
}

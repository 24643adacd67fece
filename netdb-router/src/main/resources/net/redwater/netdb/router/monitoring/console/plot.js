import { createElement, createSvgElement, formatNumber, updateChildren } from './dom.js';

const HEIGHT = 170;
const MARGIN = { top: 12, right: 14, bottom: 22, left: 40 };

/** Returns a round number of at least `value` whose half is round too. */
function roundAxisLimit(value) {
  const magnitude = 10 ** Math.floor(Math.log10(Math.max(value, 1)));
  return magnitude * [2, 4, 6, 8, 10].find((factor) => factor * magnitude >= value);
}

/**
 * Replaces the contents of `container` with a legend and empty axes. Returns the SVG element, `toX` for fractions of
 * the width, and `toY` for values from 0 to `maxValue`.
 */
export function createPlot(container, { legend, maxValue, xLabels }) {
  const width = container.clientWidth;
  const limit = roundAxisLimit(maxValue);
  const toX = (fraction) => MARGIN.left + fraction * (width - MARGIN.left - MARGIN.right);
  const toY = (value) => HEIGHT - MARGIN.bottom - (value / limit) * (HEIGHT - MARGIN.top - MARGIN.bottom);

  const description = legend.map((entry) => entry.label).join(', ');
  const svg = createSvgElement('svg', { viewBox: `0 0 ${width} ${HEIGHT}`, role: 'img', 'aria-label': description });
  for (const value of [0, limit / 2, limit]) {
    svg.append(
      createSvgElement('line', { x1: toX(0), x2: toX(1), y1: toY(value), y2: toY(value) }),
      createSvgElement('text', { x: toX(0) - 6, y: toY(value) + 4, 'text-anchor': 'end' }, formatNumber(value)),
    );
  }
  xLabels.forEach((label, index) => {
    const x = toX(index / (xLabels.length - 1));
    svg.append(createSvgElement('text', { x, y: HEIGHT - 2, 'text-anchor': 'middle' }, label));
  });

  const items = legend.map(({ label, color }) =>
    createElement('li', { class: color }, createElement('span', {}, label)),
  );
  if (!container.firstChild) container.append(createElement('ul', { class: 'legend' }), createSvgElement('svg', {}));
  updateChildren(container.firstChild, ...items);
  container.lastChild.replaceWith(svg);
  return { svg, toX, toY };
}

import { createElement, createSvgElement, updateChildren } from './dom.js';
import { createPlot } from './plot.js';

const LAYERS = [
  { label: 'senior', color: 'primary' },
  { label: 'established', color: 'secondary' },
  { label: 'candidate', color: 'warning' },
];

/** Draws a stacked histogram of positions, shading each bin that holds a cluster. */
export function drawKeySpace(container, keySpace) {
  const bins = keySpace.senior.map((_, binIndex) => LAYERS.map(({ label }) => keySpace[label][binIndex]));
  const maxCount = Math.max(...bins.map((counts) => counts.reduce((sum, count) => sum + count)));
  const { svg, toX, toY } = createPlot(container, {
    legend: [...LAYERS, { label: 'cluster', color: 'error' }, { label: 'this router', color: 'success' }],
    maxValue: maxCount,
    xLabels: ['00…', '40…', '80…', 'c0…', 'ff…'],
  });
  const binWidth = toX(1 / bins.length) - toX(0);
  const drawBar = (className, binIndex, y, height, width = 0.8 * binWidth) => {
    const x = toX((binIndex + 0.5) / bins.length) - width / 2;
    svg.append(createSvgElement('rect', { class: className, x, y, width, height }));
  };

  for (const cluster of keySpace.clusters) drawBar('cluster', cluster.bin, 0, toY(0), 3 * binWidth);
  bins.forEach((counts, binIndex) => {
    let stackedCount = 0;
    counts.forEach((count, layerIndex) => {
      stackedCount += count;
      if (count > 0) drawBar(LAYERS[layerIndex].color, binIndex, toY(stackedCount), toY(0) - toY(count));
    });
  });
  drawBar('success', keySpace.own_bin, toY(0) + 2, 6);
}

function describeCluster(cluster) {
  const prefix = cluster.position.slice(0, Math.ceil(cluster.prefix_bits / 4));
  return (
    `Cluster at ${prefix}…: ${cluster.member_count} routers, ${cluster.candidate_count} of them candidates, ` +
    `share their first ${cluster.prefix_bits} bits. That is unlikely by chance, and typical of Sybils.`
  );
}

export function listClusters(container, clusters) {
  const items = clusters.map((cluster) => createElement('li', { class: 'error' }, describeCluster(cluster)));
  if (items.length === 0) items.push(createElement('li', {}, 'No routers are closer together than chance explains.'));
  updateChildren(container, ...items);
}

import { startApiPanel } from './api-panel.js';
import { createElement, formatNumber, getElement, setText, updateChildren } from './dom.js';
import { drawKeySpace, listClusters } from './key-space.js';
import { drawLineChart, HISTORY_SECONDS } from './line-chart.js';
import { computeLatencyMillis, computeRate } from './statistics.js';

const POLL_INTERVAL_MILLIS = 1000;
const REQUEST_TIMEOUT_MILLIS = 5000;
const LATENCY_WINDOW_POLL_COUNT = 10;
const MAX_SILENT_SHARE = 0.15;
const HEALTH_LABELS = {
  healthy: 'Healthy',
  degraded: 'Healthy, but floodfills are silent',
  unhealthy: 'Unhealthy',
  unreachable: 'Router unreachable',
};

/** The router's recent states, oldest first. */
let states = [];

function appendState(state) {
  const last = states.at(-1) ?? state;
  const restarted =
    state.monotonic_ms < last.monotonic_ms || state.counters.udp_sent_bytes < last.counters.udp_sent_bytes;
  const isRecent = (earlier) => state.monotonic_ms - earlier.monotonic_ms <= HISTORY_SECONDS * 1000;
  states = restarted ? [state] : [...states.filter(isRecent), state];
}

/** The router lists causes before their consequences. */
function showHealth(health, [firstProblem, ...otherProblems]) {
  document.body.dataset.health = health;
  setText('health', HEALTH_LABELS[health]);
  setText('first-problem', firstProblem ?? '');
  getElement('problem-details').hidden = otherProblems.length === 0;
  setText('problem-count', `Further problems, which may follow from it: ${otherProblems.length}`);
  updateChildren(getElement('problems'), ...otherProblems.map((problem) => createElement('li', {}, problem)));
}

function getHealth({ problems, answering_count: answeringCount, silent_count: silentCount }) {
  if (problems.length > 0) return 'unhealthy';
  return silentCount > MAX_SILENT_SHARE * (answeringCount + silentCount) ? 'degraded' : 'healthy';
}

function describeUplink(state) {
  const rate = computeRate(states.at(-2) ?? state, state, 'udp_sent_bytes');
  const limit = state.bandwidth_bytes_per_second;
  return `Sending ${formatNumber((100 * rate) / limit)}% of the limit of ${(limit / 1000).toLocaleString('en')} KB/s.`;
}

function describeQuota({ quota }) {
  if (!quota) return '';
  const usage = `${formatNumber((100 * quota.used_bytes) / quota.limit_bytes)}% of the monthly quota of ${(quota.limit_bytes / 1e9).toLocaleString('en')} GB is used.`;
  return quota.suspended_until
    ? `${usage} The router serves no one until ${quota.suspended_until}.`
    : `${usage} It resets at ${quota.resets_at}.`;
}

function showFigures(state) {
  const { counters } = state;
  const probationMinutes = Math.ceil(state.probation_remaining_ms / 60_000);
  const valuesById = {
    'router-key': state.router_key,
    role: state.role,
    reachability: state.reachability,
    'record-count': state.record_count,
    'role-reason': state.role_reason,
    probation: probationMinutes > 0 ? `Probation ends in ${probationMinutes} min.` : '',
    'tunnel-count': state.tunnel_count,
    'transit-tunnel-count': state.transit_tunnel_count,
    'tunnel-failure-count': counters.tunnel_failures ?? 0,
    'tunnel-builds': `${counters.tunnel_builds_completed ?? 0} of ${counters.tunnel_builds_started ?? 0} builds succeeded.`,
    'floodfill-count': state.floodfill_count,
    'answering-count': `${state.answering_count} of ${state.answering_count + state.silent_count} asked`,
    uplink: describeUplink(state),
    quota: describeQuota(state),
    'candidate-count': state.candidate_count,
    'relay-count': state.relay_count,
    'clock-offset': `The local clock differs from theirs by ${state.clock_offset_ms} ms.`,
  };
  for (const [id, value] of Object.entries(valuesById)) setText(id, value.toLocaleString('en'));
}

/** Computes each point from a state and the one `pollCount` polls before it. */
function createSeries(label, color, pollCount, computeValue) {
  const points = states.map((state, index) => ({
    ageSeconds: (states.at(-1).monotonic_ms - state.monotonic_ms) / 1000,
    value: computeValue(states[Math.max(0, index - pollCount)], state),
  }));
  return { label, color, points };
}

function createRateSeries(label, color, counterName, divisor = 1) {
  return createSeries(label, color, 1, (earlier, later) => computeRate(earlier, later, counterName) / divisor);
}

function createLatencySeries(label, color, quantile) {
  const computeValue = (earlier, later) => computeLatencyMillis(earlier, later, quantile);
  return createSeries(label, color, LATENCY_WINDOW_POLL_COUNT, computeValue);
}

function drawCharts() {
  drawLineChart(getElement('traffic-chart'), [
    createRateSeries('received', 'secondary', 'udp_received_bytes', 1000),
    createRateSeries('sent', 'primary', 'udp_sent_bytes', 1000),
  ]);
  drawLineChart(getElement('latency-chart'), [
    createLatencySeries('p50', 'primary', 0.5),
    createLatencySeries('p99', 'warning', 0.99),
  ]);
  drawLineChart(getElement('busy-chart'), [
    createRateSeries('answers', 'primary', 'floodfill_answers'),
    createRateSeries('busy sent', 'error', 'floodfill_busy_replies'),
    createRateSeries('busy results', 'warning', 'busy_results'),
  ]);
}

async function fetchState() {
  const signal = AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS);
  const response = await fetch('console/state', { cache: 'no-store', signal });
  if (!response.ok) throw new Error(`HTTP status ${response.status}`);
  return response.json();
}

function showState(state) {
  appendState(state);
  showHealth(getHealth(state), state.problems);
  showFigures(state);
  drawCharts();
  drawKeySpace(getElement('key-space'), state.key_space);
  listClusters(getElement('clusters'), state.key_space.clusters);
}

function pollRouter() {
  fetchState()
    .then(showState, (error) => showHealth('unreachable', [`The figures are out of date: ${error.message}`]))
    .finally(() => setTimeout(pollRouter, POLL_INTERVAL_MILLIS));
}

startApiPanel();
pollRouter();

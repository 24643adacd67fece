import assert from 'node:assert/strict';
import { spawnSync } from 'node:child_process';
import { readFileSync } from 'node:fs';
import { test } from 'node:test';
import { fetchText } from './devnet.js';

const ALERT_RULES = 'packaging/prometheus/alerts.yml';

function assertPromtoolAccepts(commandArguments, input) {
  const result = spawnSync('promtool', commandArguments, { input, encoding: 'utf8' });
  assert.equal(result.status, 0, result.error ?? result.stdout + result.stderr);
}

test('promtool accepts the metrics', async () => {
  const metrics = await fetchText('/metrics');
  assert.match(metrics, /^netdb_healthy 1/m);
  assertPromtoolAccepts(['check', 'metrics'], metrics);
});

test('promtool accepts the alert rules and their unit test', () => {
  assertPromtoolAccepts(['check', 'rules', ALERT_RULES]);
  assertPromtoolAccepts(['test', 'rules', 'netdb-router/src/test/prometheus/alerts-test.yml']);
});

test('every metric in the alert rules and the documentation is exported', async () => {
  const exportedNames = new Set((await fetchText('/metrics')).match(/netdb_\w+/g));
  const usedNames = [ALERT_RULES, 'docs/monitoring.md'].flatMap((file) =>
    readFileSync(file, 'utf8').match(/netdb_\w+/g),
  );
  assert.deepEqual(
    usedNames.filter((name) => !exportedNames.has(name)),
    [],
  );
});

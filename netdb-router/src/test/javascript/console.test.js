import assert from 'node:assert/strict';
import { after, before, test } from 'node:test';
import { chromium } from 'playwright-core';
import { apiToken, fetchText, floodfills, lookUpStatus, registerService, router } from './devnet.js';

const STATE_URL = '**/console/state';
const MISSING_KEY = '0123456789abcdef'.repeat(4);

let browser;

before(async () => {
  browser = await chromium.launch({ executablePath: process.env.CHROMIUM });
});
after(() => browser.close());

/** Opens the console in a page that closes with the test, and collects its requests and errors. */
async function openConsole(testContext, pageOptions) {
  const page = await browser.newPage(pageOptions);
  testContext.after(() => page.close());
  const requestOrigins = new Set();
  const errors = [];
  page.on('request', (request) => requestOrigins.add(new URL(request.url()).origin));
  page.on('pageerror', (error) => errors.push(error.message));
  page.on('console', (message) => message.type() === 'error' && errors.push(message.text()));
  const response = await page.goto(router.api);
  await waitForText(page, '#health', /^Healthy$/);
  return { page, response, requestOrigins, errors };
}

function waitForText(page, selector, hasText) {
  return page.locator(selector, { hasText }).waitFor();
}

/** Serves the router's state with changes by `modifyState`, and with exactly one second between polls. */
async function replaceState(page, modifyState) {
  const state = JSON.parse(await fetchText('/console/state'));
  await page.route(STATE_URL, (route) => {
    state.monotonic_ms += 1000;
    modifyState(state);
    return route.fulfill({ json: state });
  });
}

test('shows a live router, loads nothing from outside and reveals no key or token', async (testContext) => {
  const { page, response, requestOrigins, errors } = await openConsole(testContext);
  assert.equal(await lookUpStatus(MISSING_KEY), 'NOT_FOUND');

  await waitForText(page, '#latency-chart .legend', /p99 \d/);
  await waitForText(page, '#traffic-chart .legend', /sent [0.]*[1-9]/);
  assert.equal(await page.textContent('#router-key'), router.key);
  assert.equal(await page.textContent('#role'), 'floodfill');
  assert.equal(Number(await page.textContent('#floodfill-count')), floodfills.length);
  await waitForText(page, '#answering-count', `${floodfills.length} of ${floodfills.length} asked`);
  assert.ok(Number(await page.textContent('#tunnel-count')) > 0);
  assert.ok((await page.locator('#key-space rect.primary').count()) > 0);

  assert.match(response.headers()['content-security-policy'], /default-src 'self'/);
  assert.deepEqual([...requestOrigins], [new URL(router.api).origin]);
  assert.deepEqual(errors, []);
  const publicText = (await page.content()) + (await fetchText('/console/state')) + (await fetchText('/metrics'));
  for (const secret of [MISSING_KEY.slice(0, 16), apiToken, '127.0.0.1']) assert.ok(!publicText.includes(secret));
});

test('derives rates and latency quantiles from totals', async (testContext) => {
  const { page } = await openConsole(testContext);
  await replaceState(page, (state) => {
    state.counters.udp_sent_bytes += 42_000;
    state.counters.floodfill_busy_replies += 7;
    state.latency_buckets.find((bucket) => bucket.max_seconds === 0.75).count += 100;
  });

  await waitForText(page, '#traffic-chart li', /^sent 42$/);
  await waitForText(page, '#uplink', 'Sending 2.05% of the limit of 2,048 KB/s.');
  await waitForText(page, '#busy-chart li', /^busy sent 7$/);
  await waitForText(page, '#latency-chart li', /^p50 625$/);
});

test('marks a cluster of candidates, and shows problems as plain text', async (testContext) => {
  const { page } = await openConsole(testContext);
  const problem = '<b>The clock is wrong.</b>';
  await replaceState(page, (state) => {
    state.problems = [problem, 'No tunnel is ready.'];
    state.key_space.candidate[64] = 60;
    state.key_space.clusters = [
      { bin: 64, position: '80abc00000000000', prefix_bits: 20, member_count: 60, candidate_count: 60 },
    ];
  });

  await waitForText(page, '#health', 'Unhealthy');
  assert.equal(await page.innerText('#first-problem'), problem);
  assert.equal(await page.isVisible('#problems'), false);
  await page.click('#problem-count');
  assert.equal(await page.innerText('#problems'), 'No tunnel is ready.');
  assert.match(await page.textContent('#clusters'), /^Cluster at 80abc…: 60 routers/);
  assert.equal(await page.locator('#key-space rect.cluster').count(), 1);
  assert.equal(await page.locator('#key-space rect.warning').count(), 1);
});

test('warns of silent floodfills', async (testContext) => {
  const { page } = await openConsole(testContext);
  await replaceState(page, (state) => Object.assign(state, { answering_count: 3, silent_count: 2 }));

  await waitForText(page, '#health', 'floodfills are silent');
  assert.equal(await page.textContent('#answering-count'), '3 of 5 asked');
});

test('keeps selected text while the figures change', async (testContext) => {
  const { page } = await openConsole(testContext);
  await replaceState(page, (state) => {
    state.relay_count += 1;
    state.counters.udp_sent_bytes += 1000 * state.relay_count;
  });

  for (const selector of ['#clusters li', '#traffic-chart .legend']) {
    const selectedText = await page.evaluate((target) => {
      document.getSelection().selectAllChildren(document.querySelector(target));
      return document.getSelection().toString();
    }, selector);
    // Each count is shown for only one poll, so a wait for an exact one could miss it.
    const minCount = Number(await page.textContent('#relay-count')) + 2;
    await page.waitForFunction(
      (count) => Number(document.getElementById('relay-count').textContent) >= count,
      minCount,
    );

    assert.notEqual(selectedText, '');
    assert.equal(await page.evaluate(() => document.getSelection().toString()), selectedText);
  }
});

test('lists services and looks up an address, with the token only', async (testContext) => {
  const options = { title: '<b>text</b>' };
  const { address, expires_at: expiry } = await registerService(options);
  const { page } = await openConsole(testContext);
  const submitText = async (label, text) => {
    await page.getByLabel(label).fill(text);
    await page.keyboard.press('Enter');
  };

  await submitText('API token', 'wrong');
  await waitForText(page, '#token-error', 'The token is wrong');
  assert.equal(await page.isVisible('#api-panel'), false);

  await submitText('API token', ` ${apiToken} `);
  await waitForText(page, '#services tr', `${address}primarySAVED${expiry}`);
  await submitText('Address', ` ${address} `);
  await waitForText(page, '#lookup-result', '"FOUND"');
  assert.deepEqual(JSON.parse(await page.innerText('#lookup-result')).options, options);
  await submitText('Address', 'no/address?');
  await waitForText(page, '#lookup-result', '"REJECTED"');
  assert.equal(page.url(), new URL(router.api).href);
});

test('reports an unreachable router and recovers without a reload', async (testContext) => {
  const { page } = await openConsole(testContext);

  await page.route(STATE_URL, (route) => route.abort());
  await waitForText(page, '#health', 'Router unreachable');
  await page.unroute(STATE_URL);
  await waitForText(page, '#health', /^Healthy$/);
});

test('fits a narrow screen', async (testContext) => {
  const { page } = await openConsole(testContext, { viewport: { width: 360, height: 740 } });

  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 360);
});

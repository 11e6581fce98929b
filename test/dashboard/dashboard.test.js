// The dashboard in Chromium, against a cluster of real processes. The tests run in order and share the cluster.
import assert from 'node:assert/strict';
import {existsSync, mkdtempSync, readFileSync, rmSync} from 'node:fs';
import {tmpdir} from 'node:os';
import {join} from 'node:path';
import {after, before, test} from 'node:test';
import {fileURLToPath} from 'node:url';
import {launchChromium} from '../players/harness/browser.js';
import {sendSignal, startProcess, waitUntil} from '../players/harness/processes.js';

const binary = process.env.SPARECAST_BINARY ?? fileURLToPath(new URL('../../bin/sparecast', import.meta.url));
const directory = mkdtempSync(join(tmpdir(), 'sparecast-dashboard-'));
const timeoutSeconds = 90;
const pageErrors = [];
let dev, manifest, browser, page, baseURL;

async function callAPI(method, path, body) {
  const response = await fetch(baseURL + path, {method, body: JSON.stringify(body), headers: {Authorization: `Bearer ${manifest.admin_token}`}});
  const result = await response.json();
  assert.ok(response.ok, `${method} ${path}: ${result.error}`);
  return result;
}

const waitForText = (selector, hasText) => page.locator(selector, {hasText}).first().waitFor();
const listChannelNames = () => page.locator('#channels a').allTextContents();

before(async () => {
  const manifestPath = join(directory, 'cluster/cluster.json');
  dev = startProcess([binary, 'dev', '--base-port', '0', '--channels', '2', '--workers', '3', '--data-dir', join(directory, 'cluster')], join(directory, 'dev.log'));
  await waitUntil('the cluster is ready', timeoutSeconds, () => existsSync(manifestPath));
  manifest = JSON.parse(readFileSync(manifestPath));
  baseURL = manifest.servers[0].url;
  browser = await launchChromium();
  page = await browser.newPage();
  page.setDefaultTimeout(timeoutSeconds * 1000);
  page.on('pageerror', (error) => pageErrors.push(error.message));
  // Violations of the content security policy are console errors. Failed requests are provoked below.
  page.on('console', (message) => message.type() === 'error' && !message.text().startsWith('Failed to load resource') && pageErrors.push(message.text()));
  page.on('request', (request) => (!request.url().startsWith(baseURL) || request.url().includes(manifest.admin_token)) && pageErrors.push(`request to ${request.url()}`));
});

after(async () => {
  await browser?.close();
  dev.kill('SIGTERM');
  await dev.exited;
  rmSync(directory, {recursive: true});
});

test('asks for the token, and refuses a wrong one', async () => {
  await page.goto(baseURL);
  await page.getByLabel('Admin token').fill('wrong-tökén-☃');
  await page.keyboard.press('Enter');
  await waitForText('#sign-in-error', 'refused the token');
  await page.getByLabel('Admin token').fill(manifest.admin_token);
  await page.keyboard.press('Enter');
  await waitForText('#identity', 'served by server-1');
  await page.getByRole('button', {name: 'Sign out'}).click();
  await page.reload();
  await page.getByLabel('Admin token').waitFor();
});

test('takes the token from the fragment, and removes it from the address', async () => {
  await page.goto(`${baseURL}/#token=${manifest.admin_token}`);
  await waitForText('#figures', '3 of 3');
  assert.equal(page.url(), `${baseURL}/`);
  await waitForText('#pools tr', /default\s*3\s*3/);
  await waitForText('#channels tr', /demo-2.*Full ladder/);
});

test('shows the history from before the page was loaded', async () => {
  await waitUntil('the server has three samples', timeoutSeconds, async () => (await callAPI('GET', '/v1/status/history')).samples.length >= 3);
  await page.reload();
  await page.locator('#capacity svg').waitFor();
  assert.ok(await page.locator('#capacity .tooltip').count() >= 3);
});

test('explains the loss and the return of renditions', async () => {
  manifest.workers.forEach(({pid}) => sendSignal(pid, 'SIGSTOP'));
  try {
    await waitForText('#notices', 'No workers.');
    await waitForText('#cut-line', '720p60, 480p30, 360p30 on all channels');
    await waitForText('#channels tr', /demo-1.*720p60.* shed: too few workers.*160p30 missed: no worker delivered/);
    await page.getByRole('link', {name: 'demo-1'}).click();
    await waitForText('dialog tr', /160p30\s*missed: .*source/);
    await waitForText('dialog dd', '1920×1080, 60 fps');
    assert.equal(await page.getByRole('link', {name: 'Watch'}).getAttribute('href'), '/watch/demo-1');
    await page.keyboard.press('Escape');
    await page.locator('#renditions title', {hasText: /[1-9] shed/}).first().waitFor({state: 'attached'});
  } finally {
    manifest.workers.forEach(({pid}) => sendSignal(pid, 'SIGCONT'));
  }
  await waitForText('#cut-line', 'Shed: nothing');
  await waitForText('#channels tr', /demo-1.*Full ladder/);
});

test('shows markup from a publisher and from the address as text', async () => {
  const markup = '<img src=x onerror=alert(1)>';
  const {stream_key: streamKey} = await callAPI('PUT', '/v1/channels/markup', {});
  await fetch(`${baseURL}/v1/ingest/markup/first/0`, {method: 'PUT', body: 'x', headers: {Authorization: `Bearer ${streamKey}`, 'Content-Type': markup}});
  await waitForText('#channels tr', markup);
  await page.goto(`${baseURL}/#channel=${encodeURIComponent(markup)}`);
  await waitForText('dialog h2', markup);
  await waitForText('dialog', 'Cannot read the channel');
  assert.equal(await page.locator('main img, dialog img').count(), 0);
  await page.keyboard.press('Escape');
});

test('searches and pages through 30,000 channels', async (t) => {
  const getName = (rank) => `arena-${String(rank * 7919 % 30_000).padStart(5, '0')}`;
  const channels = Array.from({length: 30_000}, (_, rank) => ({
    name: getName(rank), viewers: 2000 + Math.floor(1e6 / (rank + 1)), stream_key_sha256: rank.toString(16).padStart(64, '0'),
  }));
  await callAPI('POST', '/v1/restore', {version: 1, channels, pools: [], tokens: []});
  await waitForText('#channel-range', '1–15 of 30,003');
  await page.getByRole('button', {name: 'Next'}).click();
  await waitForText('#channel-range', '16–30 of 30,003');
  assert.deepEqual(await listChannelNames(), channels.slice(15, 30).map(({name}) => name));

  const durations = [];
  for (let round = 0; round < 5; round++) {
    for (const [search, total] of [['ARENA-2', '10,000'], ['12345', '1'], ['arena', '30,000'], ['-000', '100']]) {
      durations.push(await page.evaluate(measureSearch, {search, total}));
    }
  }
  durations.sort((a, b) => a - b);
  t.diagnostic(`from input to list: median ${durations[10].toFixed(0)} ms, maximum ${durations[19].toFixed(0)} ms, of ${durations.length} searches`);

  await page.getByLabel('Search channels').fill('');
  await page.getByLabel('State').selectOption('Live');
  await waitForText('#channel-range', '1–2 of 2');
  assert.deepEqual(await listChannelNames(), ['demo-1', 'demo-2']);
});

/** Runs in the page. Returns the milliseconds until the list has the expected total. */
async function measureSearch({search, total}) {
  const input = document.querySelector('[name=search]');
  const startTime = performance.now();
  input.value = search;
  input.dispatchEvent(new Event('input', {bubbles: true}));
  while (!document.getElementById('channel-range').textContent.endsWith(` of ${total}`)) {
    if (performance.now() - startTime > 30_000) throw new Error(`search ${search} did not show ${total} channels`);
    await new Promise(requestAnimationFrame);
  }
  return performance.now() - startTime;
}

test('reports a stopped server, a lost quorum and a lost connection', async () => {
  sendSignal(manifest.servers[2].pid, 'SIGKILL');
  await waitForText('#servers tr', /server-3.*Down/);
  await waitForText('#notices', 'No heartbeat from server-3');
  sendSignal(manifest.servers[1].pid, 'SIGKILL');
  await waitForText('#notices', 'No quorum.');
  await waitForText('#channels', 'Cannot list the channels');
  sendSignal(manifest.servers[0].pid, 'SIGKILL');
  await waitForText('#connection', 'does not answer');
});

test('had no script error, no policy violation and no request to another origin', () => assert.deepEqual(pageErrors, []));

// The dashboard with the synthetic encoder.
import assert from 'node:assert/strict';
import {join} from 'node:path';
import {test} from 'node:test';
import {killProcess, runProgram, sendSignal, startProcess, waitUntil} from '../players/harness/processes.js';
import {binary, startSession, timeoutSeconds} from './session.js';

const {directory, manifest, baseURL, page, pageErrors, callAPI, drainServer, waitForText, checkLayout} = await startSession(['--channels', '2', '--workers', '3']);
const listChannelNames = () => page.locator('#channels a').allTextContents();
const getOpacity = (selector) => page.locator(selector).evaluate((element) => Number(getComputedStyle(element).opacity));
const getStatusText = async () => (await runProgram(binary, ['status', '--server', baseURL], {env: {SPARECAST_ADMIN_TOKEN: manifest.admin_token}})).stdout;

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

test('refuses a read token on the form', async () => {
  await page.getByLabel('Admin token').fill((await callAPI('POST', '/v1/tokens', {role: 'read'})).token);
  await page.keyboard.press('Enter');
  await waitForText('#sign-in-error', 'needs an admin token');
});

test('shows nothing to a token that no server has accepted', async () => {
  await page.goto(`${baseURL}/#token=${manifest.admin_token}`);
  await waitForText('#channels', 'demo-1');
  await page.getByRole('button', {name: 'Sign out'}).click();
  await page.context().setOffline(true);
  await page.getByLabel('Admin token').fill('any-token');
  await page.keyboard.press('Enter');
  await waitForText('#connection', 'The server cannot be reached.');
  assert.doesNotMatch(await page.content(), /demo-1|server-1|px\/s/);
  assert.ok(await page.locator('#dashboard').isHidden());
  await page.context().setOffline(false);
  await waitForText('#sign-in-error', 'refused the token');
});

test('takes the token from the fragment, and removes it from the address', async () => {
  await page.goto(`${baseURL}/#token=${manifest.admin_token}&channel=demo-2`);
  await waitForText('dialog h2', 'demo-2');
  assert.equal(page.url(), `${baseURL}/#channel=demo-2`);
  await page.keyboard.press('Escape');
  await waitForText('#figures', '3 of 3');
  await waitForText('#identity', 'format version 5');
  await waitForText('#members tr', /server-\d\s*running\s*leader/);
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
    await waitForText('dialog tr', /\d\d:\d\d:\d\d\s*160p30\s*\d+ segments? .* missed: .*Viewers got source/);
    await checkLayout('channel-gaps');
    await waitForText('dialog dd', '1920×1080, 60 fps');
    assert.equal(await page.getByRole('link', {name: 'Watch'}).getAttribute('href'), '/watch/demo-1');
    await page.keyboard.press('Escape');
    await page.locator('#renditions title', {hasText: /[1-9] shed/}).first().waitFor({state: 'attached'});
    await checkLayout('no-workers');
  } finally {
    manifest.workers.forEach(({pid}) => sendSignal(pid, 'SIGCONT'));
  }
  await waitForText('#cut-line', 'Shed: nothing');
  await waitForText('#channels tr', /demo-1.*Full ladder/);
});

test('keeps the gaps of a channel after they have left its playlists, and after its shard has moved', async () => {
  await waitUntil('the window has no gap', timeoutSeconds, async () => !JSON.stringify(await callAPI('GET', '/v1/channels/demo-1')).includes('"shed"'));
  for (const name of ['server-3', 'server-2', 'server-1']) {
    await drainServer(name);
    await callAPI('DELETE', `/v1/servers/${name}/drain`);
    await waitUntil(`${name} has resumed`, timeoutSeconds, async () => (await callAPI('GET', '/v1/status')).servers.every((server) => server.shard_count > 0 && !server.draining));
  }
  await page.getByRole('link', {name: 'demo-1'}).click();
  await waitForText('dialog tr', /\d\d:\d\d:\d\d\s*720p60\s*\d+ segments? .* shed: /);
  await page.keyboard.press('Escape');
});

test('draws the planned order from economy settings to the protected channels', async () => {
  const status = await callAPI('GET', '/v1/status');
  const line = {...status.cut_line, has_economy: true, protected_channel_count: 2, economy_channel_count: 8};
  for (const [change, expected] of [
    [{economy_channel_count: 2}, /unprotected channelsEconomy25% switched720p600% shed.*protected channelsEconomy0% /],
    [{rendition: '480p30', shed_share: 0.5}, /Economy100% switched720p60100% shed480p3050% shed360p300% shed.*protected channelsEconomy0% /],
    [{protected: true, economy_channel_count: 9}, /360p30100% shed160p30never shedThen the protected channelsEconomy50% switched720p600% /],
  ]) {
    await page.route('**/v1/status', (route) => route.fulfill({json: {...status, channels: {live: 10, total: 10}, cut_line: {...line, ...change}}}));
    await waitForText('#cut-line', expected);
  }
  await page.unrouteAll();
});

test('names economy settings in the rows of the channels below the cut line', async () => {
  const status = await callAPI('GET', '/v1/status');
  await callAPI('PUT', '/v1/viewers', {viewers: {'demo-1': 20, 'demo-2': 10}});
  const line = {...status.cut_line, has_economy: true, protected: false, rendition: undefined, economy_channel_count: 1, priority: 0, viewers: 15};
  await page.route('**/v1/status', (route) => route.fulfill({json: {...status, channels: {live: 2, total: 2}, cut_line: line}}));
  await waitForText('#channels tr', /demo-2.*Full ladder, with economy settings/);
  await waitForText('#channels tr', /demo-1.*Full ladder$/);
  await page.unrouteAll();
});

test('interrupts the line of the capacity where samples are missing', async () => {
  const sample = {capacity: 5, demand: 5, admitted: 5, worker_count: 1, renditions: []};
  await page.route('**/v1/status/history', (route) => route.fulfill({json: {interval_seconds: 4, samples: [40, 36, 4, 0].map((age) => ({...sample, age_seconds: age}))}}));
  await page.waitForFunction(() => document.querySelector('#capacity .line').getAttribute('d').replace(/[^ML]/g, '') === 'MLML');
  await page.unrouteAll();
});

test('shows the pictures of live channels, and the ladders', async () => {
  await page.waitForFunction(() => document.querySelector('#channels img.thumbnail')?.naturalWidth === 480);
  await waitForText('#ladders', '160p30, 360p30, 480p30, 720p60');
});

test('keeps the focus on its channel when the rows change order', async () => {
  for (const [first, second] of [['demo-2', 'demo-1'], ['demo-1', 'demo-2']]) {
    await page.getByRole('link', {name: 'demo-2'}).focus();
    await callAPI('PUT', '/v1/viewers', {viewers: {[first]: 20, [second]: 10}});
    await waitForText('#channels tbody tr:first-child', first);
    assert.equal(await page.evaluate(() => document.activeElement.textContent), 'demo-2');
  }
});

test('shows markup from a publisher and from the address as text', async () => {
  const markup = '<img src=x onerror=alert(1)>';
  const {stream_key: streamKey} = await callAPI('PUT', '/v1/channels/markup', {});
  await fetch(`${baseURL}/v1/ingest/markup/first/0`, {method: 'PUT', body: 'x', headers: {Authorization: `Bearer ${streamKey}`, 'Content-Type': markup}});
  await waitForText('#channels tr', markup);
  await page.goto(`${baseURL}/#channel=${encodeURIComponent(markup)}`);
  await waitForText('dialog h2', markup);
  await waitForText('dialog', 'Cannot read the channel');
  assert.equal(await page.locator(':is(main, dialog) img:not([src^="blob:"])').count(), 0);
  await page.keyboard.press('Escape');
});

test('sorts numbers by value, keeps the query over a reload, and leaves an emptied page', async () => {
  const longName = `ch-200-${'x'.repeat(57)}`;
  const names = [...Array.from({length: 14}, (_, index) => `ch-${index + 1}`), 'ch-100', longName];
  for (const name of names) await callAPI('PUT', `/v1/channels/${name}`, {});
  await page.getByLabel('Search channels').fill('ch-');
  await page.getByLabel('Order').selectOption('By name');
  await waitForText('#channel-range', '1–15 of 16');
  assert.deepEqual(await listChannelNames(), names.slice(0, 15));
  await page.getByRole('button', {name: 'Next'}).click();
  await waitForText('#channel-range', '16–16 of 16');
  await page.reload();
  await waitForText('#channel-range', '16–16 of 16');
  assert.equal(await page.getByLabel('Search channels').inputValue(), 'ch-');
  await checkLayout('long-name');
  await callAPI('DELETE', `/v1/channels/${longName}`);
  await waitForText('#channel-range', '1–15 of 15');
  for (const name of names.slice(0, 15)) await callAPI('DELETE', `/v1/channels/${name}`);
  await page.goto(baseURL);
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
  await waitForText('#notices', /1 server down.* from server-3/);
  sendSignal(manifest.servers[1].pid, 'SIGKILL');
  await waitForText('#notices', 'No quorum.');
  await waitForText('#notices', /2 servers down.* from server-2 and server-3/);
  assert.doesNotMatch(await page.locator('#notices').innerText() + await getStatusText(), /slow/i);
  await waitForText('#figures', '1 of 3');
  await waitForText('#servers tr', /server-1.*No quorum/);
  await waitForText('#channels-notice', /Cannot list the channels.*majority.*last current at \d\d:/);
  await waitForText('#connection', /last current at \d\d:/);
  for (const id of ['figures', 'channels', 'workers', 'usage', 'settings', 'signing-keys', 'ladders']) assert.ok(await getOpacity(`#${id}`) < 1, `${id} is not dimmed`);
  for (const text of [await page.locator('#members tr', {hasText: /server-[12]/}).allInnerTexts(), (await getStatusText()).match(/^server-[12].*/gm)]) {
    assert.doesNotMatch(text.join(), /learner/);
  }
  await checkLayout('no-quorum');
  await page.reload();
  await waitForText('#connection', /Outdated figures.*last current at \d\d:/);

  sendSignal(manifest.servers[0].pid, 'SIGSTOP');
  await waitForText('#connection', 'did not answer within 6 s');
  sendSignal(manifest.servers[0].pid, 'SIGKILL');
  await waitForText('#connection', /cannot be reached.*last current at \d\d:/);
  assert.doesNotMatch(await page.locator('main').innerText(), /Healthy|\bUp\b|running/);
  await checkLayout('no-connection');
});

test('shows the status of a server that has restarted without a quorum', async (t) => {
  const server = startProcess(manifest.servers[0].command, join(directory, 'restart.log'));
  t.after(() => killProcess(server));
  await waitForText('#notices', 'Starting.');
  await waitForText('#members tr', /server-2\s*unreachable/);
  assert.match(await getStatusText(), /Starting\..*server-2 +unreachable/s);
  await checkLayout('starting');
});

test('had no script error, no policy violation and no request to another origin', () => assert.deepEqual(pageErrors, []));

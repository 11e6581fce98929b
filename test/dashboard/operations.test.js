// The workers, their usage, the settings, and a signed channel.
import assert from 'node:assert/strict';
import {test} from 'node:test';
import {waitUntil} from '../players/harness/processes.js';
import {startSession, timeoutSeconds} from './session.js';

const {manifest, baseURL, page, pageErrors, callAPI, waitForText, checkLayout} = await startSession(['--workers', '11', '--channels', '1']);

test('the dashboard shows workers, usage and settings, but no webhook URL', async () => {
  await callAPI('PUT', '/v1/settings', {retention: '3m', webhook: {url: `${baseURL}/credential`}});
  await page.goto(`${baseURL}/#token=${manifest.admin_token}`);
  await waitForText('#workers', /worker-\d/);
  await waitForText('#usage', /default\s*[1-9]/);
  await waitForText('#settings tr', /retention\s*3m0s\s*API/);
  assert.doesNotMatch(await page.locator('#settings').textContent(), /credential/);
  await checkLayout('operations');
  await page.setViewportSize({width: 1280, height: 800});
  assert.ok(await page.locator('#settings').evaluate(({scrollWidth, clientWidth}) => scrollWidth <= clientWidth), 'the settings overflow at 1280 px');
  await page.getByLabel('Search workers').fill('unknown');
  await waitForText('#workers', 'No worker matches.');
});

test('the dashboard pages through the workers, and its search ignores case', async () => {
  await page.getByLabel('Search workers').fill('WORKER');
  await waitForText('#worker-range', '1–10 of 11');
  const listNames = () => page.locator('#workers td:first-child').allTextContents();
  const firstNames = await listNames();
  await page.getByRole('button', {name: 'More workers'}).click();
  await waitForText('#worker-range', '11–11 of 11');
  assert.ok(!firstNames.includes((await listNames())[0]));
  await page.getByRole('button', {name: 'Earlier workers'}).click();
  await waitForText('#worker-range', '1–10 of 11');
});

test('a signed channel shows its health, and its Watch link has a valid token', async () => {
  await callAPI('PUT', '/v1/channels/demo-1', {playback_policy: 'signed'});
  await page.goto(`${baseURL}/#channel=demo-1`);
  await waitForText('#channel-detail', 'needs a token');
  await waitForText('#channel-detail', /healthy: .* of real time/);
  const token = (await page.getByRole('link', {name: 'Watch'}).getAttribute('href')).split('#token=')[1];
  assert.equal((await fetch(`${baseURL}/hls/demo-1/t~${token}/source/index.m3u8`)).status, 200);
  await checkLayout('signed');
});

test('the Watch link outlasts the revocation of its key, and no token outlasts the panel or the session', async () => {
  const readToken = async () => (await page.locator('#watch').getAttribute('href')).split('#token=')[1];
  const getStatus = async (token) => (await fetch(`${baseURL}/hls/demo-1/t~${token}/source/index.m3u8`)).status;
  const oldToken = await readToken();
  for (const {id} of (await callAPI('GET', '/v1/signing-keys')).signing_keys) await callAPI('DELETE', `/v1/signing-keys/${id}`);
  await waitUntil('the old token is refused', timeoutSeconds, async () => await getStatus(oldToken) === 403);
  await waitUntil('the link has a valid token', timeoutSeconds, async () => await getStatus(await readToken()) === 200);
  await page.keyboard.press('Escape');
  await page.locator('[href*="token="]').waitFor({state: 'detached'});
  await page.getByRole('button', {name: 'Sign out'}).click();
  assert.doesNotMatch(await page.content(), /token=/);
  assert.deepEqual(pageErrors, []);
});

// The workers, their usage, the settings, and a signed channel.
import assert from 'node:assert/strict';
import {test} from 'node:test';
import {startSession} from './session.js';

const {manifest, baseURL, page, pageErrors, callAPI, waitForText, checkLayout} = await startSession(['--workers', '2', '--channels', '1']);

test('the dashboard shows workers, usage and settings, but no webhook URL', async () => {
  await callAPI('PUT', '/v1/settings', {retention: '3m', webhook: {url: `${baseURL}/credential`}});
  await page.goto(`${baseURL}/#token=${manifest.admin_token}`);
  await waitForText('#workers', 'worker-2');
  await waitForText('#usage', /default\s*[1-9]/);
  await waitForText('#settings tr', /retention\s*3m0s\s*API/);
  assert.doesNotMatch(await page.locator('#settings').textContent(), /credential/);
  await checkLayout('operations');
  await page.getByLabel('Search workers').fill('unknown');
  await waitForText('#workers', 'No worker matches.');
});

test('a signed channel shows its health, and its Watch link has a valid token', async () => {
  await callAPI('PUT', '/v1/channels/demo-1', {playback_policy: 'signed'});
  await page.goto(`${baseURL}/#channel=demo-1`);
  await waitForText('#channel-detail', 'needs a token');
  await waitForText('#channel-detail', /healthy: .* of real time/);
  const token = (await page.getByRole('link', {name: 'Watch'}).getAttribute('href')).split('#token=')[1];
  assert.equal((await fetch(`${baseURL}/hls/demo-1/t~${token}/source/index.m3u8`)).status, 200);
  await checkLayout('signed');
  assert.deepEqual(pageErrors, []);
});

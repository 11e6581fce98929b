// The dashboard of a cluster that has a quorum, but only draining servers.
import assert from 'node:assert/strict';
import {test} from 'node:test';
import {sendSignal} from '../players/harness/processes.js';
import {startSession} from './session.js';

const {manifest, baseURL, page, callAPI, drainServer, waitForText} = await startSession(['--servers', '4', '--channels', '0', '--workers', '0']);

test('names shards without an owner, until a server claims them', async () => {
  await page.goto(`${baseURL}/#token=${manifest.admin_token}`);
  await waitForText('#notices', 'Healthy.');
  await drainServer('server-1');
  await drainServer('server-2');
  manifest.servers.slice(2).forEach(({pid}) => sendSignal(pid, 'SIGKILL'));
  await waitForText('#notices', /Shards without an owner.* 64 of 64 shards/);
  assert.doesNotMatch(await page.locator('#notices').innerText(), /Healthy/);
  await callAPI('DELETE', '/v1/servers/server-1/drain');
  await page.locator('#notices', {hasNotText: 'Shards without an owner'}).waitFor();
});

// The dashboard of a cluster that has a quorum, but only a draining server and a member with metadata_only.
import assert from 'node:assert/strict';
import {join} from 'node:path';
import {test} from 'node:test';
import {isRunning, killProcess, sendSignal, startProcess, waitUntil} from '../players/harness/processes.js';
import {startSession, timeoutSeconds} from './session.js';

const {directory, manifest, baseURL, page, callAPI, drainServer, waitForText} = await startSession(['--servers', '4', '--channels', '0', '--workers', '0']);

test('names shards without an owner, until a server claims them', async (t) => {
  await page.goto(`${baseURL}/#token=${manifest.admin_token}`);
  await waitForText('#notices', 'Healthy.');
  await drainServer('server-1');
  // A second voter's drain would be refused, because stopping both ends the quorum.
  const {pid: memberPid, command} = manifest.servers[1];
  sendSignal(memberPid, 'SIGKILL');
  await waitUntil('server-2 has ended', timeoutSeconds, () => !isRunning(memberPid));
  await waitForText('#notices', /No heartbeat or no answer from server-2/);
  const member = startProcess([...command, '--set', 'metadata_only=true'], join(directory, 'member.log'));
  t.after(() => killProcess(member));
  await waitUntil('server-2 is ready', timeoutSeconds, () => fetch(`${manifest.servers[1].url}/readyz`).then(({ok}) => ok, () => false));
  manifest.servers.slice(2).forEach(({pid}) => sendSignal(pid, 'SIGKILL'));
  await waitForText('#notices', /Shards without an owner.* 64 of 64 shards/);
  assert.doesNotMatch(await page.locator('#notices').innerText(), /Healthy/);
  await callAPI('DELETE', '/v1/servers/server-1/drain');
  await page.locator('#notices', {hasNotText: 'Shards without an owner'}).waitFor();
});

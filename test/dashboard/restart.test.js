// What the dashboard says about a channel after its servers have crashed.
import assert from 'node:assert/strict';
import {join} from 'node:path';
import {test} from 'node:test';
import {killProcess, sendSignal, startProcess, waitUntil} from '../players/harness/processes.js';
import {startSession, timeoutSeconds} from './session.js';

const {directory, manifest, baseURL, page, pageErrors, callAPI, waitForText, checkLayout} = await startSession(['--channels', '0', '--workers', '1']);
const {stream_key: streamKey} = await callAPI('PUT', '/v1/channels/arena', {});

const startPublisher = (seconds) => startProcess([
  ...'ffmpeg -nostdin -v error -re -f lavfi -i testsrc2=size=128x72 -c:v libx264 -preset ultrafast -g 25 -f flv -t'.split(' '), String(seconds),
  `${manifest.servers[0].rtmp_url}/live/${streamKey}`,
], join(directory, 'publisher.log'));

test('dates a clean end', async () => {
  await page.goto(`${baseURL}/#token=${manifest.admin_token}&channel=arena`);
  await startPublisher(5).exited;
  await waitForText('#channels tr', /Ended .*\d\d:\d\d:\d\d: publisher ended the broadcast/);
  await waitForText('dialog', 'No gap and no interruption.');
  await checkLayout('clean-end');
});

test('gives no earlier reason for a crash, and marks the lost history', async (t) => {
  const {broadcast: first} = await callAPI('GET', '/v1/channels/arena');
  const publisher = startPublisher(timeoutSeconds);
  t.after(() => killProcess(publisher));
  await waitUntil('the second broadcast is live', timeoutSeconds, async () => (await callAPI('GET', '/v1/channels/arena')).broadcast !== first);
  manifest.servers.forEach(({pid}) => sendSignal(pid, 'SIGKILL'));
  await waitForText('#connection', 'cannot be reached');
  const servers = manifest.servers.map(({name, command}) => startProcess(command, join(directory, `${name}-restart.log`)));
  t.after(() => Promise.all(servers.map((server) => killProcess(server))));
  await waitForText('#channels tr', 'Ended: no reason is on record');
  await waitForText('dialog dd', 'of an earlier broadcast: publisher ended the broadcast');
  await waitForText('dialog tr', /source\s*No record of the segments before no. [1-9]/);
  await waitForText('#figures', /in the last (\d+ s|minute)/);
  assert.doesNotMatch(await page.locator('#channels').innerText(), /publisher ended/);
  assert.doesNotMatch(await page.locator('dialog').innerText(), /No gap/);
  await checkLayout('lost-history');
  assert.deepEqual(pageErrors, []);
});

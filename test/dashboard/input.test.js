// The dashboard with FFmpeg, and sources that are small, undecodable or silent.
import assert from 'node:assert/strict';
import {writeFileSync} from 'node:fs';
import {join} from 'node:path';
import {test} from 'node:test';
import {killProcess, runProgram, startProcess} from '../players/harness/processes.js';
import {binary, startSession} from './session.js';

const {directory, manifest, baseURL, page, pageErrors, callAPI, waitForText, checkLayout} =
  await startSession(['--encoder', 'ffmpeg', '--servers', '2', '--channels', '0', '--workers', '2']);
const {stdout: video} = await runProgram('ffmpeg',
  '-v error -f lavfi -i testsrc2=size=426x240:rate=30 -t 8 -c:v libx264 -preset ultrafast -g 60 -b:v 500k -f mpegts -'.split(' '), {encoding: 'buffer', maxBuffer: 1e7});

async function startPublisher(t, name, data) {
  const {stream_key: streamKey} = await callAPI('PUT', `/v1/channels/${name}`, {});
  writeFileSync(join(directory, `${name}.ts`), data);
  const publisher = startProcess([binary, 'push', name, join(directory, `${name}.ts`), '--loop', '--server', baseURL], join(directory, `${name}.log`), {environment: {SPARECAST_STREAM_KEY: streamKey}});
  t.after(() => killProcess(publisher));
  return publisher;
}

test('shows renditions above a small source as not applicable, and then a dead publisher', async (t) => {
  const publisher = await startPublisher(t, 'small', video);
  await page.goto(`${baseURL}/#token=${manifest.admin_token}`);
  await waitForText('#channels tr', /small.*Live.*Full ladder up to the source's size/);
  await waitForText('#renditions .caption', /720p60\s*not applicable/);
  await waitForText('#cut-line', /^Economy/);
  await waitForText('#notices', 'Too few workers to verify.');
  assert.doesNotMatch(await page.locator('#notices').innerText(), /Undecodable/);
  await checkLayout('small-source');
  await killProcess(publisher);
  await waitForText('#channels tr', /small.*No input.*Publisher silent: no segment for \d+ s/);
});

test('names undecodable input', async (t) => {
  // The slices refer to picture parameter set 0, which this renumbers to 1.
  const damaged = Buffer.from(video.toString('latin1').replaceAll(/\0\0\x01\x68./gs, '\0\0\x01\x68\x53'), 'latin1');
  await startPublisher(t, 'damaged', damaged);
  await waitForText('#channels tr', /damaged.*160p30 failed: no encoder could process/);
  await waitForText('#notices', 'Undecodable input.');
  assert.doesNotMatch(await page.locator('#notices').innerText(), /Healthy/);
  await checkLayout('undecodable');
});

test('had no script error, no policy violation and no request to another origin', () => assert.deepEqual(pageErrors, []));

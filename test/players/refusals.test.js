// The watch page through bans, deletions, expired tokens and a broadcast's end.
import assert from 'node:assert/strict';
import {setTimeout as sleep} from 'node:timers/promises';
import {ladder, source} from './harness/ladder.js';
import {sendSignal, waitUntil} from './harness/processes.js';
import {getUnixTime} from './harness/watch.js';
import {desktop, phone, prepareSmallSource, runWatchCases} from './harness/watchcases.js';

const updateChannel = (cluster, fields) => cluster.callAPI('PUT', '/v1/channels/arena', fields, {'If-Match': '*'});
const hasPicture = ({page}) => page.locator('video').evaluate(({poster, videoWidth}) => poster !== '' || videoWidth > 0);

/** Returns the position in the broadcast after 2 s of playback, from the picture's barcode. */
async function measurePosition(viewer) {
  await viewer.waitForPlayback(2);
  return viewer.page.evaluate((frameRate) => window.recording.barcodes.at(-1).frameIndex / frameRate, source.frameRate);
}

async function rewindToStart(viewer) {
  const timeline = viewer.page.getByLabel('Timeline');
  await waitUntil('the timeline reaches back through the recording', 60, async () => await timeline.getAttribute('min') < -42);
  await timeline.press('Home');
  await viewer.waitForText(/^Behind$/);
}

runWatchCases("watch page's refusals", {
  async 'short-ban'({cluster, openPage, startFastCluster}) {
    const banSeconds = 4, maxFreezeSeconds = banSeconds + 10, path = await prepareSmallSource();
    await startFastCluster();
    const broadcaster = cluster.startBroadcaster(path);
    await cluster.waitForSegments(4);
    const viewer = await openPage('viewer', desktop);
    await viewer.waitForPlayback(2);
    // In the first 8 s of every 40 s the page also reloads the source playlist, which would reveal the ban.
    await viewer.page.waitForFunction(() => Math.abs(performance.now() % 40_000 - 22_000) < 6000, null, {timeout: 60_000, polling: 200});
    await updateChannel(cluster, {disabled: true});
    await sleep(banSeconds * 1000);
    const hadPicture = await hasPicture(viewer);
    broadcaster.kill('SIGKILL');
    await updateChannel(cluster, {disabled: false});
    const since = getUnixTime();
    cluster.startBroadcaster(path);
    await sleep(30_000);
    const times = [since, ...await viewer.page.evaluate((since) => window.recording.frames.map(({time}) => time).filter((time) => time > since), since), getUnixTime()];
    const freezeSeconds = Math.max(...times.slice(1).map((time, index) => time - times[index]));
    assert.ok(freezeSeconds <= maxFreezeSeconds, `the page froze for ${freezeSeconds} s of the next broadcast`);
    assert.ok(!hadPicture, 'the page showed a picture during the ban');
  },

  /** The page names each refusal of a recording, and follows its end. */
  async 'refused-recording'({cluster, openPage, startFastCluster}) {
    await startFastCluster({record: true});
    const broadcaster = cluster.startBroadcaster(await prepareSmallSource());
    await cluster.waitForSegments(4);
    broadcaster.kill('SIGINT');
    const {id} = await waitUntil('the recording is ready', 60,
      async () => (await cluster.callAPI('GET', '/v1/channels/arena/recordings')).recordings.find(({state}) => state === 'ready'));
    const viewer = await openPage('viewer', desktop, 'about:blank');
    // The third segment's request waits, so that it is not buffered before the deletion.
    let isDeleted = false;
    await viewer.page.route(/\/segments\/0*2\b/, (route) => waitUntil('the recording is deleted', 90, () => isDeleted).then(() => route.continue()));
    await updateChannel(cluster, {playback_policy: 'signed'});
    await viewer.page.goto(`${cluster.getWatchURL()}/?recording=${id}`);
    await viewer.waitForText('This channel is private');
    await updateChannel(cluster, {playback_policy: 'public'});
    await viewer.waitForPlayback(1);
    await cluster.callAPI('DELETE', `/v1/recordings/${id}`);
    isDeleted = true;
    await viewer.waitForText('There is no such recording');
    assert.ok(!await hasPicture(viewer));
  },

  async 'rewind-after-end'({cluster, openPage, startFastCluster}) {
    await startFastCluster({record: true});
    const broadcaster = cluster.startBroadcaster(await prepareSmallSource());
    await cluster.waitForSegments(12);
    const viewer = await openPage('viewer', desktop), timeline = viewer.page.getByLabel('Timeline');
    await rewindToStart(viewer);
    broadcaster.kill('SIGINT');
    await viewer.waitForText('The broadcast has ended');
    await viewer.waitForPlayback(8);
    const rewindSeconds = await timeline.evaluate(({value, min, ariaDisabled}) => ariaDisabled === 'true' ? 0 : value - min);
    assert.ok(rewindSeconds > 4, `the timeline starts at ${rewindSeconds} s before the position, expected the recording's start`);
    for (const position of [35, 0]) {
      await timeline.fill(String(Number(await timeline.getAttribute('min')) + position));
      assert.ok(Math.abs(await measurePosition(viewer) - position - 3) < 4, `the seek to ${position} s had no effect`);
    }
  },

  async 'rewind-with-new-token'({cluster, openPage, startFastCluster}) {
    await startFastCluster({record: true, playback_policy: 'signed'});
    cluster.startBroadcaster(await prepareSmallSource());
    await cluster.waitForSegments(12);
    const viewer = await openPage('viewer', desktop);
    const setToken = async (lifetime) => {
      const {token} = await cluster.callAPI('POST', '/v1/channels/arena/playback-tokens', {expires_in: lifetime});
      await viewer.page.evaluate((token) => location.hash = `token=${token}`, token);
    };
    await setToken('1h');
    await rewindToStart(viewer);
    await viewer.waitForPlayback(6);
    await setToken('2s');
    await viewer.waitForText('This link has expired');
    const interruption = await viewer.page.evaluate((frameRate) => window.recording.barcodes.at(-1).frameIndex / frameRate, source.frameRate);
    await setToken('1h');
    const position = await measurePosition(viewer);
    assert.ok(Math.abs(position - interruption - 3) < 3, `the position is ${position} s, expected about 3 s after ${interruption} s`);
  },

  /** A channel becomes public without a reload. Its viewer uses a phone in landscape orientation, and loses all workers. */
  async 'low-latency-phone'({cluster, openPage, startFastCluster}) {
    await startFastCluster({playback_policy: 'signed', latency_mode: 'low'});
    cluster.startBroadcaster(await prepareSmallSource());
    const viewer = await openPage('viewer', {...phone, viewport: {width: 844, height: 390}}), {page} = viewer;
    await viewer.waitForText('This channel is private');
    await updateChannel(cluster, {playback_policy: 'public'});
    await viewer.waitForPlayback(2);
    const {y, height} = await page.locator('#controls').boundingBox();
    assert.ok(y + height <= 390, `the controls end at ${y + height} px, expected at most 390`);

    await page.getByLabel('Volume').fill('0.5');
    await page.getByLabel('Volume').fill('0');
    await page.getByRole('button', {name: 'Unmute', exact: true}).tap();
    assert.ok(await page.locator('video').evaluate(({muted, volume}) => !muted && volume > 0));

    await page.getByRole('button', {name: 'Fullscreen'}).tap();
    await page.waitForFunction(() => getComputedStyle(document.querySelector('header')).opacity === '0');
    await page.touchscreen.tap(422, 150);
    await page.waitForFunction(() => getComputedStyle(document.querySelector('header')).opacity === '1');
    assert.equal((await viewer.readVideo()).paused, false);

    await viewer.selectQuality(ladder[0].name);
    await viewer.waitForText(`Playing ${ladder[0].name} `);
    cluster.workers.forEach(({pid}) => sendSignal(pid, 'SIGSTOP'));
    await viewer.waitForText(`instead of ${ladder[0].name}: `);
  },
});

// The watch page's controls, and its recordings, playback tokens and audio-only variant.
import assert from 'node:assert/strict';
import {measureTone} from './harness/browser.js';
import {ladder, source} from './harness/ladder.js';
import {waitUntil} from './harness/processes.js';
import {isSourceTone} from './harness/source.js';
import {getUnixTime} from './harness/watch.js';
import {desktop, phone, prepareSmallSource, requireSmoothPlayback, runWatchCases} from './harness/watchcases.js';

const [lowest] = ladder;

runWatchCases("watch page's controls", {
  /** A viewer rewinds within the live playlists by keyboard, changes the quality, returns to live, and sees the end in fullscreen. */
  async keyboard({cluster, openPage, startFastCluster}) {
    await startFastCluster();
    const broadcaster = cluster.startBroadcaster(await prepareSmallSource());
    await cluster.waitForSegments(7);
    const viewer = await openPage('viewer', desktop), {page} = viewer;
    const measureDelay = () => viewer.measureDelay(broadcaster, source.frameRate);
    const liveDelay = await measureDelay();
    const shownDelay = Number((await page.getByText(/^Delay/).textContent()).match(/[\d.]+/));
    assert.ok(Math.abs(shownDelay - liveDelay) < 0.7, `the page shows a delay of ${shownDelay} s, expected ${liveDelay} s`);

    await page.getByLabel('Timeline').focus();
    await page.keyboard.press('ArrowLeft');
    await viewer.waitForText(/^0:0[45] behind live$/);
    await page.getByLabel('Quality').focus();
    await viewer.selectQuality(lowest.name);
    await viewer.waitForText(`Playing ${lowest.name} `);
    const shiftedDelay = await measureDelay();
    assert.ok(Math.abs(shiftedDelay - liveDelay - 5) < 1, `the delay is ${shiftedDelay} s, expected 5 s more than ${liveDelay} s`);
    await viewer.saveScreenshot('behind');

    await page.getByRole('button', {name: 'Go live'}).focus();
    await page.keyboard.press('Enter');
    await viewer.waitForText(/^Live$/);
    assert.equal(await viewer.getFocusedID(), 'play');
    assert.ok(Math.abs(await measureDelay() - liveDelay) < 1);

    await page.keyboard.press('f');
    await page.waitForFunction(() => document.fullscreenElement?.contains(document.getElementById('notice')));
    await viewer.saveScreenshot('fullscreen');
    await page.getByLabel('Quality').focus();
    broadcaster.kill('SIGINT');
    await viewer.waitForText('The broadcast has ended. The next');
    await viewer.saveScreenshot('fullscreen-ended');
    cluster.startBroadcaster(await prepareSmallSource());
    await viewer.waitForText(/^Live$/);
    assert.equal(await viewer.getFocusedID(), 'quality');
  },

  /** A viewer of a low-latency channel rewinds to its start, which only the recording has. Then the recording and a clip play. */
  async recording({cluster, openPage, startFastCluster}) {
    await startFastCluster({record: true, latency_mode: 'low'});
    const broadcaster = cluster.startBroadcaster(await prepareSmallSource());
    await cluster.waitForSegments(12);
    const viewer = await openPage('viewer', desktop), timeline = viewer.page.getByLabel('Timeline');
    const measurePosition = async (viewer) => {
      const delay = await viewer.measureDelay(broadcaster, source.frameRate);
      return getUnixTime() - broadcaster.startTime - delay;
    };
    await waitUntil('the timeline reaches back through the recording', 30, async () => await timeline.getAttribute('min') < -42);
    await timeline.press('Home');
    await viewer.waitForText(/^Behind$/);
    const position = await measurePosition(viewer);
    assert.ok(position < 6, `the position is ${position} s, expected the broadcast's start`);
    await viewer.selectQuality(lowest.name);
    await viewer.waitForText(`Playing ${lowest.name} `);
    assert.ok(await measurePosition(viewer) < position + 16, 'the change of quality lost the position');
    await viewer.saveScreenshot('rewound');
    await timeline.press('End');
    await viewer.waitForText(/^Live$/);
    assert.ok(await viewer.measureDelay(broadcaster, source.frameRate) < 5);

    const clip = await cluster.callAPI('POST', '/v1/channels/arena/clips', {duration_seconds: 8});
    broadcaster.kill('SIGINT');
    const recording = await waitUntil('the recording is ready', 30,
      async () => (await cluster.callAPI('GET', '/v1/channels/arena/recordings')).recordings.find(({state}) => state === 'ready'));
    const [replay, clipViewer] = await Promise.all([recording, clip].map(({id}) => openPage(id, phone, `${cluster.getWatchURL()}?recording=${id}`)));
    assert.ok(await measurePosition(replay) < 6);
    await replay.page.getByLabel('Timeline').fill('30');
    await replay.waitForText(/^0:3\d \/ /);
    assert.ok(Math.abs(await measurePosition(replay) - 33) < 3);
    await replay.saveScreenshot('replay');
    await clipViewer.waitForText(/^Ended$/);
    await clipViewer.page.getByRole('button', {name: 'Play'}).click();
    await clipViewer.waitForText(/^0:01 \/ /);
    await (await openPage('unknown', phone, `${cluster.getWatchURL()}?recording=0123456789abcdef`)).waitForText('There is no such recording');
  },

  /** A token expires, and the site gives the page another. It renews that one during playback. */
  async tokens({t, cluster, openPage, startFastCluster}) {
    await startFastCluster({playback_policy: 'signed', latency_mode: 'low'});
    const broadcaster = cluster.startBroadcaster(await prepareSmallSource());
    await cluster.waitForSegments(2);
    const viewer = await openPage('viewer', phone);
    const setToken = async (lifetime) => {
      const {token} = await cluster.callAPI('POST', '/v1/channels/arena/playback-tokens', {expires_in: lifetime});
      await viewer.page.evaluate((token) => location.hash = `token=${token}`, token);
    };
    await viewer.waitForText('This channel is private');
    await viewer.saveScreenshot('private');
    await setToken('8s');
    await viewer.waitForPlayback(2);
    await viewer.waitForText('This link has expired');
    await setToken('8s');
    await viewer.waitForPlayback(2);
    const since = getUnixTime();
    await setToken('1h');
    await viewer.waitForPlayback(15);
    await requireSmoothPlayback(t, viewer, since, broadcaster);
  },

  /** A viewer without a token joins as the channel becomes public, and starts at its first public segment. */
  async 'becomes-public'({cluster, openPage, startFastCluster}) {
    await startFastCluster({playback_policy: 'signed', latency_mode: 'low'});
    cluster.startBroadcaster(await prepareSmallSource());
    await cluster.waitForSegments(3);
    const viewer = await openPage('viewer', phone);
    await viewer.waitForText('This channel is private');
    await cluster.callAPI('PUT', '/v1/channels/arena', {playback_policy: 'public'}, {'If-Match': '*'});
    const since = getUnixTime();
    await viewer.page.reload();
    await viewer.waitForText(/^Live$/);
    assert.ok(getUnixTime() - since < 12, `playback began after ${getUnixTime() - since} s, expected at most 12 s`);
  },

  async 'audio-only'({cluster, openPage, startFastCluster}) {
    await startFastCluster();
    await cluster.callAPI('PUT', '/v1/ladders/radio', {renditions: [...ladder, {name: 'sound', audio_only: true}]});
    await cluster.callAPI('PUT', '/v1/channels/arena', {ladder: 'radio', latency_mode: 'low'});
    cluster.startBroadcaster(await prepareSmallSource());
    const viewer = await openPage('viewer', phone);
    await viewer.selectQuality('Audio only');
    await viewer.waitForText('Playing audio only');
    await viewer.waitForText(/^Live$/);
    assert.ok(isSourceTone(await measureTone(viewer.page)));
    await viewer.saveScreenshot('audio');
    await viewer.selectQuality(lowest.name);
    await viewer.waitForText(`Playing ${lowest.name} `);
  },
});

// Open bugs of the watch page, which the README lists. Each case passes only while its bug shows.
import assert from 'node:assert/strict';
import {setTimeout as sleep} from 'node:timers/promises';
import {waitUntil} from './harness/processes.js';
import {getUnixTime} from './harness/watch.js';
import {desktop, prepareSmallSource, runWatchCases} from './harness/watchcases.js';

const expectFailure = (pattern, play) => (context) => assert.rejects(play(context), pattern, 'if the bug is fixed, remove expectFailure and its row in README.md');
const setBan = (cluster, disabled) => cluster.callAPI('PUT', '/v1/channels/arena', {disabled}, {'If-Match': '*'});

runWatchCases("watch page's known bugs", {
  /** The session ignores the refusals of its withdrawn playlist, and ends only once the next broadcast's window slides. */
  'short-ban': expectFailure(/the page froze for/, async ({cluster, openPage, startFastCluster}) => {
    const banSeconds = 4, maxFreezeSeconds = banSeconds + 10, path = await prepareSmallSource();
    await startFastCluster();
    const broadcaster = cluster.startBroadcaster(path);
    await cluster.waitForSegments(4);
    const viewer = await openPage('viewer', desktop);
    await viewer.waitForPlayback(2);
    // In the first 8 s of every 40 s the page also reloads the source playlist, which would reveal the ban.
    await viewer.page.waitForFunction(() => Math.abs(performance.now() % 40_000 - 22_000) < 6000, null, {timeout: 60_000, polling: 200});
    const since = getUnixTime();
    await setBan(cluster, true);
    await sleep(banSeconds * 1000);
    broadcaster.kill('SIGKILL');
    await setBan(cluster, false);
    cluster.startBroadcaster(path);
    await sleep(36_000);
    const {stallSeconds} = await viewer.measure(since);
    assert.ok(stallSeconds <= maxFreezeSeconds, `the page froze for ${stallSeconds} s`);
  }),

  /** The session waits for a fatal error, which its unlimited retries prevent. */
  'refused-recording': expectFailure(/the page still shows Buffering/, async ({cluster, openPage, startFastCluster}) => {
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
    await viewer.page.goto(`${cluster.getWatchURL()}?recording=${id}`);
    await viewer.waitForPlayback(1);
    await cluster.callAPI('DELETE', `/v1/recordings/${id}`);
    isDeleted = true;
    await sleep(25_000);
    assert.notEqual((await viewer.listStates()).at(-1), 'Buffering', 'the page still shows Buffering');
  }),

  /** The page forgets the recording's date when the broadcast ends. */
  'rewind-after-end': expectFailure(/the timeline starts at/, async ({cluster, openPage, startFastCluster}) => {
    await startFastCluster({record: true});
    const broadcaster = cluster.startBroadcaster(await prepareSmallSource());
    await cluster.waitForSegments(12);
    const viewer = await openPage('viewer', desktop), timeline = viewer.page.getByLabel('Timeline');
    await waitUntil('the timeline reaches back through the recording', 60, async () => await timeline.getAttribute('min') < -42);
    await timeline.press('Home');
    await viewer.waitForText(/^Behind$/);
    broadcaster.kill('SIGINT');
    await viewer.waitForText('The broadcast has ended');
    await viewer.waitForPlayback(8);
    const rewindSeconds = await timeline.evaluate(({value, min, disabled}) => disabled ? 0 : value - min);
    assert.ok(rewindSeconds > 4, `the timeline starts at ${rewindSeconds} s before the position, expected the recording's start`);
  }),
});

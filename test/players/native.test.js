// Chromium's native player starts before and after it has filled its buffer, at each phase of the
// segment clock. JOIN_COUNT sets the number of viewers for each URL.
import assert from 'node:assert/strict';
import {join} from 'node:path';
import test from 'node:test';
import {launchChromium, startBrowserPlayer} from './harness/browser.js';
import {Cluster} from './harness/cluster.js';
import {startEdge} from './harness/edge.js';
import {fastWorker, ladder, ladderArguments, source} from './harness/ladder.js';
import {measurePlayback} from './harness/measure.js';
import {killProcess, sleepSeconds, waitUntil} from './harness/processes.js';
import {createCaseDirectory, prepareSource} from './harness/source.js';

const joinCount = Number(process.env.JOIN_COUNT ?? 10);
/** Five joins of each kind cover one segment duration evenly. */
const joinIntervalSeconds = 0.8;
const maxInterruptionSeconds = 0.5;
/** The player notices a segment that its first periodic reload has lost only after 12 s. */
const playSeconds = 14;
const highest = ladder.at(-1);
const playlists = ['master.m3u8', `${highest.name}/filled.m3u8`];

/** Returns the measurements of viewers, of whom every second one starts late, once each has failed or has played for playSeconds. */
function joinViewers(browser, url, logPrefix) {
  return Promise.all(Array.from({length: joinCount}, async (_, index) => {
    await sleepSeconds(index * joinIntervalSeconds);
    const player = await startBrowserPlayer(browser, 'native', {url, logPath: `${logPrefix}-${index}.log`, startsLate: index % 2 === 0});
    return waitUntil(`viewer ${index} has played for ${playSeconds} s`, 50, async () => {
      const result = measurePlayback(await player.readRecording());
      return (result.errors.length > 0 || result.playedSeconds >= playSeconds) && result;
    }, 0.5).finally(player.stop);
  }));
}

test("Chromium's native player", async (t) => {
  const path = await prepareSource({...source, keyframeInterval: 60});
  const directory = createCaseDirectory('native');
  const cluster = new Cluster(directory);
  t.after(() => cluster.stop());
  await cluster.start(ladderArguments);
  for (let count = 0; count < 3; count++) cluster.addWorker(fastWorker);
  const edge = await startEdge(cluster.servers.map((server) => server.viewer_url), directory);
  t.after(() => edge.stop());
  const browser = await launchChromium();
  t.after(() => browser.close());
  const broadcaster = cluster.startBroadcaster(path);

  await t.test('does not fail in the first seconds of a broadcast', async () => {
    await waitUntil('a segment is saved', 30, () => cluster.sourceSequences.size > 0);
    const results = await Promise.all(playlists.map((playlist, index) =>
      joinViewers(browser, `${cluster.getChannelURL()}/${playlist}`, join(directory, `early-${index}`))));
    assert.deepEqual(results.flat().flatMap(({errors}) => errors), []);
  });

  await cluster.waitForOutcome(highest.name, 'published', 5);
  for (const [route, baseURL] of [['origin', undefined], ['edge', edge.url]]) {
    for (const [index, playlist] of playlists.entries()) {
      await t.test(`plays ${playlist} from the ${route}`, async () => {
        const results = await joinViewers(browser, `${cluster.getChannelURL(baseURL)}/${playlist}`, join(directory, `${route}-${index}`));
        const hasFailed = ({errors, stallSeconds, skippedSeconds}) => errors.length > 0 || stallSeconds + skippedSeconds >= maxInterruptionSeconds;
        assert.deepEqual(results.filter(hasFailed), []);
      });
    }
  }

  await t.test('resumes after a broadcast whose last segment is shorter than 1 s', async () => {
    const players = await Promise.all(playlists.map((playlist, index) =>
      startBrowserPlayer(browser, 'native', {url: `${cluster.getChannelURL()}/${playlist}`, logPath: join(directory, `short-${index}.log`)})));
    await cluster.waitForSegments(2);
    const sourceURL = `${cluster.getChannelURL()}/source/index.m3u8`;
    await fetch(`${sourceURL}?_HLS_msn=${Math.max(...cluster.sourceSequences) + 1}`);
    await sleepSeconds(0.3);
    await killProcess(broadcaster);
    await sleepSeconds(20);
    assert.match(await (await fetch(sourceURL)).text(), /#EXTINF:0\.\d+,\n.*\n$/);
    cluster.startBroadcaster(path);
    await cluster.waitForSegments(5);
    const results = await Promise.all(players.map(async (player) => measurePlayback(await player.readRecording())));
    assert.deepEqual(results.filter(({errors, isPlaying}) => errors.length > 0 || !isPlaying), []);
  });
});

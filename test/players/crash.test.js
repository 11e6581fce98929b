// The main job at its real size, in a browser. It needs about ten cores.
import assert from 'node:assert/strict';
import {join} from 'node:path';
import test from 'node:test';
import {launchChromium, startBrowserPlayer} from './harness/browser.js';
import {Cluster} from './harness/cluster.js';
import {startEdge} from './harness/edge.js';
import {measurePlayback} from './harness/measure.js';
import {killProcess, sleepSeconds, waitUntil} from './harness/processes.js';
import {createCaseDirectory, prepareSource} from './harness/source.js';

const heights = [1080, 720, 480, 360, 160];
/** Longer than a player's distance from the live edge, so that it plays what the crash left behind. */
const playbackSeconds = 40;

test("hls.js plays all five variants of 1080p60 through the crash of the channel's owner", async (t) => {
  const path = await prepareSource({width: 1920, height: 1080, frameRate: 60, bitrate: '6M', keyframeInterval: 120, seconds: 150, footage: process.env.FOOTAGE});
  const cluster = new Cluster(createCaseDirectory('crash'));
  t.after(() => cluster.stop());
  await cluster.start(['--workers', '5']);
  const edge = await startEdge(cluster.servers.map((server) => server.viewer_url), cluster.directory);
  t.after(() => edge.stop());
  const broadcaster = cluster.startBroadcaster(path);
  const owner = await cluster.findOwner();
  if (owner === cluster.servers[0]) { // Its loss would also disconnect the publisher.
    await killProcess(broadcaster);
    cluster.startBroadcaster(path, cluster.servers[1]);
  }
  await cluster.waitForSegments(6);

  const browser = await launchChromium();
  t.after(() => browser.close());
  const players = await Promise.all(heights.map((maxHeight) => startBrowserPlayer(browser, 'hls.js', {
    url: `${cluster.getChannelURL(edge.url)}/master.m3u8`, maxHeight, logPath: join(cluster.directory, `${maxHeight}.log`),
  })));
  const readRecordings = () => Promise.all(players.map((player) => player.readRecording()));
  const startTimes = await waitUntil('each player shows its variant', 40, async () => {
    const recordings = await readRecordings();
    return recordings.every(({frames}, index) => frames.at(-1)?.height === heights[index]) && recordings.map(({endTime}) => endTime);
  }, 1);
  cluster.killServer(owner);
  await sleepSeconds(playbackSeconds);

  const results = (await readRecordings()).map((recording, index) => measurePlayback({...recording, frames: recording.frames.filter(({time}) => time >= startTimes[index])}));
  [...cluster.formatOutcomes(), ...results.map((result) => JSON.stringify(result))].forEach((line) => t.diagnostic(line));
  results.forEach(({errors, playedSeconds, stallSeconds, skippedSeconds, heights: shownHeights}, index) => {
    assert.deepEqual([errors, shownHeights.at(-1)], [[], heights[index]]);
    assert.ok(playedSeconds > playbackSeconds - 2 && stallSeconds + skippedSeconds < 0.5, `the player of height ${heights[index]} was interrupted`);
  });
});

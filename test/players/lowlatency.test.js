// The watch page, hls.js and Shaka on a low-latency channel. players.test.js has more cases, for all players.
import assert from 'node:assert/strict';
import {readFileSync} from 'node:fs';
import {join} from 'node:path';
import {startBrowserPlayer} from './harness/browser.js';
import {startEdge} from './harness/edge.js';
import {fastWorker, ladder, ladderArguments} from './harness/ladder.js';
import {measurePlayback} from './harness/measure.js';
import {sendSignal, sleepSeconds, waitUntil} from './harness/processes.js';
import {getUnixTime} from './harness/watch.js';
import {maxInterruptionSeconds, prepareSmallSource, requireAll, requireSmoothPlayback, runWatchCases} from './harness/watchcases.js';

const [lowest, middle, highest] = ladder;
const lowLatency = {latency_mode: 'low'};
/** The test's broadcaster adds about 0.3 s to that of an encoder. */
const limits = {maxDelay: 4.6};

runWatchCases('low latency', {
  /** For CI. It has no limit on times, so that it passes on a busy machine. */
  async 'parts-play'({browser, cluster, openPage, startFastCluster}) {
    await startFastCluster(lowLatency);
    cluster.startBroadcaster(await prepareSmallSource({seconds: 180}));
    await cluster.waitForSegments(1);
    const viewer = await openPage('page');
    await viewer.selectQuality(lowest.name);
    const getLogPath = (name) => join(cluster.directory, `${name}.log`), names = ['hls.js', 'shaka'];
    const players = await Promise.all(names.map((name) =>
      startBrowserPlayer(browser, name, {url: `${cluster.getChannelURL()}/master.m3u8`, maxHeight: lowest.height, logPath: getLogPath(name)})));
    const partPattern = new RegExp(`200 .*/${lowest.name}/b\\d+-\\d+\\.\\d+\\.ts`);
    await waitUntil("each player has loaded a rendition's part", 60, () => [...names, 'page'].every((name) => partPattern.test(readFileSync(getLogPath(name), 'utf8'))));
    await viewer.waitForText(/^Delay \d/);
    await waitUntil('each player has played for 3 s', 60, async () => {
      const results = await Promise.all(players.map(async (player) => measurePlayback(await player.readRecording())));
      assert.deepEqual(results.flatMap(({errors}) => errors), []);
      return results.every(({playedSeconds}) => playedSeconds > 3);
    });
  },

  /** Two pages open a channel's first broadcast: one before its second segment has a part, and one when that is longer than the first. */
  async 'parts-start-and-end'({t, cluster, openPage, startFastCluster}) {
    await startFastCluster(lowLatency);
    const seconds = 12, path = await prepareSmallSource({seconds, keyframeInterval: 21, x264Parameters: 'bframes=0'});
    const [early, late] = await Promise.all(['early', 'late'].map((name) => openPage(name, undefined, 'about:blank')));
    let playlistCount = 0;
    await early.page.route(/b\d+-index\.m3u8/, async (route) => {
      const index = playlistCount++, response = await route.fetch(), text = await response.text();
      if (index === 1) await sleepSeconds(0.6);
      await route.fulfill({response, body: index === 0 ? text.replaceAll(/^#EXT-X-PART:.*-1\.\d+\.ts.*\n/gm, '') : text});
    });
    await Promise.all([early, late].map(({page}) => page.goto(cluster.getWatchURL())));
    cluster.startBroadcaster(path);
    await requireAll([early, late].map(async (viewer) => {
      await viewer.waitForText('The broadcast has ended');
      await sleepSeconds(1); // The notice precedes the last frames.
      const {stalls} = await viewer.measure(0), frames = await viewer.page.evaluate(() => window.recording.frames);
      const requestCount = readFileSync(join(cluster.directory, `${viewer.name}.log`), 'utf8').match(/-0\.0\.ts/g)?.length ?? 0;
      t.diagnostic(`${viewer.name}: played from ${frames[0].mediaTime} to ${frames.at(-1).mediaTime} s, pauses ${stalls}`);
      assert.ok(requestCount <= 1, `${viewer.name} requested the first part ${requestCount} times`);
      assert.ok(stalls.every((text) => parseFloat(text) < maxInterruptionSeconds), `${viewer.name} stalled for ${stalls}`);
      assert.ok(frames.at(-1).mediaTime > seconds - 0.1, `${viewer.name} stopped at ${frames.at(-1).mediaTime} s of ${seconds} s`);
    }));
    await early.page.unrouteAll({behavior: 'ignoreErrors'});
  },

  /** An expected failure: the early viewer of parts-start-and-end with an unchanged hls.js. See journal/bugs/watch-page-stalls-after-a-short-first-segment.md. */
  async 'parts-stock-start'({t, browser, cluster, startFastCluster}) {
    await startFastCluster(lowLatency);
    const path = await prepareSmallSource({seconds: 12, keyframeInterval: 21, x264Parameters: 'bframes=0'});
    const logPath = join(cluster.directory, 'hls.js.log');
    let playlistCount = 0;
    const preparePage = (page) => page.route(/filled\.m3u8/, async (route) => {
      const index = playlistCount++;
      if (index > 0) return sleepSeconds(index === 1 ? 0.6 : 0).then(() => route.continue());
      let response = await route.fetch();
      while (!response.ok()) response = await sleepSeconds(0.05).then(() => route.fetch());
      await route.fulfill({response, body: (await response.text()).replaceAll(/^#EXT-X-PART:.*-1\.\d+\.ts.*\n/gm, '')});
    });
    const player = await startBrowserPlayer(browser, 'hls.js', {url: `${cluster.getChannelURL()}/source/filled.m3u8`, logPath, preparePage});
    cluster.startBroadcaster(path);
    await waitUntil('hls.js has shown a frame', 30, async () => (await player.readRecording()).frames.length > 0);
    await sleepSeconds(8);
    const {stallSeconds} = measurePlayback(await player.readRecording());
    const requestCount = readFileSync(logPath, 'utf8').match(/-0\.0\.ts/g)?.length ?? 0;
    t.diagnostic(`stalled ${stallSeconds.toFixed(2)} s, requested the first part ${requestCount} times`);
    assert.ok(stallSeconds >= maxInterruptionSeconds || requestCount > 1, 'the known issue did not show; expect smooth playback, and change its row in README.md');
  },

  /** Viewers behind nginx see paused workers, a killed worker, and a paused and then a killed server. One changes its quality all the time. */
  async 'parts-faults'({t, cluster, openPage}) {
    await cluster.start(ladderArguments, lowLatency);
    for (let count = 0; count < 3; count++) cluster.addWorker([...fastWorker, '--resident-encoder', 'off']); // killWorkerInJob looks for FFmpeg.
    const edge = await startEdge(cluster.servers.map((server) => server.viewer_url), cluster.directory);
    t.after(edge.stop);
    cluster.startPush(await prepareSmallSource({container: 'mpegts'}), cluster.servers);
    const viewers = await Promise.all(['source', highest.name, 'changing'].map((name) => openPage(name, undefined, cluster.getWatchURL(edge.url))));
    await Promise.all(viewers.slice(0, 2).map((viewer) => viewer.selectQuality(viewer.name)));
    await viewers[0].waitForPlayback(8);
    const since = getUnixTime();
    const injectFaults = async () => {
      await cluster.pauseWorkers(lowest.name);
      await cluster.waitForOutcome(highest.name, 'published', 2);
      await cluster.killWorkerInJob(highest.height);
      await viewers[0].waitForPlayback(8);
      const owner = await cluster.findOwner();
      sendSignal(owner.pid, 'SIGSTOP');
      await viewers[0].waitForPlayback(6).finally(() => sendSignal(owner.pid, 'SIGCONT'));
      await viewers[0].waitForPlayback(12);
      cluster.killServer(await cluster.findOwner());
      await viewers[0].waitForPlayback(10);
    };
    let isDone = false;
    const changeQualities = async () => {
      for (let count = 0; !isDone; count++, await sleepSeconds(5.3)) await viewers[2].selectQuality(['source', middle.name][count % 2]);
    };
    await Promise.all([injectFaults().finally(() => isDone = true), changeQualities()]);
    await requireAll(viewers.map(async (viewer) => {
      const {stallSeconds, heights, stalls} = await viewer.measure(since);
      t.diagnostic(`${viewer.name}: stalled ${stallSeconds.toFixed(2)} s, heights ${heights}, pauses ${stalls}`);
      assert.ok(stallSeconds < maxInterruptionSeconds, `${viewer.name} stalled for ${stallSeconds} s`);
    }));
  },

  /** A viewer changes its quality at each phase of a segment, while all workers are paused. See journal/bugs/quality-change-freezes-parts.md. */
  async 'parts-quality-changes'({t, cluster, openPage, startFastCluster}) {
    await startFastCluster(lowLatency);
    cluster.startPush(await prepareSmallSource({container: 'mpegts'}), cluster.servers);
    const viewer = await openPage('viewer');
    await viewer.waitForPlayback(4);
    const since = getUnixTime();
    cluster.workers.forEach(({pid}) => sendSignal(pid, 'SIGSTOP'));
    try {
      for (let count = 0; count < 20; count++, await sleepSeconds(2.3)) await viewer.selectQuality([middle.name, 'source'][count % 2]);
    } finally {
      cluster.workers.forEach(({pid}) => sendSignal(pid, 'SIGCONT'));
    }
    const {stallSeconds, stalls} = await viewer.measure(since);
    const variants = readFileSync(join(cluster.directory, 'viewer.log'), 'utf8').match(/\w+(?=\/b\d+-[\d.]+ts)/g);
    const switchCount = variants.filter((variant, index) => index > 0 && variant !== variants[index - 1]).length;
    t.diagnostic(`stalled ${stallSeconds.toFixed(2)} s in ${switchCount} switches, pauses ${stalls}`);
    assert.ok(stallSeconds < maxInterruptionSeconds, `the page stalled for ${stallSeconds} s`);
    assert.ok(switchCount >= 2, `the page switched ${switchCount} times`);
  },

  /** Viewers join at each phase of a segment with B-frames, and so some before its first picture. The last sees the end. */
  async 'parts-joins'({cluster, openPage, startFastCluster}) {
    await startFastCluster(lowLatency);
    const broadcaster = cluster.startBroadcaster(await prepareSmallSource());
    await cluster.waitForSegments(3);
    const viewer = await openPage('viewer');
    for (let count = 0; count < 80; count++) {
      await sleepSeconds((count * 0.05 - getUnixTime()) % 1 + 1);
      await viewer.page.reload();
      await viewer.page.getByText(/^Live$/).waitFor({timeout: 5000});
    }
    broadcaster.kill('SIGINT');
    await viewer.page.getByText('The broadcast has ended').waitFor({timeout: 10_000});
  },

  /** Parts arrive with delays, so that hls.js often loads several in one series. A removal of played media during one would stop it. */
  async 'parts-delays'({t, cluster, openPage, startFastCluster}) {
    await startFastCluster(lowLatency);
    cluster.startPush(await prepareSmallSource({container: 'mpegts', keyframeInterval: 30, x264Parameters: 'bframes=0'}), cluster.servers);
    const viewer = await openPage('viewer');
    await viewer.selectQuality('source');
    await viewer.waitForPlayback(2);
    await viewer.page.evaluate(() => {
      const {remove} = SourceBuffer.prototype;
      window.removalCount = 0;
      SourceBuffer.prototype.remove = function (...range) {
        window.removalCount++;
        remove.apply(this, range);
      };
    });
    let partCount = 0;
    await viewer.page.route(/\.ts$/, (route) => sleepSeconds(partCount++ % 4 === 0 ? 0.7 : 0).then(() => route.continue()));
    const since = getUnixTime();
    await viewer.waitForPlayback(45);
    await viewer.page.unrouteAll({behavior: 'wait'});
    assert.equal(await viewer.page.evaluate(() => window.removalCount), 0);
    const {stallSeconds, stalls} = await viewer.measure(since);
    t.diagnostic(`stalled ${stallSeconds.toFixed(2)} s, pauses ${stalls}`);
    assert.ok(stallSeconds < maxInterruptionSeconds, `the page stalled for ${stallSeconds} s`);
  },

  /** The broadcaster is killed while a standby waits. The page returns to its delay, behind the standby. */
  async 'parts-standby'({t, cluster, openPage, startFastCluster}) {
    await startFastCluster(lowLatency);
    const path = await prepareSmallSource();
    const first = cluster.startBroadcaster(path);
    const viewer = await openPage('viewer');
    await viewer.waitForPlayback(1);
    const standby = cluster.startBroadcaster(path, cluster.servers[1]);
    let since = getUnixTime();
    await viewer.waitForPlayback(11);
    await requireSmoothPlayback(t, viewer, since, first, limits);
    first.kill('SIGKILL');
    await waitUntil('the standby has taken over', 30, () => cluster.discontinuitySequences.size > 0);
    await viewer.waitForPlayback(6);
    since = getUnixTime();
    await viewer.waitForPlayback(8);
    await requireSmoothPlayback(t, viewer, since, standby, limits);
  },
});

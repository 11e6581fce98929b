// The watch page in Chromium. CASES (a regular expression) selects cases. With FOOTAGE, the path of a
// 1080p60 video, the case "faults" plays that through the default ladder.
import assert from 'node:assert/strict';
import {measureTone} from './harness/browser.js';
import {startEdge} from './harness/edge.js';
import {ladder, ladderArguments, slowWorker, source} from './harness/ladder.js';
import {killProcess, sendSignal, sleepSeconds, waitUntil} from './harness/processes.js';
import {isSourceTone} from './harness/source.js';
import {getUnixTime} from './harness/watch.js';
import {desktop, maxInterruptionSeconds, phone, prepareSmallSource, requireAll, requireSmoothPlayback, runWatchCases} from './harness/watchcases.js';

const [lowest, middle, highest] = ladder;

const cases = {
  /** Viewers who waited for the broadcast, one on each variant, see paused workers, a killed worker and a killed server. */
  async faults({t, cluster, openPage}) {
    const footage = process.env.FOOTAGE;
    const format = footage ? {width: 1920, height: 1080, frameRate: 60, bitrate: '6M', keyframeInterval: 120, seconds: 110, footage} : {};
    const [names, height] = footage ? [['160p30', '360p30', '480p30', '720p60'], 720] : [ladder.map(({name}) => name), highest.height];
    const path = await prepareSmallSource(format);
    await cluster.start(footage ? ['--workers', '0'] : ladderArguments);
    for (let count = 0; count < 4; count++) cluster.addWorker(footage ? ['--dedicated'] : slowWorker);
    const edge = await startEdge(cluster.servers.map((server) => server.viewer_url), cluster.directory);
    t.after(edge.stop);
    const viewers = await Promise.all([...names, 'source'].map((name) => openPage(name, undefined, cluster.getWatchURL(edge.url))));
    await viewers[0].waitForText('This channel is offline');

    // A first broadcast fills the quality menus, and shows the owner, whose loss must not also end the second.
    const probe = cluster.startBroadcaster(path);
    const owner = await cluster.findOwner();
    await Promise.all(viewers.map((viewer) => viewer.selectQuality(viewer.name)));
    probe.kill('SIGINT');
    await Promise.all(viewers.map((viewer) => viewer.waitForText('The broadcast has ended')));
    const broadcaster = cluster.startBroadcaster(path, cluster.servers.find((server) => server !== owner));
    await cluster.waitForSegments(1); // The first broadcast's last frames can follow its notice. The second plays only 7 s from now.
    const since = getUnixTime();
    await Promise.all(viewers.map((viewer) => viewer.waitForText(`Playing ${viewer.name} `)));

    await cluster.pauseWorkers(names[0]);
    await cluster.waitForOutcome(names.at(-1), 'published', 2);
    await cluster.killWorkerInJob(height);
    await viewers[0].waitForPlayback(12);
    cluster.killServer(await cluster.findOwner());
    await viewers[0].waitForPlayback(25);
    cluster.formatOutcomes().forEach((line) => t.diagnostic(line));
    await requireAll(viewers.map((viewer) => requireSmoothPlayback(t, viewer, since, broadcaster, format)));
  },

  /** Viewers join through one cache at each phase of the segment clock. Every second one has a wall clock that is a minute fast. */
  async joins({t, cluster, openPage, startFastCluster}) {
    await startFastCluster();
    const edge = await startEdge(cluster.servers.map((server) => server.viewer_url), cluster.directory);
    t.after(edge.stop);
    const broadcaster = cluster.startBroadcaster(await prepareSmallSource());
    await cluster.waitForOutcome(highest.name, 'published', 3);
    await requireAll(Array.from({length: 10}, async (_, index) => {
      await sleepSeconds(2.4 * index);
      const since = getUnixTime();
      const viewer = await openPage(`viewer-${index}`, {clockErrorSeconds: 60 * (index % 2)}, cluster.getWatchURL(edge.url));
      await viewer.waitForText(/^Live$/);
      const joinSeconds = getUnixTime() - since;
      t.diagnostic(`${viewer.name}: live after ${joinSeconds.toFixed(1)} s`);
      await viewer.waitForPlayback(10);
      await requireSmoothPlayback(t, viewer, since, broadcaster);
      assert.ok(joinSeconds < 8, `${viewer.name} needed ${joinSeconds} s to join`);
      await viewer.page.close();
    }));
  },

  async fallback({cluster, openPage}) {
    await cluster.start(ladderArguments);
    for (let count = 0; count < 4; count++) cluster.addWorker(slowWorker);
    cluster.startBroadcaster(await prepareSmallSource());
    const viewer = await openPage('phone', phone);
    await viewer.selectQuality(highest.name);
    await viewer.waitForText('Playing 144p30 (256×144)');
    while (cluster.workers.length > 1) cluster.removeWorker('SIGTERM');
    await viewer.waitForText('Playing 72p30 (128×72) instead of 144p30: encoders are in short supply');
    await viewer.saveScreenshot('fallback');
    for (const control of await viewer.page.locator('button:visible, select').all()) assert.ok((await control.boundingBox()).height >= 44);
    await viewer.page.getByRole('button', {name: 'Sound is muted'}).click();
    assert.equal((await viewer.readVideo()).muted, false);
  },

  /** The broadcaster stops cleanly, and returns after 10 s with another size. Later, a viewer's connection is cut for 2 s. */
  async restart({t, cluster, openPage, startFastCluster}) {
    const [firstPath, secondPath] = await Promise.all([prepareSmallSource(), prepareSmallSource({width: 512, height: 288})]);
    await startFastCluster();
    const first = cluster.startBroadcaster(firstPath);
    const [viewer, pausedViewer] = await Promise.all([openPage('playing', desktop), openPage('paused')]);
    await viewer.selectQuality(middle.name);
    await pausedViewer.waitForPlayback(8);
    await pausedViewer.page.evaluate(() => Object.assign(document.querySelector('video'), {muted: false}).pause());
    first.kill('SIGINT');
    await sleepSeconds(10);
    const broadcaster = cluster.startBroadcaster(secondPath);
    await viewer.waitForText('The broadcast has ended');
    await viewer.saveScreenshot('ended');
    const since = getUnixTime();
    await viewer.waitForPlayback(6);
    await viewer.waitForText(`Playing ${middle.name} (192×108)`);
    await viewer.saveScreenshot('live');

    await viewer.page.context().setOffline(true);
    await sleepSeconds(2);
    await viewer.page.context().setOffline(false);
    await viewer.waitForPlayback(12);
    assert.deepEqual((await viewer.measure(since)).heights, [middle.height]);
    await viewer.selectQuality('source');
    await viewer.waitForText('Playing source (512×288)');
    await requireSmoothPlayback(t, viewer, since, broadcaster); // A replay of the first broadcast would have another delay.

    assert.equal((await pausedViewer.readVideo()).paused, true);
    await pausedViewer.page.getByRole('button', {name: 'Go live'}).click();
    await pausedViewer.waitForText('Playing source (512×288)');
    assert.equal((await pausedViewer.readVideo()).muted, false);
  },

  /** The broadcaster's connection breaks twice. It has no audio, then audio that drops out for 9 s, then none again. */
  async reconnect({t, cluster, openPage, startFastCluster}) {
    const paths = await Promise.all([null, 'aselect=not(between(t\\,14\\,23))'].map((audioFilter) => prepareSmallSource({audioFilter})));
    await startFastCluster();
    let broadcaster = cluster.startBroadcaster(paths[0]);
    const viewer = await openPage('viewer');
    await viewer.selectQuality(middle.name);
    await viewer.waitForPlayback(8);
    const reconnect = async (path, absenceSeconds) => {
      await killProcess(broadcaster);
      await sleepSeconds(absenceSeconds);
      broadcaster = cluster.startBroadcaster(path);
      await viewer.waitForText('Waiting for the broadcaster');
      await viewer.waitForText(/^Live$/);
      return getUnixTime();
    };
    assert.equal(await measureTone(viewer.page), 0);

    let since = await reconnect(paths[1], 2);
    await viewer.waitForPlayback(30);
    await requireSmoothPlayback(t, viewer, since, broadcaster);
    assert.ok(isSourceTone(await measureTone(viewer.page)));

    since = await reconnect(paths[0], 10);
    await cluster.pauseWorkers(middle.name);
    await viewer.waitForPlayback(8);
    await requireSmoothPlayback(t, viewer, since, broadcaster);
  },

  /** The stream declares no audio, and then has some at another sample rate than the servers' silence. */
  async 'audio-appears'({t, cluster, openPage, startFastCluster}) {
    await startFastCluster();
    cluster.startStreamWithLateAudio(await prepareSmallSource({audioFilter: 'aresample=44100'}), 18);
    const viewer = await openPage('viewer');
    await viewer.selectQuality(middle.name);
    await viewer.waitForPlayback(2);
    assert.equal(await measureTone(viewer.page), 0);
    const since = getUnixTime();
    await viewer.waitForPlayback(22);
    const {stallSeconds} = await viewer.measure(since);
    t.diagnostic(`stalled ${stallSeconds.toFixed(2)} s`);
    assert.ok(stallSeconds < maxInterruptionSeconds);
    assert.ok(isSourceTone(await measureTone(viewer.page)));
  },

  async pause({t, cluster, openPage, startFastCluster}) {
    await startFastCluster();
    const broadcaster = cluster.startBroadcaster(await prepareSmallSource());
    const viewers = await Promise.all([openPage('go-live', phone), openPage('quality')]);
    await Promise.all(viewers.map(async (viewer) => {
      await viewer.waitForPlayback(4);
      await viewer.page.evaluate(() => document.querySelector('video').pause());
      await sleepSeconds(125); // In the middle of the expected range.
      await viewer.page.evaluate(() => document.querySelector('video').play());
      await viewer.waitForText(/^2:0\d behind live$/);
      await viewer.waitForText(/^Behind$/);
    }));
    await viewers[0].saveScreenshot('behind');
    const changeTime = getUnixTime();
    await viewers[1].selectQuality(lowest.name);
    await viewers[1].waitForPlayback(6);
    assert.ok(Math.min(...(await viewers[1].measure(changeTime, broadcaster, source.frameRate)).delays) > 125, 'the change of quality lost the position');
    await Promise.all(viewers.map((viewer) => viewer.page.getByRole('button', {name: 'Go live'}).click()));
    await sleepSeconds(2);
    const since = getUnixTime();
    await Promise.all(viewers.map((viewer) => viewer.waitForPlayback(6).then(() => requireSmoothPlayback(t, viewer, since, broadcaster))));
    assert.deepEqual((await viewers[1].measure(since)).heights, [lowest.height]);
  },

  /** A link that stops for some seconds in every 24 may cause one stall, but no second. */
  async 'unsteady-links'({t, cluster, openPage, startFastCluster}) {
    await startFastCluster();
    const broadcaster = cluster.startBroadcaster(await prepareSmallSource());
    const viewer = await openPage('viewer');
    await viewer.selectQuality(highest.name);
    await viewer.waitForPlayback(10);
    const repeatOutage = async (name, seconds, setStopped) => {
      let since;
      for (let count = 0; count < 3; count++) {
        const startTime = getUnixTime();
        await setStopped(true);
        await sleepSeconds(seconds);
        await setStopped(false);
        await sleepSeconds(24 - seconds);
        if (count === 0) t.diagnostic(`${name}: the first outage stalled ${(await viewer.measure(startTime)).stallSeconds.toFixed(2)} s`);
        since ??= getUnixTime();
      }
      await requireSmoothPlayback(t, viewer, since, broadcaster, {maxDelay: 22.5});
    };
    await repeatOutage('broadcaster', 7, (isStopped) => sendSignal(broadcaster.pid, isStopped ? 'SIGSTOP' : 'SIGCONT'));
    await repeatOutage('viewer', 11, (isStopped) => viewer.page.context().setOffline(isStopped));
  },

  /** The link is too slow for the selected variant, then for the playlists too. Then the automatic choice rises through the ladder. */
  async 'slow-link'({cluster, openPage, startFastCluster}) {
    await startFastCluster();
    cluster.startBroadcaster(await prepareSmallSource());
    const viewer = await openPage('viewer', phone);
    await viewer.selectQuality('source');
    await viewer.waitForPlayback(4);
    for (const bitsPerSecond of [200_000, 2000]) {
      await viewer.limitLink(bitsPerSecond);
      await viewer.waitForText(/^Buffering$/);
      await sleepSeconds(12);
    }
    await viewer.saveScreenshot('buffering');
    await viewer.limitLink(250_000);
    await viewer.selectQuality('Auto');
    await viewer.waitForText(/Playing \d+p30/);
    await viewer.limitLink();
    await viewer.waitForText('Playing source (384×216)');
    for (const {name, width, height} of [lowest, highest]) {
      await viewer.selectQuality(name);
      await viewer.waitForText(`Playing ${name} (${width}×${height})`);
    }
    assert.ok(!(await viewer.listStates()).includes('Interrupted'), 'the page blamed the broadcaster');
    const validLabels = [...ladder, {...source, name: 'source'}].map(({name, width, height}) => `${name} (${width}×${height})`);
    assert.deepEqual((await viewer.listRenditions()).filter((label) => label.includes('(') && !validLabels.includes(label)), []);
  },

  async 'paused-at-end'({cluster, openPage, startFastCluster}) {
    const path = await prepareSmallSource();
    await startFastCluster();
    const broadcaster = cluster.startBroadcaster(path);
    const viewer = await openPage('viewer', phone);
    await viewer.waitForPlayback(2);
    await viewer.page.evaluate(() => document.querySelector('video').pause());
    await viewer.waitForText('behind live');
    broadcaster.kill('SIGINT');
    await viewer.waitForText('The broadcast has ended');
    await viewer.saveScreenshot('ended');
    assert.doesNotMatch(await viewer.page.locator('body').innerText(), /behind live|Go live/);
    cluster.startBroadcaster(path);
    await viewer.waitForText('A new broadcast is live');
    await viewer.saveScreenshot('successor');
    await viewer.page.getByRole('button', {name: 'Go live'}).click();
    await viewer.waitForText(/^Live$/);
    await viewer.waitForPlayback(2);
  },

  /** The first broadcast runs ahead of real time, so the new channel's dates are no later. The page never sees the deletion. */
  async 'created-again'({cluster, openPage, startFastCluster}) {
    const paths = await Promise.all([prepareSmallSource(), prepareSmallSource({width: 512, height: 288})]);
    await startFastCluster();
    const first = cluster.startBroadcaster(paths[0], undefined, 4);
    const viewer = await openPage('viewer');
    await viewer.selectQuality('source');
    await viewer.waitForPlayback(8);
    await viewer.page.context().setOffline(true);
    await killProcess(first);
    await cluster.deleteChannel();
    await cluster.createChannel();
    cluster.startBroadcaster(paths[1]);
    await waitUntil('the new channel is live', 30, async () => (await cluster.callAPI('GET', '/v1/channels/arena')).live);
    await viewer.page.context().setOffline(false);
    await viewer.waitForText('Playing source (512×288)');
    await viewer.waitForPlayback(4);
  },

  /** The broadcast ends before the playback delay has passed. */
  async 'short-broadcast'({cluster, openPage, startFastCluster}) {
    const path = await prepareSmallSource({seconds: 3});
    await startFastCluster();
    const viewer = await openPage('viewer');
    await viewer.waitForText('This channel is offline');
    cluster.startBroadcaster(path);
    await viewer.page.waitForFunction(() => document.querySelector('video').ended, undefined, {timeout: 45_000});
    await viewer.waitForText('The broadcast has ended');
  },

  async addresses({cluster, openPage}) {
    await cluster.start(ladderArguments);
    const url = cluster.getWatchURL();
    for (const [name, suffix] of [['unknown', 'x'], ['invalid', ' x'], ['nested', '/x']]) {
      const viewer = await openPage(name, phone, url + suffix);
      await viewer.waitForText('There is no channel with this name');
      await viewer.saveScreenshot('page');
    }
    const viewer = await openPage('slash', desktop, `${url}/`);
    await viewer.waitForText('This channel is offline');
    await cluster.deleteChannel();
    await viewer.waitForText('This channel has been deleted or disabled');
  },
};

runWatchCases('watch page', cases);

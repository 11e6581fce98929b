// Runs cases of the watch page, each with its own cluster and browser. CASES (a regular expression) selects some.
import assert from 'node:assert/strict';
import {availableParallelism} from 'node:os';
import test from 'node:test';
import {launchChromium} from './browser.js';
import {Cluster} from './cluster.js';
import {fastWorker, ladderArguments, source} from './ladder.js';
import {createCaseDirectory, prepareSource} from './source.js';
import {WatchPage} from './watch.js';

export const maxInterruptionSeconds = 0.5;
const maxDelaySeconds = 12;
export const phone = {viewport: {width: 360, height: 640}, deviceScaleFactor: 2, isMobile: true, hasTouch: true};
export const desktop = {viewport: {width: 1280, height: 800}};
export const prepareSmallSource = (overrides) => prepareSource({...source, keyframeInterval: 60, ...overrides});

export async function requireSmoothPlayback(t, viewer, since, broadcaster, {frameRate = source.frameRate, maxDelay = maxDelaySeconds} = {}) {
  const {playedSeconds, stallSeconds, skippedSeconds, rewoundSeconds, heights, delays, stalls} = await viewer.measure(since, broadcaster, frameRate);
  const range = [Math.min(...delays), delays.slice().sort((a, b) => a - b)[delays.length >> 1], Math.max(...delays)];
  t.diagnostic(`${viewer.name}: played ${playedSeconds.toFixed(0)} s, stalled ${stallSeconds.toFixed(2)} s, delay ${range.map((delay) => delay.toFixed(2)).join(' / ')} s, heights ${heights}, pauses ${stalls}`);
  assert.ok(stallSeconds + skippedSeconds + rewoundSeconds < maxInterruptionSeconds, `${viewer.name} stalled for ${stallSeconds} s and skipped ${skippedSeconds} s`);
  assert.ok(range[2] <= maxDelay, `${viewer.name} was ${range[2]} s behind the broadcaster`);
}

/** Lets every check finish and report before the first failure is thrown. */
export const requireAll = (checks) => Promise.allSettled(checks).then(() => Promise.all(checks));

async function runCase(t, play) {
  const cluster = new Cluster(createCaseDirectory(`watch-${t.name}`));
  const browser = await launchChromium();
  t.after(() => browser.close().finally(() => cluster.stop()));
  const viewers = [];
  const openPage = async (name, options, url = cluster.getWatchURL()) => {
    const viewer = await WatchPage.open(browser, url, cluster.directory, name, options);
    viewers.push(viewer);
    return viewer;
  };
  const startFastCluster = async (channelFields) => {
    await cluster.start(ladderArguments, channelFields);
    for (let count = 0; count < 2; count++) cluster.addWorker(fastWorker);
  };
  await play({t, browser, cluster, openPage, startFastCluster});
  assert.deepEqual(viewers.flatMap(({errors}) => errors), []);
}

export function runWatchCases(suiteName, cases) {
  const concurrency = Number(process.env.PARALLEL_CASES ?? Math.ceil(availableParallelism() / 3));
  test(suiteName, {concurrency}, (t) => Promise.all(Object.entries(cases).map(([name, play]) =>
    name.match(process.env.CASES ?? '') && t.test(name, (t) => runCase(t, play)))));
}

// Real players watch a real cluster through faults. CASES (a regular expression) and PLAYERS (a
// comma-separated list) select a part of the matrix; PARALLEL_CASES sets how many run at once.
import assert from 'node:assert/strict';
import {availableParallelism} from 'node:os';
import test from 'node:test';
import {Audience} from './harness/audience.js';
import {Cluster} from './harness/cluster.js';
import {startEdge} from './harness/edge.js';
import {fastWorker, ladder, ladderArguments, slowerWorker, slowWorker, source} from './harness/ladder.js';
import {isRunning, killProcess, sendSignal, sleepSeconds, waitUntil} from './harness/processes.js';
import {createCaseDirectory, isSourceTone, prepareSource} from './harness/source.js';

const maxInterruptionSeconds = 0.5;
/** Longer than a player's distance from the live edge, so that it plays what a fault left behind. */
const drainSeconds = 30;
/** The time for which a broadcaster is away; OBS retries after 2 s by default. */
const reconnectDelaySeconds = 2;
/** How much longer than the broadcaster's absence a player may stall. */
const maxReconnectOverheadSeconds = 10;

const audioStartSeconds = 50;

const [lowest, middle, highest] = ladder;

/** Suspends each encode of the renditions until a new segment has none of them, the first by a missed deadline. */
async function missDeadline(cluster, renditions) {
  const countMisses = () => [...cluster.sourceSequences].filter((sequence) => {
    const outcomes = renditions.map(({name}) => cluster.outcomes.get(name).get(sequence));
    return outcomes[0] === 'deadline' && outcomes.every((outcome) => outcome === 'deadline' || outcome === 'shed');
  }).length;
  const initialCount = countMisses();
  const suspendedPids = new Set();
  await waitUntil(`${renditions.map(({name}) => name)} miss a deadline`, 90, () => {
    for (const {pid} of cluster.listEncodes(renditions.map(({height}) => height))) {
      if (sendSignal(pid, 'SIGSTOP')) suspendedPids.add(pid);
    }
    return countMisses() > initialCount;
  }, 0.3);
  suspendedPids.forEach((pid) => sendSignal(pid, 'SIGCONT'));
}

async function killWorker(cluster) {
  const pid = await cluster.killWorkerInJob(highest.height);
  await waitUntil('FFmpeg has died with its worker', 10, () => !isRunning(pid));
}

const cases = {
  /** A short form of missed-deadlines, for CI. */
  async 'worker-killed'({cluster, joinAudience, size}) {
    await joinAudience();
    await killWorker(cluster);
    await missDeadline(cluster, [highest]);
    // A suspended FFmpeg may also hold lower renditions, so the playlist decides which one stands in.
    const fallback = ladder.find(({name}) => name === cluster.fallbacks.get(highest.name)) ?? size;
    await cluster.waitForOutcome(highest.name, 'published');
    return {expectedHeights: [fallback.height]};
  },

  async 'missed-deadlines'({cluster, joinAudience}) {
    await joinAudience();
    await killWorker(cluster);
    for (const renditions of [[highest], [lowest], ladder]) {
      await missDeadline(cluster, renditions);
      await cluster.waitForOutcome(highest.name, 'published');
    }
    return {expectedHeights: [source.height]};
  },

  /** The viewers of the group "late-" join when only the lowest rendition is left. */
  async 'shed'({cluster, joinAudience}) {
    await joinAudience();
    while (cluster.workers.length > 2) cluster.removeWorker('SIGTERM');
    await cluster.waitForOutcome(highest.name, 'shed', 3);
    cluster.removeWorker('SIGKILL');
    await cluster.waitForOutcome(middle.name, 'shed', 4);
    await joinAudience('late-');
    await cluster.waitForOutcome(lowest.name, 'published');
    for (let count = 0; count < 4; count++) cluster.addWorker(slowWorker);
    await cluster.waitForOutcome(highest.name, 'published', 2);
    return {expectedHeights: [lowest.height]};
  },

  async 'owner-killed'({cluster, joinAudience, broadcaster}) {
    let owner = await cluster.findOwner();
    if (owner === broadcaster.server) { // Its loss would also end the broadcast.
      await broadcaster.restart(cluster.servers.find((server) => server !== owner));
      await cluster.waitForSegments(8);
      owner = await cluster.findOwner();
    }
    await joinAudience();
    cluster.killServer(owner);
    await cluster.findOwner();
    await cluster.waitForSegments(2);
    return {};
  },

  async 'reconnect'({cluster, joinAudience, broadcaster}) {
    await joinAudience();
    await broadcaster.restart(broadcaster.server, reconnectDelaySeconds);
    return waitForDiscontinuity(cluster);
  },

  /** The viewers join as soon as the broadcast's first segment is saved. */
  async 'waiting'({cluster, joinAudience}) {
    await joinAudience();
    await cluster.pauseWorkers(lowest.name);
    await cluster.waitForOutcome(highest.name, 'published');
    return {expectedHeights: [source.height]};
  },

  /** The source has no IDR picture after its first, and stands in for two segments. */
  async 'recovery-points'({cluster, joinAudience}) {
    await joinAudience();
    await cluster.pauseWorkers(lowest.name);
    await cluster.waitForOutcome(highest.name, 'published');
    return {expectedHeights: [source.height]};
  },

  /** The reconnect empties every buffer. The viewers must resume with enough for missed deadlines. */
  async 'long-reconnect'({cluster, audience, joinAudience, broadcaster}) {
    const absenceSeconds = 18;
    await joinAudience();
    await broadcaster.restart(broadcaster.server, absenceSeconds);
    await waitForDiscontinuity(cluster);
    await audience.waitForAll(20, ({isPlaying}) => isPlaying);
    await audience.markTime();
    await cluster.pauseWorkers(lowest.name);
    await cluster.waitForOutcome(highest.name, 'published');
    return {absenceSeconds};
  },

  /** The viewers have buffered a stream that declares no audio track before it gains one, at another sample rate than the servers' silence. */
  async 'audio-appears'({cluster, joinAudience}) {
    await joinAudience();
    assert.equal(cluster.discontinuitySequences.size, 0);
    await waitUntil('the audio has started', audioStartSeconds, () => cluster.discontinuitySequences.size > 0);
    return {checksTone: true};
  },

  /** The broadcaster's encoder skips 3 frames of each GOP, at changing positions, or 1 to 3 audio frames every 10 s. */
  async 'dropped-frames'({joinAudience}) {
    await joinAudience();
    return {};
  },

  /** It skips 3 of every 23 frames, and so also in the last frames of some segments. The limits are those of docs/players.md. */
  async 'dropped-last-frames'({joinAudience}) {
    await joinAudience();
    return {maxStepSeconds: 0.7, maxTotalSeconds: 1.5};
  },

  async 'rtmp-server-killed'({cluster, joinAudience, broadcaster}) {
    await joinAudience();
    cluster.killServer(broadcaster.server);
    await broadcaster.restart(cluster.servers[0], reconnectDelaySeconds);
    return waitForDiscontinuity(cluster);
  },
};

async function waitForDiscontinuity(cluster) {
  await waitUntil('the playlists have a discontinuity', 30, () => cluster.discontinuitySequences.size > 0);
  await cluster.waitForSegments(3);
  return {absenceSeconds: reconnectDelaySeconds};
}

function createBroadcaster(cluster, path, protocol) {
  const publishers = {
    rtmp: (server) => cluster.startBroadcaster(path, server),
    push: (server) => cluster.startPush(path, [server]),
    http: (server) => cluster.startStreamWithLateAudio(path, audioStartSeconds, server),
  };
  return {
    async restart(server, delaySeconds = 0) {
      if (this.process) await killProcess(this.process);
      await sleepSeconds(delaySeconds);
      Object.assign(this, {server, process: publishers[protocol](server)});
    },
  };
}

/** A source whose GOPs span segments is not in the viewers' multivariant playlist. */
const getBestHeight = (mode, isSourceOffered) => mode === 'capped' || !isSourceOffered ? highest.height : source.height;

function listFailures(result, isSourceOffered, {expectedHeights = [], absenceSeconds = 0, maxStepSeconds = Infinity, maxTotalSeconds = maxInterruptionSeconds}) {
  const checks = {
    'had a fatal error': result.errors.length > 0,
    'is not playing': !result.isPlaying || result.playedSeconds < drainSeconds,
    'stalled': result.stallSeconds >= (absenceSeconds ? absenceSeconds + maxReconnectOverheadSeconds : maxTotalSeconds),
    'had a long stall or skip': result.longestStepSeconds > maxStepSeconds,
    'stalled after it had resumed': result.laterStallSeconds >= maxInterruptionSeconds,
    'skipped or repeated media': (absenceSeconds ? 0 : result.skippedSeconds) + result.rewoundSeconds >= maxTotalSeconds,
    'did not show the fallbacks': result.mode === 'capped' && !expectedHeights.every((height) => result.heights.includes(height)),
    'is not at its original quality': result.heights.at(-1) !== getBestHeight(result.mode, isSourceOffered),
  };
  return Object.keys(checks).filter((failure) => checks[failure]).map((failure) => `${result.name} ${failure}`);
}

function formatResult({name, playedSeconds, stallSeconds, laterStallSeconds, skippedSeconds, rewoundSeconds, starvedSeconds, heights, errors}) {
  const times = Object.entries({played: playedSeconds, stalled: stallSeconds, later: laterStallSeconds, skipped: skippedSeconds, rewound: rewoundSeconds, starved: starvedSeconds});
  return `${name.padEnd(22)}${times.map(([label, seconds]) => `${label} ${seconds.toFixed(2).padStart(6)}`).join('  ')}  heights ${heights}  ${errors.join('; ')}`;
}

async function runCase(t, {play, keyframeInterval, workers, usesEdge, protocol = 'rtmp', joinsEarly, videoFilter, audioFilter, x264Parameters, expectedFailure, size = source, latencyMode = 'standard'}) {
  const isSourceOffered = keyframeInterval <= 4 * source.frameRate && !x264Parameters;
  const path = await prepareSource({...source, width: size.width, height: size.height, keyframeInterval, videoFilter, audioFilter, x264Parameters, container: protocol === 'push' ? 'mpegts' : 'flv'});
  const directory = createCaseDirectory(t.name);
  const cluster = new Cluster(directory);
  const audience = new Audience(directory);
  t.after(() => audience.stop().finally(() => cluster.stop()));

  await cluster.start(ladderArguments, {latency_mode: latencyMode});
  workers.forEach((workerArguments) => cluster.addWorker(workerArguments));
  const edge = usesEdge ? await startEdge(cluster.servers.map((server) => server.viewer_url), directory) : undefined;
  t.after(() => edge?.stop());
  const broadcaster = createBroadcaster(cluster, path, protocol);
  await broadcaster.restart(cluster.servers[0]);
  await (joinsEarly ? cluster.waitForSegments(1) : cluster.waitForOutcome(highest.name, 'published', 4));

  const joinAudience = async (group) => {
    await audience.join(cluster.getChannelURL(edge?.url), highest, group);
    await audience.waitForAll(30, ({playedSeconds}) => playedSeconds > 2);
  };
  const expectations = await play({cluster, audience, broadcaster, joinAudience, size}).finally(() => cluster.formatOutcomes().forEach((line) => t.diagnostic(line)));
  await sleepSeconds(drainSeconds);
  await audience.waitForAll(22, ({mode, heights, isPlaying}) => isPlaying && heights.at(-1) === getBestHeight(mode, isSourceOffered));

  const results = await audience.measure();
  results.forEach((result) => t.diagnostic(formatResult(result)));
  const failures = results.flatMap((result) => listFailures(result, isSourceOffered, expectations));
  for (const {name, measureTone} of audience.viewers.filter(({measureTone}) => measureTone && expectations.checksTone)) {
    const frequency = await measureTone();
    if (!isSourceTone(frequency)) failures.push(`${name} plays ${frequency} Hz`);
  }
  const unexpectedFailures = failures.filter((failure) => !expectedFailure?.test(failure));
  assert.ok(unexpectedFailures.length === 0, unexpectedFailures.join('\n'));
  if (results.some(({name}) => expectedFailure?.test(name))) assert.ok(failures.length > 0, 'the known issue did not show; remove expectedFailure');
}

const slowWorkers = Array(5).fill(slowWorker);
const slowerWorkers = Array(5).fill(slowerWorker);
const fastWorkers = Array(3).fill(fastWorker);
const lowLatency = {latencyMode: 'low', suffix: '-low'};
const matrix = [
  ['shed', 60, slowerWorkers], ['shed', 250, slowerWorkers],
  ['missed-deadlines', 60, slowWorkers], ['missed-deadlines', 250, slowWorkers],
  ['owner-killed', 60, fastWorkers, {usesEdge: true}], ['rtmp-server-killed', 60, fastWorkers, {usesEdge: true}],
  ['reconnect', 60, fastWorkers], ['reconnect', 60, fastWorkers, {protocol: 'push', suffix: '-push'}],
  ['waiting', 60, fastWorkers, {joinsEarly: true}], ['long-reconnect', 60, fastWorkers],
  ['worker-killed', 60, slowWorkers], ['audio-appears', 60, fastWorkers, {protocol: 'http', audioFilter: 'aresample=44100', usesEdge: true}],
  ['dropped-frames', 57, fastWorkers, {videoFilter: "select='not(between(mod(n,60)-mod(7*floor(n/60),45),3,5))'"}],
  ['dropped-frames', 60, fastWorkers, {audioFilter: "asetnsamples=1024,aselect='not(between(mod(n,450),100,100+mod(floor(n/450),3)))'", suffix: '-audio'}],
  ['dropped-last-frames', 53, fastWorkers, {videoFilter: "select='lt(mod(n,23),20)'"}],
  ['recovery-points', 60, fastWorkers, {x264Parameters: 'open-gop=1:b-adapt=0', suffix: '-open'}],
  ['recovery-points', 60, fastWorkers, {x264Parameters: 'intra-refresh=1', suffix: '-refresh'}],
  ['recovery-points', 60, fastWorkers, {x264Parameters: 'open-gop=1:b-adapt=0:bframes=5', suffix: '-five-b-frames'}],
  // The highest rendition has the source's size, so it exists only because the source is not offered.
  ['worker-killed', 250, slowWorkers, {size: highest, suffix: '-source-size'}],
  // journal/bugs/players-on-low-latency-channels.md has the expected failures.
  ['owner-killed', 60, fastWorkers, {usesEdge: true, expectedFailure: /^video\.js-auto/, ...lowLatency}],
  ['waiting', 60, fastWorkers, {joinsEarly: true, expectedFailure: /^(video\.js|ffmpeg|mpv|hlsdemux|native-capped|shaka-capped)/, ...lowLatency}],
  ['reconnect', 60, fastWorkers, {expectedFailure: /^video\.js-auto|^shaka-\w+ is not at its original quality/, ...lowLatency}],
  ['long-reconnect', 60, fastWorkers, {expectedFailure: /^(video\.js-auto|shaka)/, ...lowLatency}],
];

const concurrency = Number(process.env.PARALLEL_CASES ?? Math.ceil(availableParallelism() / 12));
test('players', {concurrency}, (t) => Promise.all(matrix.map(([caseName, keyframeInterval, workers, {suffix = '', ...options} = {}]) => {
  const name = `${caseName}-gop${keyframeInterval}${suffix}`;
  return name.match(process.env.CASES ?? '') && t.test(name, (t) => runCase(t, {play: cases[caseName], keyframeInterval, workers, ...options}));
})));

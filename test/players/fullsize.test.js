// The default ladder at its real size. It needs about four cores.
import assert from 'node:assert/strict';
import {join} from 'node:path';
import test from 'node:test';
import {Cluster} from './harness/cluster.js';
import {sleepSeconds, waitUntil} from './harness/processes.js';
import {startFFmpeg} from './harness/programs.js';
import {createCaseDirectory, prepareSource} from './harness/source.js';

const playbackSeconds = 120;
const renditions = [['source', 1080, 60], ['720p60', 720, 60], ['480p30', 480, 30], ['360p30', 360, 30], ['160p30', 160, 30]];

test('1080p60 over RTMP loses no frame in any rendition while a worker is killed', async (t) => {
  const path = await prepareSource({width: 1920, height: 1080, frameRate: 60, bitrate: '6M', keyframeInterval: 120, seconds: 150});
  const cluster = new Cluster(createCaseDirectory('fullsize'));
  t.after(() => cluster.stop());
  await cluster.start(['--workers', '0']);
  for (let count = 0; count < 6; count++) cluster.addWorker(['--slots', '1', '--dedicated', '--resident-encoder', 'off']); // killWorkerInJob looks for FFmpeg.
  cluster.startBroadcaster(path);
  await waitUntil('720p60 has an entry', 30, () => cluster.listOutcomes('720p60').length > 0);
  const players = renditions.map(([name]) => startFFmpeg({
    url: `${cluster.getChannelURL()}/${name}/filled.m3u8`, logPath: join(cluster.directory, `${name}.log`), inputArguments: ['-live_start_index', '0'],
  }));
  t.after(() => Promise.all(players.map((player) => player.stop())));

  await sleepSeconds(playbackSeconds / 2);
  await cluster.killWorkerInJob(720);
  const readRecordings = () => Promise.all(players.map((player) => player.readRecording()));
  await waitUntil(`each rendition has played ${playbackSeconds} s`, playbackSeconds,
    async () => (await readRecordings()).every(({frames}) => frames.at(-1)?.mediaTime - frames[0]?.mediaTime > playbackSeconds));
  cluster.formatOutcomes().forEach((line) => t.diagnostic(line));

  const results = (await readRecordings()).map(({frames: allFrames, errors}, index) => {
    const [name, height, frameRate] = renditions[index];
    const frames = allFrames.filter(({mediaTime}) => mediaTime - allFrames[0].mediaTime < playbackSeconds - 0.005);
    // RTMP rounds timestamps to milliseconds.
    const isIrregular = (frame, previousIndex) => Math.abs(frame.mediaTime - frames[previousIndex].mediaTime - 1 / frameRate) > 0.002;
    return {
      name, errors, frameCount: frames.length, irregularStepCount: frames.slice(1).filter(isIrregular).length,
      fallbackFrameCount: frames.filter((frame) => frame.height !== height).length,
    };
  });
  results.forEach((result) => t.diagnostic(JSON.stringify(result)));
  assert.deepEqual(results, renditions.map(([name, , frameRate]) =>
    ({name, errors: [], frameCount: playbackSeconds * frameRate, irregularStepCount: 0, fallbackFrameCount: 0})));
});

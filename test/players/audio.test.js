// A ladder with an audio-only variant: no player takes it for a video variant, and each plays it by its own URL.
import assert from 'node:assert/strict';
import {createServer} from 'node:http';
import {join} from 'node:path';
import test from 'node:test';
import {launchChromium, startBrowserPlayer} from './harness/browser.js';
import {Cluster} from './harness/cluster.js';
import {startEdge} from './harness/edge.js';
import {fastWorker, ladder, ladderArguments, source} from './harness/ladder.js';
import {runProgram, sleepSeconds, waitUntil} from './harness/processes.js';
import {startMpv} from './harness/programs.js';
import {createCaseDirectory, isSourceTone, prepareSource} from './harness/source.js';

const scriptPlayers = ['hls.js', 'shaka', 'video.js'];
/** Above the audio's real bitrate, and below every video variant's BANDWIDTH. */
const slowLinkBitrate = 200_000;
const segmentCount = 4;

/** Starts a proxy that delays each response by its transfer time on a slow link, and records the paths. */
async function startSlowProxy(t, originURL) {
  const paths = [];
  const proxy = createServer(async (request, response) => {
    paths.push(request.url);
    try {
      const upstream = await fetch(originURL + request.url, {headers: {'Accept-Encoding': request.headers['accept-encoding'] ?? ''}});
      const body = Buffer.from(await upstream.arrayBuffer());
      response.writeHead(upstream.status, Object.fromEntries(upstream.headers));
      for (let offset = 0; offset < body.length && !response.destroyed; offset += slowLinkBitrate / 80) {
        response.write(body.subarray(offset, offset + slowLinkBitrate / 80));
        await sleepSeconds(0.1);
      }
      response.end();
    } catch {
      response.destroy();
    }
  });
  await new Promise((resolve) => proxy.listen(0, '127.0.0.1', resolve).unref());
  t.after(() => proxy.close().closeAllConnections());
  return {url: `http://127.0.0.1:${proxy.address().port}`, paths};
}

for (const latencyMode of ['standard', 'low']) {
  test(`audio-only variant with latency_mode ${latencyMode}`, async (t) => {
    const path = await prepareSource({...source, keyframeInterval: 60});
    const directory = createCaseDirectory(`audio-${latencyMode}`);
    const cluster = new Cluster(directory);
    t.after(() => cluster.stop());
    await cluster.start(ladderArguments);
    await waitUntil('the cluster accepts ladders', 30, () =>
      cluster.callAPI('PUT', '/v1/ladders/radio', {renditions: [ladder[0], {name: 'sound', audio_only: true}]}).catch(() => false));
    await cluster.callAPI('PUT', '/v1/channels/arena', {ladder: 'radio', latency_mode: latencyMode});
    cluster.addWorker(fastWorker);
    cluster.startBroadcaster(path);
    const browser = await launchChromium();
    t.after(() => browser.close());
    await cluster.waitForSegments(segmentCount);
    const edge = await startEdge(cluster.servers.map((server) => server.viewer_url), directory);
    t.after(() => edge.stop());
    const audioURL = `${cluster.getChannelURL(edge.url)}/${(await (await fetch(`${cluster.getChannelURL()}/master.m3u8`)).text()).match(/^sound\/.*/m)[0]}`;

    await t.test('no player selects it on a slow link', () => Promise.all([...scriptPlayers, 'native', 'mpv'].map(async (kind) => {
      const proxy = await startSlowProxy(t, cluster.servers[0].url);
      const options = {url: `${cluster.getChannelURL(proxy.url)}/master.m3u8`, logPath: join(directory, `${kind}-slow.log`)};
      // mpv probes every variant and never switches, so only its pictures count.
      const player = kind === 'mpv' ? startMpv({...options, url: `${cluster.getChannelURL()}/master.m3u8`}) : await startBrowserPlayer(browser, kind, options);
      try {
        await waitUntil(`${kind} shows pictures`, 90, async () => (await player.readRecording()).frames.length > 0, 1);
        await cluster.waitForSegments(2 * segmentCount);
      } finally {
        await player.stop();
      }
      assert.deepEqual(proxy.paths.filter((requestPath) => /\/sound\/|\/audio\./.test(requestPath)), [], kind);
    })));

    await t.test('players play it by its URL, through the edge', () => Promise.all(scriptPlayers.map(async (kind) => {
      const player = await startBrowserPlayer(browser, kind, {url: audioURL, logPath: join(directory, `${kind}-audio.log`)});
      try {
        await cluster.waitForSegments(segmentCount);
        await waitUntil(`${kind} plays the tone`, 30, async () => isSourceTone(await player.measureTone()));
        const {frames, errors} = await player.readRecording();
        assert.deepEqual({frames, errors}, {frames: [], errors: []}, kind);
      } finally {
        await player.stop();
      }
    })));

    await t.test("the edge's thumbnail follows the broadcast", async () => {
      const fetchThumbnail = async () => {
        const response = await fetch(`${cluster.getChannelURL(edge.url)}/thumbnail.jpg`);
        assert.deepEqual([response.status, response.headers.get('Content-Type')], [200, 'image/jpeg']);
        return Buffer.from(await response.arrayBuffer());
      };
      const first = await fetchThumbnail();
      await waitUntil('the picture has changed', 30, async () => !first.equals(await fetchThumbnail()), 0.5);
    });

    await t.test('FFmpeg finds one audio track', async () => {
      const {stdout} = await runProgram('ffprobe', ['-v', 'error', '-show_entries', 'stream=codec_type', '-of', 'json', audioURL]);
      assert.deepEqual(JSON.parse(stdout).streams, [{codec_type: 'audio'}]);
    });
  });
}

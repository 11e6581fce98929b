// The nginx edge configuration, before mock origins.
import assert from 'node:assert/strict';
import {createServer} from 'node:http';
import {connect} from 'node:net';
import {text as readText} from 'node:stream/consumers';
import test from 'node:test';
import {originSecret, startEdge} from './harness/edge.js';
import {getTime, sleepSeconds, waitUntil} from './harness/processes.js';
import {createCaseDirectory} from './harness/source.js';

const playlistPath = '/hls/arena/source/filled.m3u8';
const segmentPath = '/hls/arena/segments/token.ts';
/** On 127.0.0.1, another program's listener can get the port of a dead origin and answer for it. */
const originHost = '127.0.0.2';

/** respond(request, originIndex) resolves to the body, or to {status}. */
async function startMockEdge(t, respond) {
  const requests = [];
  const origins = await Promise.all([0, 1, 2].map((originIndex) => new Promise((resolve) => {
    const origin = createServer(async (request, response) => {
      requests.push(request);
      const result = await respond(request, originIndex);
      const cacheRule = result.status ? 'no-store' : `max-age=${request.url.endsWith('.ts') ? 300 : 1}`;
      response.writeHead(result.status ?? 200, {'Cache-Control': cacheRule}).end(result.status ? '' : result);
    }).listen(0, originHost, () => resolve(origin));
  })));
  const edge = await startEdge(origins.map((origin) => `http://${originHost}:${origin.address().port}`), createCaseDirectory(`edge/${t.name.replace(/\W+/g, '-')}`));
  t.after(async () => {
    await edge.stop();
    origins.forEach((origin) => origin.close());
  });
  const getText = async (path, headers) => {
    const response = await fetch(edge.url + path, {headers});
    const text = await response.text();
    return response.ok ? text : response.status;
  };
  return {origins, requests, getText, url: new URL(edge.url)};
}

const runConcurrently = (count, action) => Promise.all(Array.from({length: count}, (_, index) => action(index)));
const neverRespond = () => new Promise(() => {});

test('edge', {concurrency: true}, (t) => Promise.all([
  t.test('coalesces requests and sends the secret', async (t) => {
    const {origins, requests, getText} = await startMockEdge(t, async ({url}) => sleepSeconds(0.3).then(() => url.split('?')[0]));
    assert.deepEqual(new Set(await runConcurrently(50, (index) => getText(`${segmentPath}?viewer=${index}`))), new Set([segmentPath]));
    // nginx repeats a request on another origin if this process is late by one read timeout.
    const countRequests = (path) => Math.max(...[0, 1, 2].map((index) => requests.filter(({url, socket}) => url === path && socket.server === origins[index]).length));
    assert.equal(countRequests(segmentPath), 1);
    assert.equal(requests[0].headers['sparecast-origin-secret'], originSecret);
    await runConcurrently(50, (index) => getText(`${playlistPath}?viewer=${index}`));
    assert.equal(countRequests(playlistPath), 1);
    assert.equal(await getText('/v1/status'), 404);
  }),

  t.test('holds a blocking reload under its own key', async (t) => {
    let appended;
    const {getText} = await startMockEdge(t, ({url}) => url.includes('_HLS_msn=8') ? appended.then(() => '8') : '7');
    assert.equal(await getText(playlistPath), '7');
    appended = sleepSeconds(8);
    assert.deepEqual(await runConcurrently(5, () => getText(`${playlistPath}?_HLS_msn=8`)), Array(5).fill('8'));
  }),

  t.test('holds a blocking reload through a reconnect while an origin is dead', async (t) => {
    let appended;
    const {origins, getText} = await startMockEdge(t, () => appended.then(() => '8'));
    origins[1].close();
    appended = sleepSeconds(11);
    assert.equal(await getText(`${playlistPath}?_HLS_msn=8`), '8');
  }),

  t.test('passes over paused, unavailable and dead origins', async (t) => {
    const behaviors = [neverRespond, () => ({status: 503}), () => 'ok'];
    const {origins, requests, getText} = await startMockEdge(t, (_, originIndex) => behaviors[originIndex]());
    for (const round of ['unavailable', 'dead']) {
      for (const path of ['segments/N.ts', 'N/filled.m3u8', 'N/filled.m3u8?_HLS_msn=1']) {
        const startTime = getTime();
        assert.deepEqual(await runConcurrently(6, (index) => getText(`/hls/${round}/${path.replace('N', index)}`)), Array(6).fill('ok'));
        t.diagnostic(`${path} with one origin paused and one ${round}: at most ${(getTime() - startTime).toFixed(2)} s`);
      }
      origins[1].close().closeAllConnections();
    }
    const listURLs = (originIndex) => requests.filter(({socket}) => socket.server === origins[originIndex]).map(({url}) => url);
    const countAttempts = (originIndex, url) => listURLs(originIndex).filter((other) => other === url).length;
    assert.ok(listURLs(0).length > 0, 'no request reached the paused origin');
    // If this process is late by one read timeout, the healthy origin times out too, and the backup attempts follow.
    for (const url of listURLs(0)) assert.ok(countAttempts(0, url) === 1 || countAttempts(2, url) > 1, `${url} waited for the paused origin twice`);
  }),

  t.test('never serves a playlist backward', async (t) => {
    // Each response is newer than all before it, but one origin delivers late.
    let version = 0;
    const {getText} = await startMockEdge(t, (_, originIndex) => {
      const text = String(++version).padEnd(3000);
      return sleepSeconds(originIndex === 0 ? 1.5 : 0).then(() => text);
    });
    let newestSeen = 0;
    await runConcurrently(8, async () => {
      while (newestSeen < 6) {
        const minimum = newestSeen;
        const seen = parseInt(await getText(playlistPath), 10);
        assert.ok(seen >= minimum && seen <= version, `got version ${seen} after ${minimum}`);
        newestSeen = Math.max(newestSeen, seen);
      }
    });
  }),

  t.test("keeps the responses for Chromium's native player apart", async (t) => {
    const encoding = 'gzip, identity;q=1, *;q=0';
    const {getText} = await startMockEdge(t, ({headers}) => `${headers['accept-encoding'] === encoding} ${'if-none-match' in headers}`);
    assert.equal(await getText(playlistPath, {'Accept-Encoding': encoding}), 'true false');
    assert.equal(await getText(playlistPath, {'Accept-Encoding': encoding, 'If-None-Match': '"1"'}), 'true true');
    assert.equal(await getText(playlistPath, {'If-None-Match': '"1"'}), 'false false');
  }),

  t.test("gives Chromium's native player no cached playlist", async (t) => {
    let version = 0;
    const {getText} = await startMockEdge(t, () => String(++version));
    const getVersion = async () => Number(await getText('/hls/arena/source/aligned.m3u8', {'Accept-Encoding': 'gzip, identity;q=1, *;q=0'}));
    assert.ok(await getVersion() < await getVersion());
  }),

  t.test('lets no spelling of Accept-Encoding change the playlist of other viewers', async (t) => {
    const encoding = 'gzip, identity;q=1, *;q=0';
    const {getText, url} = await startMockEdge(t, ({headers}) => `${headers['accept-encoding'] === encoding}`);
    for (const [index, spelling] of [`${encoding}\t`, encoding.toUpperCase(), `${encoding}\r\nAccept-Encoding: br`].entries()) {
      const path = `/hls/spelling${index}/source/filled.m3u8`;
      const socket = connect(url.port, url.hostname); // fetch would normalize the header.
      socket.write(`GET ${path} HTTP/1.1\r\nHost: edge\r\nConnection: close\r\nAccept-Encoding: ${spelling}\r\n\r\n`);
      assert.match(await readText(socket), /^HTTP\/1.1 200/);
      assert.deepEqual([await getText(path), await getText(path, {'Accept-Encoding': encoding})], ['false', 'true'], spelling);
    }
  }),

  t.test('stops serving a disabled channel', async (t) => {
    let result = 'live';
    const {getText} = await startMockEdge(t, () => sleepSeconds(0.2).then(() => result));
    assert.equal(await getText(playlistPath), 'live');
    result = {status: 410};
    await waitUntil('all requests get 410', 10, async () => (await runConcurrently(8, () => getText(playlistPath))).every((status) => status === 410));
  }),
]));

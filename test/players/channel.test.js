// The watch page's Channel before a mock fetch.
import assert from 'node:assert/strict';
import test from 'node:test';
import {Channel} from '../../internal/delivery/playerpage/assets/channel.js';
import {getTime} from '../../internal/delivery/playerpage/assets/timeline.js';

for (const [status, error, expectedStatus] of [
  ['live', new DOMException('', 'TimeoutError'), 'connecting'],
  ['connecting', new DOMException('', 'TimeoutError'), 'unreachable'],
  ['live', new TypeError(), 'unreachable'],
]) {
  test(`${error.name} in status ${status} gives ${expectedStatus}`, async (t) => {
    t.mock.method(globalThis, 'setTimeout', () => {}); // Suspends follow at its first retry.
    t.mock.method(globalThis, 'fetch', () => Promise.reject(error));
    const channel = Object.assign(new Channel('http://localhost/hls/arena/master.m3u8'), {status});
    channel.follow(() => false);
    await new Promise(setImmediate);
    assert.equal(channel.status, expectedStatus);
  });
}

/** Each channel has its own URIs. The dates of a new one need not be later, because a broadcast can run ahead of real time. */
const createPlaylist = (channelID, sequences, isEnded = false) =>
  ({isEnded, entries: sequences.map((sequence) => ({sequence, uri: `${channelID}-${sequence}.ts`, date: 100 + 4 * sequence, duration: 4}))});
const listSequences = (channel) => channel.timeline.entries.map(({sequence}) => sequence);

function createChannel() {
  const channel = new Channel('http://localhost/hls/arena/master.m3u8');
  channel.addSourcePlaylist(createPlaylist('old', [10, 11, 12]), getTime());
  return channel;
}

for (const [name, playlist, expectedSequences, isNewTimeline] of [
  ['a channel that was created again', createPlaylist('new', [0]), [0], true],
  ['one that has reached the old window', createPlaylist('new', [9, 10, 11]), [9, 10, 11], true],
  ['one that has passed the old window', createPlaylist('new', [12, 13, 14]), [12, 13, 14], true],
  ['a cache that lags', createPlaylist('old', [9, 10, 11]), [10, 11, 12], false],
  ['the next broadcast', createPlaylist('old', [13]), [13], false],
]) {
  test(`the source playlist of ${name} leaves the entries ${expectedSequences}`, () => {
    const channel = createChannel(), {timeline} = channel;
    channel.addSourcePlaylist(playlist, getTime());
    assert.deepEqual([listSequences(channel), channel.timeline !== timeline], [expectedSequences, isNewTimeline]);
  });
}

test('a rendition that lags, or that of an ended broadcast, changes neither the entries nor the status', () => {
  const channel = createChannel();
  for (const playlist of [createPlaylist('rendition', [9, 10, 11]), createPlaylist('rendition', [7, 8, 9], true)]) {
    channel.addPlaylist(playlist);
    assert.deepEqual([listSequences(channel), channel.status], [[10, 11, 12], 'live']);
  }
  assert.equal(channel.timeline.endedSequence, 9);
});

test('only a recent request shows that the broadcaster is late', (t) => {
  let seconds = 0;
  t.mock.method(performance, 'now', () => 1000 * seconds);
  const channel = createChannel();
  seconds = 20;
  assert.equal(channel.isBroadcasterLate(), false);
  channel.addSourcePlaylist(createPlaylist('old', [10, 11, 12]), 1); // A slow response.
  assert.equal(channel.isBroadcasterLate(), false);
  channel.addSourcePlaylist(createPlaylist('old', [10, 11, 12]), 19);
  assert.equal(channel.isBroadcasterLate(), true);
});

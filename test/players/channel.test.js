// The watch page's Channel before a mock fetch.
import assert from 'node:assert/strict';
import test from 'node:test';
import {Channel} from '../../internal/delivery/playerpage/assets/channel.js';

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

const createPlaylist = (sequences, firstDate) => ({entries: sequences.map((sequence, index) => ({sequence, date: firstDate + 4 * index, duration: 4}))});

for (const [name, playlist, expectedSequences] of [
  ['a channel that was created again', createPlaylist([0], 200), [0]],
  ['one that has reached the old window', createPlaylist([9, 10, 11], 200), [9, 10, 11]],
  ['a rendition that lags', createPlaylist([9, 10, 11], 96), [10, 11, 12]],
]) {
  test(`the playlist of ${name} leaves the entries ${expectedSequences}`, () => {
    const channel = new Channel('http://localhost/hls/arena/master.m3u8');
    channel.addPlaylist(createPlaylist([10, 11, 12], 100));
    channel.addPlaylist(playlist);
    assert.deepEqual(channel.timeline.entries.map(({sequence}) => sequence), expectedSequences);
  });
}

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

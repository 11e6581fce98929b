// The watch page's modules without a browser.
import assert from 'node:assert/strict';
import test from 'node:test';
import {applyToken, parseAddress} from '../../internal/delivery/playerpage/assets/address.js';
import {Channel} from '../../internal/delivery/playerpage/assets/channel.js';
import {clipPlaylist, formatPlaylist, parsePlaylist} from '../../internal/delivery/playerpage/assets/playlist.js';
import {getTime, Timeline} from '../../internal/delivery/playerpage/assets/timeline.js';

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

const formatParts = (sequence, count) => Array.from({length: count}, (_, index) => `#EXT-X-PART:DURATION=0.500,URI="b1-${sequence}.${index}.ts"\n`).join('');
const formatSegment = (sequence, tags = '') =>
  `#EXT-X-PROGRAM-DATE-TIME:2027-01-08T12:00:0${sequence - 10}.000Z\n${formatParts(sequence, 2)}${tags}#EXTINF:1.000,\n../segments/${sequence}.ts\n`;
const partHeader = '#EXTM3U\n#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES,PART-HOLD-BACK=4.000\n#EXT-X-PART-INF:PART-TARGET=0.580\n';
const hint = '#EXT-X-PRELOAD-HINT:TYPE=PART,URI="next.ts"\n';
const parseWithParts = (body) => parsePlaylist(`${partHeader}#EXT-X-MEDIA-SEQUENCE:10\n#EXT-X-DISCONTINUITY-SEQUENCE:0\n${body}${hint}`);

test('an open entry grows with the playlist that is furthest ahead, until it is complete', () => {
  const timeline = new Timeline();
  const ends = [formatParts(11, 1), '', formatSegment(11), formatParts(11, 1), formatSegment(11) + formatParts(12, 1)].map((rest) => {
    timeline.addPlaylist(parseWithParts(formatSegment(10) + rest));
    return timeline.getEnd();
  });
  assert.deepEqual(ends, [1.5, 1.5, 2, 2, 2.5]);
  assert.deepEqual(timeline.entries.map(({uri}) => uri), ['../segments/10.ts', '../segments/11.ts', undefined]);
});

test('a clipped playlist ends at the next discontinuity, and only the newest run has the hint', () => {
  const gapTag = '#EXT-X-SPARECAST-GAP:REASON=shed\n';
  const playlist = parseWithParts(`${formatSegment(10, `#EXT-X-GAP\n${gapTag}`)}#EXT-X-DISCONTINUITY\n${formatSegment(11)}${formatParts(12, 1)}`);
  const start = `${partHeader}#EXT-X-START:TIME-OFFSET=0.500,PRECISE=YES\n#EXT-X-MEDIA-SEQUENCE:`;
  assert.equal(formatPlaylist(clipPlaylist(playlist, 10), 0.5), `${start}10\n${formatSegment(10, gapTag)}#EXT-X-ENDLIST\n`);
  assert.equal(formatPlaylist(clipPlaylist(playlist, 11), 0.5), `${start}11\n${formatSegment(11)}${formatParts(12, 1)}${hint}`);
});

test('the target position stays behind a late download for two minutes', (t) => {
  let seconds = 0;
  t.mock.method(performance, 'now', () => 1000 * seconds);
  const timeline = Object.assign(new Timeline(), {partHoldBack: 4});
  const getDelay = () => timeline.getBroadcasterPosition() - timeline.getTargetPosition();
  const listUntilNow = () => timeline.addPlaylist({partHoldBack: 4, entries: [{sequence: 0, duration: seconds}]});
  seconds = 10;
  listUntilNow();
  const baseDelay = getDelay();
  timeline.addDownload(0, 4);
  assert.ok(baseDelay < 4.5 && getDelay() > 6, `delays are ${baseDelay} and ${getDelay()} s`);
  seconds = 131;
  listUntilNow();
  timeline.addDownload(0, 130);
  assert.equal(getDelay().toFixed(2), baseDelay.toFixed(2));
});

test("a request gets the fragment's current token", (t) => {
  globalThis.location = new URL('http://localhost/prefix/watch/arena?recording=12ab#token=new.token');
  t.after(() => delete globalThis.location);
  assert.equal(applyToken(parseAddress(location).masterURL), 'http://localhost/prefix/hls/arena/t~new.token/r~12ab/master.m3u8');
  assert.equal(applyToken('http://localhost/prefix/hls/arena/t~old/segments/a~b.ts'), 'http://localhost/prefix/hls/arena/t~new.token/segments/a~b.ts');
});

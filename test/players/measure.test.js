// Proves that the measurement finds what the other tests require to be absent.
import assert from 'node:assert/strict';
import test from 'node:test';
import {measurePlayback} from './harness/measure.js';

function measureEditedPlayback(editSecondHalf, endTime = 10) {
  const frames = Array.from({length: 80}, (_, index) => ({time: index / 8, mediaTime: index / 8, height: 144}));
  frames.slice(40).forEach(editSecondHalf);
  const {stallSeconds, skippedSeconds, rewoundSeconds, isPlaying} = measurePlayback({frames, errors: [], endTime});
  return [stallSeconds, skippedSeconds, rewoundSeconds, isPlaying];
}

test('measurePlayback reports stalls, skips, rewinds and a final freeze', () => {
  assert.deepEqual(measureEditedPlayback(() => {}), [0, 0, 0, true]);
  assert.deepEqual(measureEditedPlayback((frame) => frame.time += 1, 11), [1.125, 0, 0, true]);
  assert.deepEqual(measureEditedPlayback((frame) => frame.mediaTime += 4), [0, 4.125, 0, true]);
  assert.deepEqual(measureEditedPlayback((frame) => frame.mediaTime -= 4), [0, 0, 3.875, true]);
  assert.deepEqual(measureEditedPlayback(() => {}, 13), [3.125, 0, 0, false]);
});

test('measurePlayback reports the longest step of either clock', () => {
  for (const field of ['time', 'mediaTime']) {
    const frames = [0, 1, 2].map((seconds) => ({time: seconds, mediaTime: seconds}));
    frames[2][field] += 2;
    assert.equal(measurePlayback({frames, errors: [], endTime: frames[2].time}).longestStepSeconds, 3);
  }
});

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

test('measurePlayback omits only the steps inside the buffer that a CPU delay explains', () => {
  const stall = {time: 3, mediaTime: 1.125}, skip = {time: 1.125, mediaTime: 3}, longDelay = [{start: -1, end: 3}];
  for (const {bufferEnd, next, cpuDelays, expected} of [
    {bufferEnd: 9, next: stall, cpuDelays: longDelay, expected: {stallSeconds: 0, skippedSeconds: 0}},
    {bufferEnd: 9, next: skip, cpuDelays: longDelay, expected: {stallSeconds: 0, skippedSeconds: 0}},
    {bufferEnd: 9, next: stall, cpuDelays: [], expected: {stallSeconds: 2, skippedSeconds: 0}},
    {bufferEnd: 9, next: skip, cpuDelays: [], expected: {stallSeconds: 0, skippedSeconds: 2}},
    {bufferEnd: 9, next: stall, cpuDelays: [{start: -5, end: 0.5}, {start: 2, end: 2.25}, {start: 3, end: 9}], expected: {stallSeconds: 2, skippedSeconds: 0}},
    {bufferEnd: 1.25, next: stall, cpuDelays: longDelay, expected: {stallSeconds: 2, skippedSeconds: 0}},
    {bufferEnd: 1.25, next: skip, cpuDelays: longDelay, expected: {stallSeconds: 0, skippedSeconds: 2}},
    {bufferEnd: undefined, next: stall, cpuDelays: longDelay, expected: {stallSeconds: 2, skippedSeconds: 0}},
  ]) {
    const frames = [{time: 1, mediaTime: 1, bufferEnd}, next];
    const startFrames = Array.from({length: 8}, (_, index) => ({time: index / 8, mediaTime: index / 8}));
    const {stallSeconds, skippedSeconds} = measurePlayback({frames: [...startFrames, ...frames], errors: [], endTime: next.time}, cpuDelays);
    assert.deepEqual({stallSeconds, skippedSeconds}, expected);
  }
});

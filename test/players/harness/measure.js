// Turns the frames that a player showed into stall and skip times.

/** A shorter delay between two frames is scheduling jitter. */
const jitterSeconds = 0.25;
/** A browser shows its first frame early and may drop the next ones. A stall that outlasts this time counts in full. */
const startupSeconds = 0.5;
/** A browser may stop this long before the end of its buffer. */
const underrunMarginSeconds = 1;

/**
 * stallSeconds sums the times for which one picture stood still, up to endTime. skippedSeconds sums
 * the media that went by faster than the clock. rewoundSeconds sums the steps back in media time.
 * longestStepSeconds is the longest step between two frames, by the clock or in media time.
 * heights lists the picture heights in the order in which they appeared.
 *
 * With countsOnlyUnderruns, a delay between two frames is no stall or skip if the first frame's bufferEnd
 * was well beyond the second: the player had the media, and the machine was late in showing it.
 */
export function measurePlayback({frames: allFrames, errors, endTime}, {countsOnlyUnderruns = false} = {}) {
  const frames = allFrames.filter((_, index) => !(allFrames[index + 1]?.time < allFrames[0].time + startupSeconds));
  const result = {playedSeconds: 0, stallSeconds: 0, skippedSeconds: 0, rewoundSeconds: 0, longestStepSeconds: 0, heights: [], errors: [...new Set(errors)]};
  frames.forEach(({time, mediaTime, height, bufferEnd}, index) => {
    if (result.heights.at(-1) !== height) result.heights.push(height);
    const next = frames[index + 1] ?? {time: endTime, mediaTime};
    const shownSeconds = next.time - time;
    const mediaStep = next.mediaTime - mediaTime;
    if (shownSeconds <= jitterSeconds) result.playedSeconds += Math.max(0, shownSeconds);
    if (mediaStep < -jitterSeconds) result.rewoundSeconds -= mediaStep;
    if (countsOnlyUnderruns && bufferEnd > next.mediaTime + underrunMarginSeconds) return;
    if (shownSeconds > jitterSeconds) result.stallSeconds += shownSeconds;
    if (mediaStep - Math.max(0, shownSeconds) > jitterSeconds) result.skippedSeconds += mediaStep;
    result.longestStepSeconds = Math.max(result.longestStepSeconds, shownSeconds, mediaStep);
  });
  result.isPlaying = frames.length > 0 && endTime - frames.at(-1).time < 1;
  return result;
}

// Turns the frames that a player showed into stall and skip times.

/** A shorter delay between two frames is scheduling jitter. */
const jitterSeconds = 0.25;
/** A browser shows its first frame early and may drop the next ones. A stall that outlasts this time counts in full. */
const startupSeconds = 0.5;
/** A browser may stop this long before the end of its buffer. */
const underrunMarginSeconds = 1;
/** A browser's decoded frames and audio outlast the start of a CPU delay by up to this time. */
const pipelineSeconds = 0.5;
/** The share of a step that CPU delays must cover. A browser needs some more time to resume, and drops late frames meanwhile. */
const minDelayShare = 1 / 4;

function isStarved(cpuDelays, endTime, stepSeconds) {
  const startTime = endTime - stepSeconds - pipelineSeconds;
  return cpuDelays.reduce((sum, {start, end}) => sum + Math.max(0, Math.min(end, endTime) - Math.max(start, startTime)), 0) >= stepSeconds * minDelayShare;
}

/**
 * stallSeconds sums the times for which one picture stood still, up to endTime. skippedSeconds sums
 * the media that went by faster than the clock. rewoundSeconds sums the steps back in media time.
 * longestStepSeconds is the longest step between two frames, by the clock or in media time.
 * heights lists the picture heights in the order in which they appeared.
 *
 * A step between two frames is no stall or skip if the first frame's bufferEnd was well beyond the second, and
 * cpuDelays, a list of {start, end}, explains it: the player had the media, and no CPU time to show it. starvedSeconds sums those steps.
 */
export function measurePlayback({frames: allFrames, errors, endTime}, cpuDelays = []) {
  const frames = allFrames.filter((_, index) => !(allFrames[index + 1]?.time < allFrames[0].time + startupSeconds));
  const result = {playedSeconds: 0, stallSeconds: 0, skippedSeconds: 0, rewoundSeconds: 0, longestStepSeconds: 0, starvedSeconds: 0, heights: [], errors: [...new Set(errors)]};
  frames.forEach(({time, mediaTime, height, bufferEnd}, index) => {
    if (result.heights.at(-1) !== height) result.heights.push(height);
    const next = frames[index + 1] ?? {time: endTime, mediaTime};
    const shownSeconds = next.time - time;
    const mediaStep = next.mediaTime - mediaTime;
    if (shownSeconds <= jitterSeconds) result.playedSeconds += Math.max(0, shownSeconds);
    if (mediaStep < -jitterSeconds) result.rewoundSeconds -= mediaStep;
    const stepSeconds = Math.max(shownSeconds, mediaStep);
    if (stepSeconds > jitterSeconds && bufferEnd > next.mediaTime + underrunMarginSeconds && isStarved(cpuDelays, next.time, stepSeconds)) {
      result.starvedSeconds += stepSeconds;
      return;
    }
    if (shownSeconds > jitterSeconds) result.stallSeconds += shownSeconds;
    if (mediaStep - Math.max(0, shownSeconds) > jitterSeconds) result.skippedSeconds += mediaStep;
    result.longestStepSeconds = Math.max(result.longestStepSeconds, stepSeconds);
  });
  result.isPlaying = frames.length > 0 && endTime - frames.at(-1).time < 1;
  return result;
}

// A source and a ladder that are small enough for many players at once.
import {fileURLToPath} from 'node:url';

export const source = {width: 384, height: 216, frameRate: 30, bitrate: '700k', seconds: 420};
export const ladder = [[72, 60_000], [108, 130_000], [144, 250_000]].map(([height, bitrate]) =>
  ({name: `${height}p30`, width: height * 16 / 9, height, frame_rate: 30, bitrate}));
export const ladderArguments = ['--workers', '0', '--set', `ladder=${JSON.stringify(ladder)}`];

export const fastWorker = ['--slots', '2', '--ffmpeg-threads', '1', '--dedicated'];
const createSlowWorker = (speed) => ['--slots', '1', '--ffmpeg-threads', '1', '--dedicated', '--ffmpeg-filter', `realtime=speed=${speed}`,
  '--ffmpeg-program', fileURLToPath(new URL('slow-ffmpeg', import.meta.url))];
/** Needs 2.5 s per job without using the CPU for it: enough for one rendition, but not for two. */
export const slowWorker = createSlowWorker(1.6);
/** Needs 2.9 s, so that two of them lack the time for three renditions. */
export const slowerWorker = createSlowWorker(1.4);

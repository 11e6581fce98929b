// All players, each as two viewers.
import {writeFileSync} from 'node:fs';
import {join} from 'node:path';
import {fileURLToPath} from 'node:url';
import {launchChromium, startBrowserPlayer} from './browser.js';
import {measurePlayback} from './measure.js';
import {killProcess, startProcess, waitUntil} from './processes.js';
import {startFFmpeg, startGStreamer, startMpv} from './programs.js';

const programPlayers = {
  ffmpeg: startFFmpeg,
  mpv: startMpv,
  hlsdemux: (options) => startGStreamer('playbin', options),
  hlsdemux2: (options) => startGStreamer('playbin3', options),
};
const cappablePlayers = ['hls.js', 'shaka', 'video.js'];
const allPlayers = [...Object.keys(programPlayers), ...cappablePlayers, 'native']; // Programs start at once, and pages one by one.
const selectedPlayers = process.env.PLAYERS?.split(',') ?? allPlayers;

/**
 * On loopback, a player that is left alone ("auto") ends on the source, which is never shed. So each
 * player also runs "capped" at a rendition: by its own height limit, or else on that media playlist.
 */
export class Audience {
  viewers = [];
  /** The periods in which a CPU was withheld or busy, in Unix time. */
  #cpuDelays = [];
  #probe;

  constructor(directory) {
    this.directory = directory;
    this.#probe = startProcess(['python3', fileURLToPath(new URL('cpu-probe.py', import.meta.url))], join(directory, 'cpu-probe.log'), {
      onLine: (line) => {
        const [start, end] = line.split(' ').map(Number);
        if (end > start) this.#cpuDelays.push({start, end});
      },
    });
  }

  async join(channelURL, rendition, group = '') {
    this.browser ??= await launchChromium();
    const viewers = selectedPlayers.flatMap((player) => ['auto', 'capped'].map((mode) => ({player, mode, name: `${group}${player}-${mode}`})));
    for (const viewer of viewers) {
      const isCapped = viewer.mode === 'capped';
      const path = isCapped && !cappablePlayers.includes(viewer.player) ? `${rendition.name}/filled.m3u8` : 'master.m3u8';
      const options = {url: `${channelURL}/${path}`, maxHeight: isCapped ? rendition.height : undefined, logPath: join(this.directory, `${viewer.name}.log`)};
      Object.assign(viewer, await (programPlayers[viewer.player]?.(options) ?? startBrowserPlayer(this.browser, viewer.player, options)));
      this.viewers.push(viewer);
    }
  }

  /** From now on, measure also returns laterStallSeconds, which counts from this call. */
  async markTime() {
    await Promise.all(this.viewers.map(async (viewer) => viewer.markedTime = (await viewer.readRecording()).endTime));
  }

  measure() {
    return Promise.all(this.viewers.map(async ({name, mode, markedTime, readRecording}) => {
      const recording = await readRecording();
      const cpuDelays = this.#cpuDelays.map(({start, end}) => ({start: start - recording.timeOrigin, end: end - recording.timeOrigin}));
      const later = measurePlayback({...recording, frames: recording.frames.filter(({time}) => time >= markedTime)}, cpuDelays);
      return {name, mode, ...measurePlayback(recording, cpuDelays), laterStallSeconds: later.stallSeconds};
    }));
  }

  /** Waits until each viewer meets the condition or has failed. The final assertions judge a timeout. */
  async waitForAll(timeoutSeconds, condition) {
    const isSettled = async () => (await this.measure()).every((result) => result.errors.length > 0 || condition(result));
    await waitUntil('all viewers meet the condition', timeoutSeconds, isSettled, 2).catch((error) => console.error(`${this.directory}: ${error.message}`));
  }

  /** Stops the players and saves their frames. */
  async stop() {
    await Promise.all(this.viewers.map(async ({name, readRecording, stop}) => {
      writeFileSync(join(this.directory, `${name}.json`), JSON.stringify(await readRecording()));
      await stop();
    }));
    await this.browser?.close();
    await killProcess(this.#probe);
  }
}

// A viewer of the watch page.
import {createWriteStream} from 'node:fs';
import {join} from 'node:path';
import {measurePlayback} from './measure.js';
import {getTime, waitUntil} from './processes.js';
import {barcodeBitCount} from './source.js';

/** Runs in the page. It records every frame's time, each state, and twice a second the index in the picture's barcode. */
function recordInPage({bitCount, clockErrorSeconds}) {
  const recording = window.recording = {frames: [], barcodes: [], states: [], renditions: []};
  const context = new OffscreenCanvas(bitCount * 4, 32).getContext('2d', {willReadFrequently: true});
  const readClock = Date.now;
  const getUnixTime = window.getUnixTime = () => readClock() / 1000;
  Date.now = () => readClock() + clockErrorSeconds * 1000;
  addEventListener('DOMContentLoaded', () => {
    const video = document.querySelector('video');
    const recordFrame = (_, {mediaTime, height}) => {
      const time = getUnixTime();
      if (!video.paused) recording.frames.push({time, mediaTime, height});
      if (!video.paused && !(time < recording.barcodes.at(-1)?.time + 0.5)) {
        context.drawImage(video, 0, 0, bitCount * 4, 32);
        const {data} = context.getImageData(0, 1, bitCount * 4, 1);
        recording.barcodes.push({time, frameIndex: Array.from({length: bitCount}).reduce((sum, _, bit) => sum + (data[bit * 16 + 8] > 128) * 2 ** bit, 0)});
      }
      video.requestVideoFrameCallback(recordFrame);
    };
    video?.requestVideoFrameCallback(recordFrame);
    const rendition = document.getElementById('rendition');
    if (rendition) new MutationObserver(() => recording.renditions.push(rendition.textContent)).observe(rendition, {childList: true});
    const state = document.getElementById('state');
    if (state) new MutationObserver(() => console.log(`state ${state.textContent}`, recording.states.push(state.textContent))).observe(state, {childList: true});
  });
}

export const getUnixTime = () => Date.now() / 1000;

export class WatchPage {
  errors = [];

  /** Opens url in its own context. Its Date.now is fast by clockErrorSeconds; the other options are those of Playwright's newPage. */
  static async open(browser, url, directory, name, {clockErrorSeconds = 0, ...options} = {}) {
    const viewer = Object.assign(new WatchPage(), {directory, name, page: await browser.newPage({viewport: {width: 400, height: 500}, ...options})});
    const log = createWriteStream(join(directory, `${name}.log`));
    const writeLog = (text) => log.write(`${getTime().toFixed(2)} ${text}\n`);
    viewer.page.on('pageerror', (error) => viewer.errors.push(error.stack)).on('response', (response) => writeLog(`${response.status()} ${response.url()}`));
    viewer.page.on('console', (message) => message.text().includes('Content Security Policy') ? viewer.errors.push(message.text()) : writeLog(message.text()));
    await viewer.page.addInitScript(recordInPage, {bitCount: barcodeBitCount, clockErrorSeconds});
    await viewer.page.goto(url);
    return viewer;
  }

  waitForText(text) {
    return this.page.getByText(text).waitFor({timeout: 60_000});
  }

  async selectQuality(name) {
    await this.page.getByLabel('Quality').selectOption(name, {timeout: 60_000});
  }

  /** Waits until the page has shown seconds of video from now on. */
  waitForPlayback(seconds) {
    const since = getUnixTime();
    return waitUntil(`${this.name} has played for ${seconds} s`, 60 + seconds, async () => (await this.measure(since)).playedSeconds >= seconds, 1);
  }

  /** Returns the delay behind the broadcaster after 2 s of playback. */
  async measureDelay(broadcaster, frameRate) {
    const since = getUnixTime();
    await this.waitForPlayback(2);
    return (await this.measure(since, broadcaster, frameRate)).delays.at(-1);
  }

  getFocusedID() {
    return this.page.evaluate(() => document.activeElement.id);
  }

  readVideo() {
    return this.page.evaluate(() => {
      const {paused, muted, videoHeight} = document.querySelector('video');
      return {paused, muted, videoHeight};
    });
  }

  listStates() {
    return this.page.evaluate(() => window.recording.states);
  }

  /** Returns each text that has named the playing rendition. */
  listRenditions() {
    return this.page.evaluate(() => window.recording.renditions);
  }

  /** Limits the page's link, or lifts the limit if bitsPerSecond is undefined. */
  async limitLink(bitsPerSecond) {
    this.protocol ??= await this.page.context().newCDPSession(this.page);
    await this.protocol.send('Network.enable');
    await this.protocol.send('Network.emulateNetworkConditions', {offline: false, latency: 0, downloadThroughput: bitsPerSecond / 8 || -1, uploadThroughput: -1});
  }

  saveScreenshot(suffix) {
    return this.page.screenshot({path: join(this.directory, `${this.name}-${suffix}.png`)});
  }

  /** Measures playback since a Unix time. With a broadcaster, delays holds how long after it each sampled frame was shown. */
  async measure(since, broadcaster, frameRate) {
    const {frames, barcodes, endTime} = JSON.parse(await this.page.evaluate((since) => JSON.stringify({
      frames: window.recording.frames.filter(({time}) => time >= since), barcodes: window.recording.barcodes.filter(({time}) => time >= since), endTime: window.getUnixTime(),
    }), since));
    const delays = barcodes.map(({time, frameIndex}) => time - broadcaster?.startTime - frameIndex / frameRate);
    const stalls = frames.slice(1).flatMap((frame, index) => frame.time - frames[index].time > 0.25
      ? [`${(frame.time - frames[index].time).toFixed(2)} s at ${frames[index].mediaTime.toFixed(2)}`] : []);
    return {stalls, ...measurePlayback({frames, errors: this.errors, endTime}), delays};
  }
}

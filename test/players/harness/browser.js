// Players that run in Chromium.
import {createWriteStream, readFileSync} from 'node:fs';
import {createServer} from 'node:http';
import {chromium} from 'playwright-core';
import {getTime} from './processes.js';

const scripts = {
  'hls.js': 'hls.js/dist/hls.min.js',
  'shaka': 'shaka-player/dist/shaka-player.compiled.js',
  'video.js': 'video.js/dist/video.min.js',
};

export function launchChromium() {
  return chromium.launch({
    executablePath: process.env.CHROMIUM ?? '/usr/bin/chromium', handleSIGINT: false, handleSIGTERM: false,
    args: ['--autoplay-policy=no-user-gesture-required', '--disable-gpu'],
  });
}

/** Serves an empty page from another origin than the cluster's, so that players depend on its CORS headers. */
const pageServer = createServer((_, response) => response.setHeader('Content-Type', 'text/html').end('<!doctype html><video width=320 height=180 autoplay></video>'));
await new Promise((resolve) => pageServer.listen(0, '127.0.0.1', resolve).unref());

/** Runs in the page. Each player has its default settings, apart from maxHeight, with which video.js also ignores parts. */
async function playInPage({kind, url, maxHeight, startsLate}) {
  const video = document.querySelector('video');
  const recording = window.recording = {frames: [], errors: []};
  const listRanges = ({buffered} = video) => Array.from({length: buffered.length}, (_, index) => [buffered.start(index), buffered.end(index)]);
  const recordFrame = (_, {mediaTime, height}) => {
    const bufferEnd = listRanges().findLast(([start]) => start <= mediaTime)?.[1];
    if (!video.paused) recording.frames.push({time: performance.now() / 1000, mediaTime, height, bufferEnd});
    video.requestVideoFrameCallback(recordFrame);
  };
  video.requestVideoFrameCallback(recordFrame);
  video.addEventListener('error', () => recording.errors.push(`media error: ${video.error?.message}`));
  video.addEventListener('ended', () => recording.errors.push('playback ended'));
  for (const name of ['waiting', 'seeking', 'resize', 'playing']) {
    video.addEventListener(name, () => {
      const ranges = listRanges().map(([start, end]) => `${start.toFixed(2)}-${end.toFixed(2)}`);
      console.log(`${name} at ${video.currentTime.toFixed(2)}, height ${video.videoHeight}, buffered ${ranges}`);
    });
  }
  if (kind === 'hls.js') {
    const hls = new Hls();
    hls.on(Hls.Events.ERROR, (_, {fatal, details}) => fatal ? recording.errors.push(details) : console.log(details));
    hls.on(Hls.Events.MANIFEST_PARSED, () => {
      if (maxHeight) hls.autoLevelCapping = hls.levels.findLastIndex(({height}) => height <= maxHeight);
    });
    hls.loadSource(url);
    hls.attachMedia(video);
  } else if (kind === 'shaka') {
    const player = new shaka.Player();
    player.addEventListener('error', ({detail}) =>
      detail.severity === shaka.util.Error.Severity.CRITICAL ? recording.errors.push(`error ${detail.code}`) : console.log(`error ${detail.code}`));
    player.configure({restrictions: {maxHeight: maxHeight ?? Infinity}});
    await player.attach(video);
    player.load(url).catch(({code}) => recording.errors.push(`load error ${code}`));
  } else if (kind === 'video.js') {
    const player = videojs(video, {autoplay: true, html5: {vhs: {limitRenditionByPlayerDimensions: false, llhls: !maxHeight}}});
    player.on('error', () => recording.errors.push(player.error().message));
    player.qualityLevels().on('addqualitylevel', ({qualityLevel}) => {
      if (qualityLevel.height > maxHeight) qualityLevel.enabled = false;
    });
    player.src({src: url, type: 'application/x-mpegURL'});
  } else if (startsLate) {
    // Like a slow decoder or a viewer who clicks: playback starts after the player has requested its first segments.
    Object.assign(video, {autoplay: false, preload: 'auto', src: url});
    video.addEventListener('canplay', () => setTimeout(() => video.play().catch((error) => console.log(error.message)), 200), {once: true});
  } else {
    video.src = url;
    video.play().catch((error) => console.log(error.message));
  }
}

/** Returns the frequency in Hz of the loudest tone that a page's video plays, or 0 if it is silent. */
export function measureTone(page) {
  return page.evaluate(async () => {
    const stream = document.querySelector('video').captureStream();
    const context = new AudioContext();
    const analyser = new AnalyserNode(context, {fftSize: 16384, smoothingTimeConstant: 0});
    if (stream.getAudioTracks().length > 0) context.createMediaStreamSource(stream).connect(analyser);
    await new Promise((resolve) => setTimeout(resolve, 1000));
    const decibels = new Float32Array(analyser.frequencyBinCount);
    analyser.getFloatFrequencyData(decibels);
    stream.getTracks().forEach((track) => track.stop());
    await context.close();
    const peak = Math.max(...decibels);
    return peak < -70 ? 0 : decibels.indexOf(peak) * context.sampleRate / analyser.fftSize;
  });
}

/** Starts a player in its own context, so that it shares no cache or connection with another. preparePage can intercept its requests. */
export async function startBrowserPlayer(browser, kind, {url, maxHeight, startsLate, logPath, preparePage}) {
  const page = await browser.newPage({viewport: {width: 340, height: 200}});
  const log = createWriteStream(logPath);
  const writeLog = (text) => log.write(`${getTime().toFixed(2)} ${text}\n`);
  page.on('console', (message) => writeLog(message.text())).on('pageerror', writeLog);
  page.on('response', (response) => writeLog(`${response.status()} ${response.url()}`));
  const session = await page.context().newCDPSession(page);
  session.on('Media.playerErrorsRaised', ({errors}) => writeLog(JSON.stringify(errors)));
  session.on('Media.playerMessagesLogged', ({messages}) => messages.forEach(({level, message}) => level !== 'info' && writeLog(message)));
  await session.send('Media.enable');
  await page.goto(`http://127.0.0.1:${pageServer.address().port}/`);
  if (scripts[kind]) await page.addScriptTag({content: readFileSync(new URL(`../node_modules/${scripts[kind]}`, import.meta.url), 'utf8')});
  await preparePage?.(page);
  await page.evaluate(playInPage, {kind, url, maxHeight, startsLate});
  const frames = [];
  // Only new frames are transferred, because the page's thread also feeds the player.
  const takeNewFrames = () => JSON.stringify({
    newFrames: window.recording.frames.splice(0), errors: window.recording.errors, endTime: performance.now() / 1000, timeOrigin: (Date.now() - performance.now()) / 1000,
  });
  return {
    async readRecording() {
      const {newFrames, ...recording} = JSON.parse(await page.evaluate(takeNewFrames));
      frames.push(...newFrames);
      return {frames, ...recording};
    },
    // A page cannot capture another origin's media.
    measureTone: kind === 'native' ? undefined : () => measureTone(page),
    stop: () => page.close(),
  };
}

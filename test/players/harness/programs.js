// Players that are programs. Each reports its frames as {time, mediaTime, height}, in seconds and pixels.
import {join} from 'node:path';
import {fileURLToPath} from 'node:url';
import {getTime, killProcess, startProcess} from './processes.js';

function startPlayer(command, logPath, parseLine, environment) {
  const frames = [];
  const errors = [];
  const child = startProcess(command, logPath, {environment, onLine: (line) => parseLine(line, frames, errors)});
  child.exited.then((reason) => errors.push(`exited with ${reason}`));
  return {
    readRecording: async () => ({frames: [...frames], errors: [...errors], endTime: getTime()}),
    stop: () => killProcess(child),
  };
}

/** FFmpeg decodes as fast as it can, so a frame is shown when it is both due and decoded. */
export function startFFmpeg({url, logPath, inputArguments = []}) {
  const command = ['ffmpeg', '-nostdin', '-nostats', '-hide_banner', '-threads', '1', ...inputArguments, '-i', url,
    '-vf', 'showinfo=checksum=0', '-autoscale', '0', '-fps_mode', 'passthrough', '-enc_time_base:v', '1:90000', '-f', 'null', '-'];
  return startPlayer(command, logPath, (line, frames, errors) => {
    const match = line.match(/ pts: *(-?\d+) .* s:\d+x(\d+) /);
    if (match) {
      const mediaTime = match[1] / 90_000;
      const previous = frames.at(-1);
      // A hole in the timestamps is skipped, and so adds nothing to the buffer.
      const dueTime = previous ? previous.time + Math.min(Math.max(mediaTime - previous.mediaTime, 0), 0.1) : 0;
      frames.push({time: Math.max(getTime(), dueTime), mediaTime, height: Number(match[2])});
    } else if (/segments ahead, expired|Failed to open segment/.test(line)) {
      errors.push(line);
    }
    return /Parsed_showinfo|Skip \('#EXT/.test(line);
  });
}

export function startMpv({url, logPath}) {
  const script = join(fileURLToPath(import.meta.url), '../frames.lua');
  const command = ['mpv', '--no-config', '--ytdl=no', '--quiet', '--vo=null', '--ao=null', '--vd-lavc-threads=1', `--script=${script}`, url];
  return startPlayer(command, logPath, (line, frames) => {
    const match = line.match(/frame (\S+) (\d+) /);
    return match && frames.push({time: getTime(), mediaTime: Number(match[1]), height: Number(match[2])});
  });
}

/** playbin uses the demuxer hlsdemux, and playbin3 uses hlsdemux2. */
export function startGStreamer(element, {url, logPath}) {
  const command = ['gst-launch-1.0', '-v', element, `uri=${url}`, 'video-sink=fakesink name=screen sync=true silent=false', 'audio-sink=fakesink sync=true'];
  let height = 0;
  return startPlayer(command, logPath, (line, frames) => {
    // The sink's caps event is in order with its frames.
    height = Number(line.match(/screen: last-message = event .*GstEventCaps.* height\\=\\\(int\\\)(\d+)/)?.[1] ?? height);
    const match = line.match(/screen: last-message = chain .* pts: (\d+):(\d+):([\d.]+)/);
    if (match) frames.push({time: getTime(), mediaTime: match[1] * 3600 + match[2] * 60 + Number(match[3]), height});
    return match || line.startsWith('/Gst') && !line.includes('screen: last-message');
  });
}

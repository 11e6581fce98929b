// Test videos and output directories.
import {createHash} from 'node:crypto';
import {existsSync, mkdirSync, renameSync, rmSync} from 'node:fs';
import {join} from 'node:path';
import {repositoryDirectory} from './cluster.js';
import {runProgram} from './processes.js';

const outputDirectory = join(repositoryDirectory, 'bin/players');

/** Returns an empty directory for one case's logs. */
export function createCaseDirectory(name) {
  const directory = join(outputDirectory, name);
  rmSync(directory, {recursive: true, force: true});
  mkdirSync(directory, {recursive: true});
  return directory;
}

const pathsByName = new Map();

export const barcodeBitCount = 16;
/** Reports whether a frequency in Hz is that of FFmpeg's sine source. */
export const isSourceTone = (frequency) => Math.abs(frequency - 440) < 5;

/**
 * Returns the path of a moving test pattern with B-frames and a tone, or of the video file footage. Its top
 * eighth shows the frame's index in binary. It is encoded once.
 */
export function prepareSource({width, height, frameRate, bitrate, keyframeInterval, seconds, container = 'flv', videoFilter = 'null', audioFilter = 'anull', x264Parameters, footage}) {
  const picture = footage ? ['-stream_loop', '-1', '-i', footage] : ['-f', 'lavfi', '-i', `testsrc2=size=${width}x${height}:rate=${frameRate}`];
  const barcode = `color=size=${barcodeBitCount}x2:rate=${frameRate},format=gray,geq='255*mod(floor(N/pow(2,X)),2)',scale=${width}:${height / 8}:flags=neighbor`;
  const options = [...picture, ...`-f lavfi -i sine=sample_rate=48000 -t ${seconds}
    -filter_complex [0:v]setpts=N/${frameRate}/TB[picture];${barcode}[barcode];[picture][barcode]overlay,${videoFilter}[video] -map [video] -fps_mode vfr
    -c:v libx264 -preset superfast -threads 6 -g ${keyframeInterval} -sc_threshold 0 -b:v ${bitrate} -maxrate ${bitrate} -bufsize ${bitrate}
    ${x264Parameters ? `-x264-params ${x264Parameters}` : ''}
    ${audioFilter ? `-map 1:a -af ${audioFilter} -c:a aac -aac_coder fast -b:a 64k` : ''} -f ${container}`.split(/\s+/)];
  const name = `source-${createHash('sha256').update(options.join(' ')).digest('hex').slice(0, 12)}.${container}`;
  const encodeSource = async (path) => {
    if (existsSync(path)) return path;
    mkdirSync(outputDirectory, {recursive: true});
    const partialPath = `${path}.${process.pid}`;
    await runProgram('ffmpeg', ['-v', 'error', '-y', ...options, partialPath]);
    renameSync(partialPath, path);
    return path;
  };
  if (!pathsByName.has(name)) pathsByName.set(name, encodeSource(join(outputDirectory, name)));
  return pathsByName.get(name);
}

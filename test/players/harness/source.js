// Test videos and output directories.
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

/** Returns the path of a moving test pattern with B-frames and a tone. It is encoded once. */
export function prepareSource({width, height, frameRate, bitrate, keyframeInterval, seconds, container = 'flv'}) {
  const name = `source-${width}x${height}-${frameRate}-${bitrate}-${keyframeInterval}-${seconds}.${container}`;
  const encodeSource = async (path) => {
    if (existsSync(path)) return path;
    mkdirSync(outputDirectory, {recursive: true});
    const partialPath = `${path}.${process.pid}`;
    await runProgram('ffmpeg', `-v error -y -f lavfi -i testsrc2=size=${width}x${height}:rate=${frameRate} -f lavfi -i sine=sample_rate=48000 -t ${seconds}
      -c:v libx264 -preset superfast -threads 6 -g ${keyframeInterval} -sc_threshold 0 -b:v ${bitrate} -maxrate ${bitrate} -bufsize ${bitrate}
      -c:a aac -aac_coder fast -b:a 64k -f ${container}`.split(/\s+/).concat(partialPath));
    renameSync(partialPath, path);
    return path;
  };
  if (!pathsByName.has(name)) pathsByName.set(name, encodeSource(join(outputDirectory, name)));
  return pathsByName.get(name);
}

// A cluster of real processes with one channel, driven through the commands and the HTTP API.
import {cpSync, existsSync, mkdtempSync, readFileSync, rmSync} from 'node:fs';
import {tmpdir} from 'node:os';
import {join} from 'node:path';
import {fileURLToPath} from 'node:url';
import {killProcess, listChildren, sendSignal, startProcess, waitUntil} from './processes.js';

export const repositoryDirectory = fileURLToPath(new URL('../../..', import.meta.url));
const binary = process.env.SPARECAST_BINARY ?? join(repositoryDirectory, 'bin/sparecast');
const channelName = 'arena';

export class Cluster {
  workers = [];
  children = [];
  /** For each rendition, a map from sequence number to 'published' or the gap's reason. */
  outcomes = new Map();
  /** For each rendition, the name of its newest gap's fallback. */
  fallbacks = new Map();
  sourceSequences = new Set();
  discontinuitySequences = new Set();

  constructor(directory) {
    this.directory = directory;
    this.dataDirectory = mkdtempSync(join(tmpdir(), 'sparecast-players-'));
  }

  async start(devArguments, channelFields) {
    const manifestPath = join(this.dataDirectory, 'cluster.json');
    this.dev = this.startChild('dev', [binary, 'dev', '--encoder', 'ffmpeg', '--channels', '0', '--base-port', '0', '--data-dir', this.dataDirectory,
      ...devArguments]);
    await waitUntil('the cluster is ready', 90, () => {
      if (this.dev.exitCode !== null) throw new Error(`sparecast dev has exited; see ${this.directory}/dev.log`);
      return existsSync(manifestPath);
    });
    const manifest = JSON.parse(readFileSync(manifestPath));
    Object.assign(this, {servers: manifest.servers, adminToken: manifest.admin_token, workers: manifest.workers ?? []});
    this.serverDirectories = this.servers.map((server) => server.data_dir);
    await this.createChannel(channelFields);
    this.recorder = setInterval(() => this.recordOutcomes(), 500);
  }

  startChild(name, command, options) {
    const child = startProcess(command, join(this.directory, `${name}.log`), options);
    this.children.push(child);
    return child;
  }

  async callAPI(method, path, body, headers) {
    const response = await fetch(this.servers[0].url + path, {
      method, body: JSON.stringify(body), headers: {Authorization: `Bearer ${this.adminToken}`, ...headers}, signal: AbortSignal.timeout(10_000),
    });
    if (!response.ok) throw new Error(`${method} ${path} has status ${response.status}: ${await response.text()}`);
    return response.status === 204 ? undefined : response.json();
  }

  async createChannel(fields) {
    this.streamKey = (await this.callAPI('PUT', `/v1/channels/${channelName}`, {viewers: 100, ...fields}, {'If-None-Match': '*'})).stream_key;
  }

  deleteChannel() {
    return this.callAPI('DELETE', `/v1/channels/${channelName}`);
  }

  async recordOutcomes() {
    // A request that fails during a fault is made up for by the next one, which covers the same window.
    const {segments} = await this.callAPI('GET', `/v1/channels/${channelName}`).catch(() => ({}));
    for (const {sequence, discontinuity, renditions} of segments ?? []) {
      this.sourceSequences.add(sequence);
      if (discontinuity) this.discontinuitySequences.add(sequence);
      for (const {name, state, reason, fallback} of renditions.filter(({state}) => state !== 'pending')) {
        if (!this.outcomes.has(name)) this.outcomes.set(name, new Map());
        this.outcomes.get(name).set(sequence, reason ?? state);
        if (fallback) this.fallbacks.set(name, fallback);
      }
    }
  }

  listOutcomes(rendition) {
    return [...this.outcomes.get(rendition)?.values() ?? []];
  }

  /** Waits until the newest count entries of a rendition have the outcome. */
  waitForOutcome(rendition, outcome, count = 1) {
    return waitUntil(`the last ${count} entries of ${rendition} are ${outcome}`, 90,
      () => this.listOutcomes(rendition).slice(-count).filter((value) => value === outcome).length === count);
  }

  waitForSegments(count) {
    const expectedCount = this.sourceSequences.size + count;
    return waitUntil(`${count} more segments are saved`, 30 + 4 * count, () => this.sourceSequences.size >= expectedCount);
  }

  /** Returns one line per rendition, with one character per entry: '.' or the first letter of the gap's reason. */
  formatOutcomes() {
    return [...this.outcomes.keys()].map((name) =>
      `${name.padEnd(8)}${this.listOutcomes(name).map((outcome) => outcome === 'published' ? '.' : outcome[0]).join('')}`);
  }

  getChannelURL(baseURL = this.servers[0].url) {
    return `${baseURL}/hls/${channelName}`;
  }

  getWatchURL(baseURL = this.servers[0].url) {
    return `${baseURL}/watch/${channelName}`;
  }

  addWorker(workerArguments) {
    const worker = this.startChild('workers', [
      binary, 'worker', '--server', this.servers.map(({url}) => url).join(','), '--join-token-file', join(this.dataDirectory, 'join.token'), ...workerArguments,
    ]);
    this.workers.push(worker);
  }

  removeWorker(signal, worker = this.workers.at(-1)) {
    this.workers = this.workers.filter((other) => other !== worker);
    sendSignal(worker.pid, signal);
  }

  /** Suspends all workers until a rendition has two more gaps. */
  async pauseWorkers(rendition) {
    const countGaps = () => this.listOutcomes(rendition).filter((outcome) => outcome !== 'published').length;
    const expectedCount = countGaps() + 2;
    this.workers.forEach(({pid}) => sendSignal(pid, 'SIGSTOP'));
    await waitUntil(`${rendition} has two more gaps`, 40, () => countGaps() >= expectedCount)
      .finally(() => this.workers.forEach(({pid}) => sendSignal(pid, 'SIGCONT')));
  }

  /** Returns the running FFmpeg processes that make one of the picture heights, each with its worker. */
  listEncodes(heights) {
    const pattern = new RegExp(`scale=\\d+:(${heights.join('|')})\\D`);
    return this.workers.flatMap((worker) => listChildren(worker.pid).map((child) => ({...child, worker}))).filter(({command}) => pattern.test(command));
  }

  /** Kills the worker that encodes the given height, and returns the pid of its FFmpeg. */
  async killWorkerInJob(height) {
    const {worker, pid} = await waitUntil(`a worker encodes height ${height}`, 30, () => this.listEncodes([height])[0]);
    this.removeWorker('SIGKILL', worker);
    return pid;
  }

  /** Returns the server that owns the channel's shard. */
  findOwner() {
    return waitUntil('a server owns the channel', 30, async () => {
      for (const server of this.servers) {
        if (/^sparecast_live_channels 1$/m.test(await (await fetch(`${server.url}/metrics`)).text())) return server;
      }
    });
  }

  killServer(server) {
    this.servers = this.servers.filter((other) => other !== server);
    sendSignal(server.pid, 'SIGKILL');
  }

  /** Publishes a file over RTMP at speed times real time. The process's startTime is when the file's time 0 was due, in Unix seconds. */
  startBroadcaster(path, server = this.servers[0], speed = 1) {
    const recordProgress = (line) => {
      const sentMicroseconds = Number(line.match(/^out_time_us=(\d+)/)?.[1]);
      if (sentMicroseconds > 0) broadcaster.startTime = Math.min(broadcaster.startTime ?? Infinity, Date.now() / 1e3 - sentMicroseconds / 1e6);
      return /^\w+=/.test(line);
    };
    const broadcaster = this.startChild('broadcaster', [
      'ffmpeg', '-nostdin', '-loglevel', 'warning', '-progress', 'pipe:1', '-readrate', String(speed), '-i', path, '-c', 'copy',
      '-max_interleave_delta', '100000', '-f', 'flv', `${server.rtmp_url}/live/${this.streamKey}`,
    ], {onLine: recordProgress});
    return broadcaster;
  }

  /** Publishes an MPEG-TS file as numbered segments in real time. */
  startPush(path, servers) {
    return this.startChild('push', [binary, 'push', channelName, path, ...servers.flatMap(({url}) => ['--server', url])], {environment: {SPARECAST_STREAM_KEY: this.streamKey}});
  }

  /** Publishes a file as one MPEG-TS stream in real time. Its PMT has no audio track before the keyframe at audioStartSeconds. */
  startStreamWithLateAudio(path, audioStartSeconds, server = this.servers[0]) {
    const script = `{
      ffmpeg -nostdin -v warning -re -i "$0" -an -frames:v $(($1 * 30)) -c copy -copyts -f mpegts -
      ffmpeg -nostdin -v warning -re -ss $1.1 -i "$0" -c copy -copyts -tables_version 1 -f mpegts -
    } | curl -sS -X POST -T - -H "Authorization: Bearer $2" "$3"`;
    return this.startChild('broadcaster', ['sh', '-c', script, path, audioStartSeconds, this.streamKey, `${server.url}/v1/ingest/${channelName}`]);
  }

  /** Stops all processes and deletes the servers' data. Their logs move to the case's directory. */
  async stop() {
    clearInterval(this.recorder);
    this.dev?.kill('SIGTERM');
    await Promise.all(this.children.map((child) => child === this.dev ? child.exited : killProcess(child)));
    this.serverDirectories?.forEach((directory) => rmSync(directory, {recursive: true, force: true}));
    cpSync(this.dataDirectory, join(this.directory, 'cluster'), {recursive: true});
    rmSync(this.dataDirectory, {recursive: true});
  }
}

// Child processes and waiting.
import {execFile, spawn} from 'node:child_process';
import {createWriteStream, readdirSync, readFileSync} from 'node:fs';
import {createServer} from 'node:net';
import {createInterface} from 'node:readline';
import {setTimeout as sleep} from 'node:timers/promises';
import {promisify} from 'node:util';

export const runProgram = promisify(execFile);

const runningChildren = new Set();
process.on('exit', () => runningChildren.forEach(killGroup));
for (const signal of ['SIGINT', 'SIGTERM']) process.on(signal, () => process.exit(1));

/** Returns monotonic seconds. */
export const getTime = () => performance.now() / 1000;

export const sleepSeconds = (seconds) => sleep(seconds * 1000);

/** Returns the first truthy result of condition. */
export async function waitUntil(description, timeoutSeconds, condition, intervalSeconds = 0.1) {
  for (const deadline = getTime() + timeoutSeconds; getTime() < deadline; await sleepSeconds(intervalSeconds)) {
    const result = await condition();
    if (result) return result;
  }
  throw new Error(`timeout after ${timeoutSeconds} s: expected that ${description}`);
}

/** Starts a program in its own process group. Lines for which onLine returns true are not logged. */
export function startProcess([program, ...args], logPath, {onLine = () => false, environment} = {}) {
  const child = spawn(program, args, {detached: true, stdio: ['ignore', 'pipe', 'pipe'], env: {...process.env, ...environment}});
  const log = createWriteStream(logPath, {flags: 'a'});
  for (const input of [child.stdout, child.stderr]) {
    createInterface({input}).on('line', (line) => onLine(line) || log.write(`${getTime().toFixed(2)} ${line}\n`));
  }
  runningChildren.add(child);
  child.exited = new Promise((resolve) => {
    child.on('error', (error) => resolve(error.message)).on('exit', (code, signal) => resolve(signal ?? `status ${code}`));
  }).finally(() => runningChildren.delete(child));
  return child;
}

/** Returns false if the process no longer exists. */
export function sendSignal(pid, signal) {
  try {
    return process.kill(pid, signal);
  } catch (error) {
    if (error.code !== 'ESRCH') throw error;
    return false;
  }
}

function killGroup(child) {
  if (runningChildren.has(child) && child.pid) sendSignal(-child.pid, 'SIGKILL');
}

export function killProcess(child) {
  killGroup(child);
  return child.exited;
}

/** Returns '' once the process has ended. */
function readProcessFile(pid, name) {
  try {
    return readFileSync(`/proc/${pid}/${name}`, 'utf8');
  } catch (error) {
    if (error.code !== 'ENOENT' && error.code !== 'ESRCH') throw error;
    return '';
  }
}

export const isRunning = (pid) => readProcessFile(pid, 'cmdline') !== '';

/** Returns the pid and command line of each child of a running process. */
export function listChildren(pid) {
  const childPids = readdirSync(`/proc/${pid}/task`).flatMap((thread) => readProcessFile(pid, `task/${thread}/children`).match(/\d+/g) ?? []);
  return childPids.map((childPid) => ({pid: Number(childPid), command: readProcessFile(childPid, 'cmdline')}));
}

/** The kernel may offer a port again before its first user listens on it. */
const assignedPorts = new Set();

/** No connection has this host as its source, so none can take the port before its listener starts. */
export async function findFreeAddress() {
  const host = '127.0.0.3';
  const server = createServer();
  await new Promise((resolve) => server.listen(0, host, resolve));
  const {port} = server.address();
  await new Promise((resolve) => server.close(resolve));
  if (assignedPorts.has(port)) return findFreeAddress();
  assignedPorts.add(port);
  return `${host}:${port}`;
}

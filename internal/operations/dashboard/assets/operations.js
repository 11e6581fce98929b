// The workers, the pools' usage, the settings and the signing keys. They are read less often than the status.

import { fetchPools, fetchPoolUsage, fetchSettings, fetchSigningKeys, fetchWorkers } from "./api.js";
import { createElement, createTable, getElement, setContent } from "./dom.js";
import { formatAge, formatCompact, formatCount } from "./format.js";

const WORKER_LIMIT = 10;
const POOL_LIMIT = 20;
const USAGE_PERIOD_MS = 24 * 3600 * 1000;

/** @type {string[]} The cursor of each page of workers after the first, up to the current one. */
let workerCursors = [];
/** @type {string | undefined} Undefined on the last page, and while another page is loading. */
let nextWorkerCursor;

/** @param {() => void} reload Called when the search or the page has changed. */
export function connectWorkerControls(reload) {
  /** @param {string[]} cursors */
  function selectPage(cursors) {
    [workerCursors, nextWorkerCursor] = [cursors, undefined];
    reload();
  }
  getElement("worker-search").addEventListener("input", () => selectPage([]));
  getElement("previous-workers").addEventListener("click", () => selectPage(workerCursors.slice(0, -1)));
  getElement("next-workers").addEventListener("click", () => nextWorkerCursor && selectPage([...workerCursors, nextWorkerCursor]));
}

/** @type {(signal: AbortSignal) => Promise<void>} */
async function refreshWorkers(signal) {
  const search = /** @type {HTMLInputElement} */ (getElement("worker-search")).value.trim();
  const query = new URLSearchParams({ search, after: workerCursors.at(-1) ?? "", limit: String(WORKER_LIMIT) });
  const { workers, total, next, missing_servers: missing } = await fetchWorkers(query, signal);
  signal.throwIfAborted();
  if (workers.length === 0 && workerCursors.length > 0) {
    workerCursors.pop();
    return refreshWorkers(signal);
  }
  nextWorkerCursor = next;
  setContent("workers", createTable([
    { title: "Name", createCell: (worker) => [worker.name, worker.state !== "active" && createElement("small.text.missed", {}, worker.state.replace("_", " "))] },
    { title: "Pool", createCell: (worker) => worker.pool },
    { title: "Server", createCell: (worker) => worker.server },
    { title: "Encoder", createCell: (worker) => [worker.encoder, worker.fallback_reason && createElement("small.muted", {}, worker.fallback_reason)] },
    { title: "Slots", isNumber: true, createCell: (worker) => formatCount(worker.slot_count) },
    { title: "Jobs", isNumber: true, createCell: (worker) => formatCount(worker.job_count) },
    { title: "Joined", isNumber: true, createCell: (worker) => formatAge(worker.connected_seconds) },
  ], workers, search ? "No worker matches." : "No worker is attached.", (worker) => worker.id),
  missing && createElement("p.muted", {}, `No answer from ${missing.join(", ")}.`));
  const offset = workerCursors.length * WORKER_LIMIT;
  setContent("worker-range", workers.length > 0 && `${formatCount(offset + 1)}–${formatCount(offset + workers.length)} of ${formatCount(total)}`);
  getElement("previous-workers").toggleAttribute("disabled", workerCursors.length === 0);
  getElement("next-workers").toggleAttribute("disabled", !next);
}

/** @type {(signal: AbortSignal) => Promise<void>} */
async function refreshUsage(signal) {
  const { pools } = await fetchPools(signal);
  const from = new Date(Date.now() - USAGE_PERIOD_MS);
  const usages = await Promise.all(pools.slice(0, POOL_LIMIT).map(({ name }) => fetchPoolUsage(name, from, signal)));
  signal.throwIfAborted();
  setContent("usage", createTable([
    { title: "Pool", createCell: ({ pool }) => pool },
    { title: "Lent", isNumber: true, createCell: (usage) => formatCompact(usage.core_seconds.lent) },
    { title: "Used", isNumber: true, createCell: (usage) => formatCompact(usage.core_seconds.used) },
    { title: "Discarded", isNumber: true, createCell: (usage) => formatCompact(usage.core_seconds.discarded) },
  ], usages, "No pool exists."), pools.length > POOL_LIMIT && createElement("p.muted", {}, `First ${POOL_LIMIT} of ${formatCount(pools.length)} pools.`));
}

/** @type {(section: object, prefix: string) => [string, string][]} */
const flattenSettings = (section, prefix) => Object.entries(section).flatMap(([name, value]) =>
  (typeof value === "object" ? flattenSettings(value, `${prefix}${name}.`) : [[prefix + name, String(value)]]));

/** @type {(signal: AbortSignal) => Promise<void>} */
async function refreshSettings(signal) {
  const [{ overridden, ...settings }, { signing_keys: keys }] = await Promise.all([fetchSettings(signal), fetchSigningKeys(signal)]);
  signal.throwIfAborted();
  setContent("settings", createTable([
    { title: "Key", createCell: ([key]) => key },
    // The webhook's URL may hold a credential.
    { title: "Value", createCell: ([key, value]) => (key === "webhook.url" ? (value ? "set" : "unset") : value) },
    { title: "Source", createCell: ([key]) => (overridden.includes(key) ? "API" : "configuration") },
  ], flattenSettings(settings, ""), ""));
  setContent("signing-keys", createTable([
    { title: "ID", createCell: (key) => [key.id, key.description && createElement("small.muted", {}, key.description)] },
    { title: "Created", createCell: (key) => key.created_at.slice(0, 10) },
  ], keys.filter((key) => !key.revoked_at), "No key is valid. The first playback token creates one."));
}

/** @type {(signal: AbortSignal) => Promise<unknown>} */
export const refreshOperations = (signal) => Promise.all([refreshWorkers(signal), refreshUsage(signal), refreshSettings(signal)]);

// The admin API and the operator's token. The types are the parts of api/openapi.yaml that the page reads.

/**
 * @typedef {{name: string, lowest?: boolean, published: number, shed: number, missed: number, input_errors: number, not_applicable: number}} RenditionCounts
 * @typedef {{name: string, zone?: string, state: string, live: boolean, draining: boolean, slow?: boolean, etcd_role?: string, shard_count: number,
 *   worker_count: number, publisher_count: number, under_replicated: number, disk_failing: boolean, disk_full?: boolean,
 *   failed_shards?: Record<string, string>, error?: string}} Server
 * @typedef {{name: string, disabled: boolean, worker_count: number, slot_count: number, capacity: number}} Pool
 * @typedef {{description: string, protected: boolean, protected_channel_count: number, economy_channel_count: number,
 *   has_economy: boolean, rendition?: string, shed_share: number, priority: number, viewers: number}} CutLine
 * @typedef {{cluster_id: string, server: string, controller: string, encoder: string, has_quorum: boolean, shard_count: number,
 *   servers: Server[], channels: {total: number, live: number}, capacity: number, demand: number, admitted: number,
 *   cut_line: CutLine, renditions: RenditionCounts[], pools: Pool[], starting: boolean, load_age_seconds: number,
 *   format_version?: number, metadata: {members: Member[]}, verification: {verified_workers: number}, problems: Problem[]}} Status
 * @typedef {{name: string, state: string, role: string, error?: string}} Member
 * @typedef {{severity: "critical" | "warning" | "info", title: string, text: string}} Problem
 * @typedef {{age_seconds: number, capacity: number, demand: number, admitted: number, worker_count: number,
 *   renditions: RenditionCounts[]}} Sample
 * @typedef {{interval_seconds: number, samples: Sample[]}} Timeline
 * @typedef {{name: string, viewers: number, priority: number, protected: boolean, disabled: boolean, live: boolean, started_at?: string, ladder: string, max_bitrate: number,
 *   playback_policy: string}} Channel
 * @typedef {{name: string, renditions: {name: string, audio_only?: boolean}[]}} Ladder
 * @typedef {{channels: Channel[], total: number, next?: string}} ChannelPage
 * @typedef {{name: string, state: string, reason?: string, fallback?: string, pool?: string, worker?: string}} Entry
 * @typedef {{sequence: number, renditions: Entry[]}} Segment
 * @typedef {{protocol?: string, server?: string, width: number, height: number, frame_rate: number, video_codec: string,
 *   audio_codec?: string, bitrate: number, keyframe_interval_seconds: number, keyframe_interval_is_minimum?: boolean,
 *   slow_arrival_rate?: number, warnings?: string[]}} Input
 * @typedef {Channel & {input?: Input, last_disconnect?: {time: string, reason: string, broadcast?: string}, broadcast?: string, broadcast_ladder?: string, end_reason?: string,
 *   segments: Segment[], segments_error?: string, silence_seconds?: number}} ChannelDetail
 * @typedef {Entry & {first_sequence: number, count: number, first_time: string, last_time: string}} Run
 * @typedef {{from: string, to: string, renditions: string[], runs: Run[], missing_servers?: string[], segments_error?: string,
 *   unrecorded?: {name: string, after: string, before: string, description: string}[]}} ChannelHistory
 */

const TOKEN_KEY = "sparecast-admin-token";
const REQUEST_TIMEOUT_MS = 6000;
/** The message of kv.ErrUnavailable, which is followed by details that only a developer can read. */
const STORE_UNAVAILABLE = "metadata store is unavailable";

export const getToken = () => sessionStorage.getItem(TOKEN_KEY);
export const deleteToken = () => sessionStorage.removeItem(TOKEN_KEY);
/** @param {string} token */
export const setToken = (token) => sessionStorage.setItem(TOKEN_KEY, token);

/** The server refused the token. */
export class AuthenticationError extends Error {}

/**
 * Returns a picture as a Blob. Every error's message is a sentence for the operator.
 * @param {string} path
 * @param {AbortSignal} signal
 */
async function fetchJSON(path, signal, method = "GET") {
  let response, body;
  try {
    response = await fetch(path, {
      method,
      cache: "no-store",
      // A header cannot hold every character; the server refuses the substitute like any wrong token.
      headers: { Authorization: `Bearer ${getToken()?.replace(/[^ -~]/g, "?")}` },
      signal: AbortSignal.any([signal, AbortSignal.timeout(REQUEST_TIMEOUT_MS)]),
    });
    // A proxy's error page is not JSON.
    body = response.headers.get("Content-Type") === "image/jpeg" ? await response.blob() : response.ok ? await response.json() : await response.json().catch(() => ({}));
  } catch (cause) {
    const isTimeout = cause instanceof DOMException && cause.name === "TimeoutError";
    throw new Error(isTimeout ? `The server did not answer within ${REQUEST_TIMEOUT_MS / 1000} s.` : "The server cannot be reached.", { cause });
  }
  if (response.ok) {
    return body;
  }
  if (response.status === 401 || response.status === 403) {
    throw new AuthenticationError(`The server refused the token: ${body.error}.`);
  }
  const isUnavailable = body.error?.startsWith(STORE_UNAVAILABLE);
  throw new Error(isUnavailable ? "The server cannot reach a majority of the etcd members." : `The server answered: ${body.error ?? `HTTP status ${response.status}`}.`);
}

/** @type {(signal: AbortSignal) => Promise<Status>} */
export const fetchStatus = (signal) => fetchJSON("/v1/status", signal);

/** @type {(signal: AbortSignal) => Promise<Timeline>} */
export const fetchTimeline = (signal) => fetchJSON("/v1/status/history", signal);

/** @type {(query: URLSearchParams, signal: AbortSignal) => Promise<ChannelPage>} */
export const fetchChannels = (query, signal) => fetchJSON(`/v1/channels?${query}`, signal);

/** @type {(name: string, signal: AbortSignal) => Promise<ChannelDetail>} */
export const fetchChannel = (name, signal) => fetchJSON(`/v1/channels/${encodeURIComponent(name)}`, signal);

/** @type {(name: string, signal: AbortSignal) => Promise<ChannelHistory>} */
export const fetchChannelHistory = (name, signal) => fetchJSON(`/v1/channels/${encodeURIComponent(name)}/history`, signal);

/**
 * @typedef {{id: string, channel: string, state: string, started_at: string, duration_seconds: number, gap_seconds?: number,
 *   withdrawn?: boolean, playlist_url?: string}} Recording
 */

/** @type {(name: string, list: string, limit: number, signal: AbortSignal) => Promise<Record<string, Recording[]>>} */
export const fetchRecordings = (name, list, limit, signal) => fetchJSON(`/v1/channels/${encodeURIComponent(name)}/${list}?limit=${limit}`, signal);

/** @type {(name: string, signal: AbortSignal) => Promise<Blob>} */
export const fetchThumbnail = (name, signal) => fetchJSON(`/v1/channels/${encodeURIComponent(name)}/thumbnail`, signal);

/** @type {(signal: AbortSignal) => Promise<{ladders: Ladder[]}>} */
export const fetchLadders = (signal) => fetchJSON("/v1/ladders", signal);

/**
 * @typedef {{state: string, arrival_rate: number, frame_rate: number, dropped_frames: number, discontinuities: number, measured_seconds: number}} Health
 * @typedef {{id: string, name: string, pool: string, server: string, state: string, slot_count: number, job_count: number, encoder: string,
 *   fallback_reason?: string, connected_seconds: number}} AttachedWorker
 */

/** @type {(name: string, signal: AbortSignal) => Promise<Health>} */
export const fetchHealth = (name, signal) => fetchJSON(`/v1/channels/${encodeURIComponent(name)}/health`, signal);

/** @type {(name: string, signal: AbortSignal) => Promise<{token: string}>} */
export const createPlaybackToken = (name, signal) => fetchJSON(`/v1/channels/${encodeURIComponent(name)}/playback-tokens`, signal, "POST");

/** @type {(query: URLSearchParams, signal: AbortSignal) => Promise<{workers: AttachedWorker[], total: number, next?: string, missing_servers?: string[]}>} */
export const fetchWorkers = (query, signal) => fetchJSON(`/v1/workers?${query}`, signal);

/** @type {(signal: AbortSignal) => Promise<{pools: {name: string}[]}>} */
export const fetchPools = (signal) => fetchJSON("/v1/pools", signal);

/** @type {(name: string, from: Date, signal: AbortSignal) => Promise<{pool: string, core_seconds: {lent: number, used: number, discarded: number}}>} */
export const fetchPoolUsage = (name, from, signal) => fetchJSON(`/v1/pools/${encodeURIComponent(name)}/usage?from=${from.toISOString()}`, signal);

/** @type {(signal: AbortSignal) => Promise<{overridden: string[]}>} */
export const fetchSettings = (signal) => fetchJSON("/v1/settings", signal);

/** @type {(signal: AbortSignal) => Promise<{signing_keys: {id: string, description?: string, created_at: string, revoked_at?: string}[]}>} */
export const fetchSigningKeys = (signal) => fetchJSON("/v1/signing-keys", signal);

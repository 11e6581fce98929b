// The admin API and the operator's token. The types are the parts of api/openapi.yaml that the page reads.

/**
 * @typedef {{name: string, published: number, shed: number, missed: number, input_errors: number}} RenditionCounts
 * @typedef {{name: string, zone?: string, live: boolean, draining: boolean, etcd_role?: string, shard_count: number,
 *   worker_count: number, publisher_count: number, under_replicated: number, disk_failing: boolean, error?: string}} Server
 * @typedef {{name: string, disabled: boolean, worker_count: number, slot_count: number, capacity: number}} Pool
 * @typedef {{description: string, protected: boolean, protected_channel_count: number, economy_channel_count: number,
 *   rendition?: string, shed_share: number, priority: number, viewers: number}} CutLine
 * @typedef {{cluster_id: string, server: string, controller: string, encoder: string, has_quorum: boolean, shard_count: number,
 *   servers: Server[], channels: {total: number, live: number}, capacity: number, demand: number, admitted: number,
 *   cut_line: CutLine, renditions: RenditionCounts[], pools: Pool[]}} Status
 * @typedef {{age_seconds: number, capacity: number, demand: number, admitted: number, worker_count: number,
 *   renditions: RenditionCounts[]}} Sample
 * @typedef {{interval_seconds: number, samples: Sample[]}} Timeline
 * @typedef {{name: string, viewers: number, priority: number, disabled: boolean, live: boolean}} Channel
 * @typedef {{channels: Channel[], total: number, next?: string}} ChannelPage
 * @typedef {{name: string, state: string, reason?: string, fallback?: string, pool?: string, worker?: string}} Entry
 * @typedef {{sequence: number, renditions: Entry[]}} Segment
 * @typedef {{protocol?: string, server?: string, width: number, height: number, frame_rate: number, video_codec: string,
 *   audio_codec?: string, bitrate: number, keyframe_interval_seconds: number, warnings?: string[]}} Input
 * @typedef {Channel & {input?: Input, last_disconnect?: {time: string, reason: string}, broadcast?: string,
 *   segments: Segment[], segments_error?: string}} ChannelDetail
 */

const TOKEN_KEY = "sparecast-admin-token";
const REQUEST_TIMEOUT_MS = 6000;

export const getToken = () => sessionStorage.getItem(TOKEN_KEY);
export const deleteToken = () => sessionStorage.removeItem(TOKEN_KEY);
/** @param {string} token */
export const setToken = (token) => sessionStorage.setItem(TOKEN_KEY, token);

/** The server refused the token. */
export class AuthenticationError extends Error {}

/**
 * @param {string} path
 * @param {AbortSignal} signal
 */
async function fetchJSON(path, signal) {
  const response = await fetch(path, {
    // A header cannot hold every character; the server refuses the substitute like any wrong token.
    headers: { Authorization: `Bearer ${getToken()?.replace(/[^ -~]/g, "?")}` },
    signal: AbortSignal.any([signal, AbortSignal.timeout(REQUEST_TIMEOUT_MS)]),
  });
  if (response.ok) {
    return response.json();
  }
  const body = await response.json().catch(() => ({})); // A proxy's error page is not JSON.
  throw new (response.status === 401 ? AuthenticationError : Error)(body.error ?? `HTTP status ${response.status}`);
}

/** @type {(signal: AbortSignal) => Promise<Status>} */
export const fetchStatus = (signal) => fetchJSON("/v1/status", signal);

/** @type {(signal: AbortSignal) => Promise<Timeline>} */
export const fetchTimeline = (signal) => fetchJSON("/v1/status/history", signal);

/** @type {(query: URLSearchParams, signal: AbortSignal) => Promise<ChannelPage>} */
export const fetchChannels = (query, signal) => fetchJSON(`/v1/channels?${query}`, signal);

/** @type {(name: string, signal: AbortSignal) => Promise<ChannelDetail>} */
export const fetchChannel = (name, signal) => fetchJSON(`/v1/channels/${encodeURIComponent(name)}`, signal);

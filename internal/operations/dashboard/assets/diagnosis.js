// Explains the state of the cluster and the gaps of a channel in words.

import { formatList, formatQuantity, formatShare } from "./format.js";

/**
 * @import { Channel, ChannelDetail, Entry, RenditionCounts, Status, Timeline } from "./api.js"
 * @import { Notice } from "./dom.js"
 */

/** Above this share of missed deadlines, the page shows a notice. SparecastDeadlinesMissed has the same threshold. */
const MISSED_SHARE_THRESHOLD = 0.01;

/**
 * Sums the entries of the last minute, or of the shorter period since the server's start.
 * @param {Timeline} timeline
 * @param {string} [rendition] All renditions if omitted.
 */
export function countRecentEntries({ samples }, rendition) {
  const counts = samples.filter((sample) => sample.age_seconds < 60).flatMap((sample) => sample.renditions)
    .filter(({ name }) => name === (rendition ?? name));
  /** @param {Exclude<keyof RenditionCounts, "name" | "lowest">} outcome */
  const sumOutcome = (outcome) => counts.reduce((sum, count) => sum + count[outcome], 0);
  const [published, shed, missed, inputErrors] = [sumOutcome("published"), sumOutcome("shed"), sumOutcome("missed"), sumOutcome("input_errors")];
  const recordedSeconds = samples[0]?.age_seconds ?? 0;
  const period = recordedSeconds < 60 ? `in the last ${Math.round(recordedSeconds)} s` : "in the last minute";
  return { period, published, missed, inputErrors, notApplicable: sumOutcome("not_applicable"), total: published + shed + missed + inputErrors, missedShare: missed / Math.max(1, published + missed + inputErrors) };
}

/** @param {Status} status */
export const countWorkers = (status) => status.servers.reduce((sum, server) => sum + server.worker_count, 0);

/** @param {Status} status */
export const describeCutLine = (status) => `Shed: ${status.cut_line.description}.`;

/**
 * Returns whether a live channel has economy settings, in words, or "". The status omits the tie-break between channels of the line's rank.
 * @type {(channel: Channel, status: Status) => string}
 */
export function describeEconomy(channel, { cut_line: line, channels }) {
  const order = line.economy_channel_count === 0 ? 1 : line.economy_channel_count >= channels.live ? -1
    : Number(channel.protected) - Number(line.protected) || (line.rendition ? -1 : channel.priority - line.priority || channel.viewers - line.viewers);
  return order < 0 ? "with economy settings" : order === 0 ? "at the cut line for economy settings" : "";
}

const SEVERITY_COLORS = { critical: "missed", warning: "shed", info: "inactive" };

/**
 * Adds what only the history shows to the problems that the server has found.
 * @type {(status: Status, timeline: Timeline) => Notice[]}
 */
export function diagnoseCluster(status, timeline) {
  const notices = status.problems.map(({ severity, title, text }) => ({ color: SEVERITY_COLORS[severity], title: `${title}.`, text }));
  const { missed, missedShare, inputErrors, period } = countRecentEntries(timeline);
  if (missedShare > MISSED_SHARE_THRESHOLD) {
    notices.push({ color: "missed", title: "Deadlines missed.", text: `${formatQuantity(missed, "gap")} (${formatShare(missedShare)} of the jobs) ${period}, because no worker delivered in time.` });
  }
  if (inputErrors > 0) {
    notices.push({ color: "input", title: "Undecodable input.", text: `${formatQuantity(inputErrors, "gap")} ${period}, because no encoder could process the source. The channel list marks them as "failed".` });
  }
  const { faults = [], remarks = [] } = Object.groupBy(notices, ({ color }) => (color === SEVERITY_COLORS.info ? "remarks" : "faults"));
  const text = status.channels.live > 0 ? describeCutLine(status) : "No channel is live.";
  return [...(faults.length > 0 ? faults : [{ color: "published", title: "Healthy.", text }]), ...remarks];
}

/**
 * The outcomes of an entry, by its gap reason or else its state.
 * @type {Record<string, {color: string, label: string, cause: string}>}
 */
const OUTCOMES = {
  published: { color: "published", label: "published", cause: "" },
  pending: { color: "pending", label: "pending", cause: "not decided yet" },
  not_applicable: { color: "inactive", label: "not applicable", cause: "the source is no larger than this rendition" },
  shed: { color: "shed", label: "shed", cause: "too few workers for this channel's rank" },
  deadline: { color: "missed", label: "missed", cause: "no worker delivered before the deadline" },
  input: { color: "input", label: "failed", cause: "no encoder could process the source segment" },
};

/** @param {Entry} entry */
export const getOutcome = ({ reason, state }) => OUTCOMES[reason ?? state] ?? { color: "inactive", label: reason ?? state, cause: "unknown reason" };

/** @param {Entry} entry */
export function describeEntry(entry) {
  const { label, cause } = getOutcome(entry);
  const details = entry.state === "published" ? `worker ${entry.worker}, pool ${entry.pool}` : cause;
  return `${entry.name} ${label}: ${details}.${entry.fallback ? ` Viewers got ${entry.fallback}.` : ""}`;
}

/**
 * Explains each rendition whose newest decided entry is a gap, highest first and grouped by reason.
 * @type {(channel: ChannelDetail) => Notice[]}
 */
export function diagnoseGaps({ live, segments }) {
  const decided = segments.flatMap((segment) => segment.renditions).filter(({ state }) => state !== "pending");
  const gaps = [...new Map(decided.map((entry) => [entry.name, entry])).values()].filter(({ state }) => live && state === "gap").reverse();
  return [...Map.groupBy(gaps, ({ reason }) => reason).values()].map((entries) => {
    const { color, label, cause } = getOutcome(entries[0]);
    return { color, title: `${formatList(entries.map(({ name }) => name))} ${label}:`, text: `${cause}.` };
  });
}

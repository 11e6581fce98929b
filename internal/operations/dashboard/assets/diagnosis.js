// Explains the state of the cluster and the gaps of a channel in words.

import { formatCount, formatList, formatQuantity, formatShare } from "./format.js";

/**
 * @import { ChannelDetail, Entry, RenditionCounts, Status, Timeline } from "./api.js"
 * @import { Notice } from "./dom.js"
 */

/** Above this share of missed deadlines, the page shows a notice. SparecastDeadlinesMissed has the same threshold. */
const MISSED_SHARE_THRESHOLD = 0.01;

/**
 * Sums the entries of the last minute.
 * @param {Timeline} timeline
 * @param {string} [rendition] All renditions if omitted.
 */
export function countRecentEntries({ samples }, rendition) {
  const counts = samples.filter((sample) => sample.age_seconds < 60).flatMap((sample) => sample.renditions)
    .filter(({ name }) => name === (rendition ?? name));
  /** @param {Exclude<keyof RenditionCounts, "name">} outcome */
  const sumOutcome = (outcome) => counts.reduce((sum, count) => sum + count[outcome], 0);
  const [published, shed, missed, inputErrors] = [sumOutcome("published"), sumOutcome("shed"), sumOutcome("missed"), sumOutcome("input_errors")];
  return { published, missed, total: published + shed + missed + inputErrors, missedShare: missed / Math.max(1, published + missed + inputErrors) };
}

/** @param {Status} status */
export const countWorkers = (status) => status.servers.reduce((sum, server) => sum + server.worker_count, 0);

/** @param {Status} status */
export const describeCutLine = (status) => `Shed: ${status.cut_line.description}.`;

/** @type {(status: Status) => Notice[]} */
function diagnoseServers(status) {
  const servers = status.servers;
  const notices = [];
  if (!status.has_quorum) {
    notices.push({ color: "missed", title: "No quorum.", text: `Server ${status.server} cannot reach a majority of the etcd members. It saves and lists nothing, and the figures below may be outdated.` });
  }
  const stoppedNames = servers.filter((server) => !server.live).map(({ name }) => name);
  if (stoppedNames.length > 0) {
    notices.push({ color: "missed", title: `${formatQuantity(stoppedNames.length, "server")} down.`, text: `No heartbeat from ${formatList(stoppedNames)}.` });
  }
  for (const { name } of servers.filter((server) => server.disk_failing)) {
    notices.push({ color: "missed", title: "Disk failing.", text: `Writes fail on ${name}; its disk is full or broken.` });
  }
  const objectCount = servers.reduce((sum, server) => sum + server.under_replicated, 0);
  if (objectCount > 0) {
    notices.push({ color: "shed", title: "Copies missing.", text: `${formatCount(objectCount)} stored segments lack their second copy until they are repaired or expire.` });
  }
  return notices;
}

/** @type {(status: Status) => Notice | undefined} */
function diagnoseCapacity(status) {
  // A worker that is moving between servers is attached to none, but still counts as capacity.
  if (status.channels.live > 0 && countWorkers(status) === 0 && status.capacity === 0) {
    return { color: "missed", title: "No workers.", text: "Viewers get only the source, and stall if their link is slower than it." };
  }
  if (!status.cut_line.rendition) {
    return undefined;
  }
  const [lowest, secondLowest] = status.renditions;
  if (status.cut_line.rendition === secondLowest?.name && status.cut_line.shed_share >= 1 && status.admitted > status.capacity) {
    return { color: "missed", title: `${lowest.name} does not fit.`, text: "Every other rendition is shed already. Add workers." };
  }
  const coverage = `Workers cover ${formatShare(status.capacity / Math.max(1, status.demand))} of the demand.`;
  return status.capacity * 0.9 > status.demand
    ? { color: "shed", title: "Recovering.", text: `${coverage} Renditions return once that has been stable for up to 20 s.` }
    : { color: "shed", title: "Shedding.", text: `${coverage} ${describeCutLine(status)}` };
}

/** @type {(status: Status, timeline: Timeline) => Notice[]} */
export function diagnoseCluster(status, timeline) {
  const notices = [...diagnoseServers(status), diagnoseCapacity(status)].filter((notice) => notice !== undefined);
  const { missed, missedShare } = countRecentEntries(timeline);
  if (missedShare > MISSED_SHARE_THRESHOLD) {
    notices.push({ color: "missed", title: "Deadlines missed.", text: `${formatQuantity(missed, "segment")} (${formatShare(missedShare)}) became gaps in the last minute because no worker delivered in time.` });
  }
  const text = status.channels.live > 0 ? describeCutLine(status) : "No channel is live.";
  return notices.length > 0 ? notices : [{ color: "published", title: "Healthy.", text }];
}

/**
 * The outcomes of an entry, by its gap reason or else its state.
 * @type {Record<string, {color: string, label: string, cause: string}>}
 */
const OUTCOMES = {
  published: { color: "published", label: "published", cause: "" },
  pending: { color: "pending", label: "pending", cause: "not decided yet" },
  not_applicable: { color: "inactive", label: "not applicable", cause: "the source is no larger than this rendition" },
  shed: { color: "shed", label: "shed", cause: "too few workers for this channel's priority and viewer count" },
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

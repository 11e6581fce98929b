// The panels that show the cluster's status and history.

import { createChart } from "./chart.js";
import { countRecentEntries, countWorkers, describeCutLine, diagnoseCluster } from "./diagnosis.js";
import { createElement, createNotice, createTable, setContent } from "./dom.js";
import { formatCount, formatQuantity, formatShare, formatWork } from "./format.js";

/** @import { Member, Sample, Server, Status, Timeline } from "./api.js" */

/** @type {(status: Status, timeline: Timeline) => void} */
export function renderCluster(status, timeline) {
  const format = status.format_version && `format version ${status.format_version}`;
  setContent("identity", [`cluster ${status.cluster_id}`, `${status.encoder} encoder`, format, `served by ${status.server}`].filter(Boolean).join(" · "));
  setContent("notices", ...diagnoseCluster(status, timeline).map(createNotice));
  setContent("figures", ...createFigures(status, timeline));
  setContent("capacity", createCapacityChart(timeline));
  setContent("cut-line", createLadder(status), createElement("p.muted", {}, describeCutLine(status)));
  setContent("renditions", ...status.renditions.map(({ name }) => createRenditionChart(timeline, name)).reverse());
  setContent("servers", createServerTable(status));
  setContent("pools", createPoolTable(status));
  setContent("members", createMemberTable(status));
}

/** Withdraws the claims about the present, which dimming alone would leave standing. */
export function renderLostConnection() {
  setContent("notices");
  setContent("members", createElement("p.empty", {}, "Unknown."));
  for (const state of document.querySelectorAll("#servers .state")) {
    state.replaceWith(createElement("span.state.inactive", {}, "Unknown"));
  }
}

/** @type {(status: Status, timeline: Timeline) => Element[]} */
function createFigures(status, timeline) {
  const servers = status.servers;
  const slotCount = status.pools.reduce((sum, pool) => sum + pool.slot_count, 0);
  const recent = countRecentEntries(timeline);
  const protectedCount = status.cut_line.protected_channel_count;
  return [
    ["Live channels", formatCount(status.channels.live), `of ${formatCount(status.channels.total)}${protectedCount > 0 ? `; ${formatCount(protectedCount)} protected` : ""}`],
    ["Workers", formatCount(countWorkers(status)), `${formatQuantity(slotCount, "slot")}; ${formatCount(status.verification.verified_workers)} with verified pictures`],
    ["Capacity", formatWork(status.capacity), status.demand > 0 ? `${formatCount(Math.floor((100 * status.capacity) / status.demand))}% of the demand` : "no demand"],
    ["Demand", formatWork(status.demand), "full ladder, weighted by cost"],
    ["Missed deadlines", formatShare(recent.missedShare), `${formatQuantity(recent.missed, "segment")} ${recent.period}`],
    ["Servers", `${servers.filter(({ name, live, error }) => name === status.server || (live && !error)).length} of ${servers.length}`, status.has_quorum ? "with quorum" : "no quorum"],
  ].map(([title, value, note]) =>
    createElement("div.card", {}, createElement("span.muted", {}, title), createElement("strong", {}, value), createElement("small", {}, note)));
}

/** @param {Timeline} timeline */
const createCapacityChart = (timeline) => createChart(timeline, {
  label: "Capacity and demand over time, in cost-weighted pixels per second",
  unit: "cost-weighted pixels per second",
  areas: [
    { color: "published", getValue: (sample) => sample.admitted },
    { color: "shed", getValue: (sample) => Math.max(0, sample.demand - sample.admitted) },
  ],
  line: { color: "capacity", getValue: (sample) => sample.capacity },
  describeSample: ({ capacity, demand, admitted, worker_count: workerCount }) =>
    `Capacity ${formatWork(capacity)} from ${formatQuantity(workerCount, "worker")}\nDemand ${formatWork(demand)}\nAdmitted ${formatWork(admitted)}`,
});

/** @type {(label: string, share: number, isCut: boolean, note: string) => Element[]} */
const createStep = (label, share, isCut, note) => [
  createElement("strong", {}, label),
  createElement("div.bar", {}, createElement(isCut ? "div.cut" : "div", { "--share": `${100 * share}%` })),
  createElement("span.number.muted", {}, note),
];

/**
 * Draws the planned order from the top. The unprotected channels take every step before a protected one takes the first.
 * @param {Status} status
 */
function createLadder({ renditions, channels, cut_line: line }) {
  const protectedCount = line.protected_channel_count;
  const unprotectedCount = Math.max(0, channels.live - protectedCount);
  /** @type {(isProtected: boolean) => Element[]} */
  function createSteps(isProtected) {
    const isCut = isProtected === line.protected;
    const isPassed = !isProtected && line.protected;
    const cutIndex = isCut && line.rendition ? renditions.findIndex(({ name }) => name === line.rendition) : isPassed ? 0 : renditions.length;
    const economyCount = isProtected ? line.economy_channel_count - unprotectedCount : line.economy_channel_count;
    const economyShare = cutIndex < renditions.length ? 1 : isCut ? Math.min(1, Math.max(0, economyCount) / Math.max(1, isProtected ? protectedCount : unprotectedCount)) : 0;
    const steps = renditions.map(({ name, lowest }, index) => {
      const isLowest = index === 0 || lowest;
      const share = isLowest ? 0 : index === cutIndex ? line.shed_share : Number(index > cutIndex);
      return createStep(name, share, index === cutIndex && index > 0, isLowest ? "never shed" : `${formatShare(share)} shed`);
    });
    if (line.has_economy) {
      steps.push(createStep("Economy", economyShare, economyShare > 0 && economyShare < 1, `${formatShare(economyShare)} switched`));
    }
    const heading = protectedCount > 0 ? [createElement("small", {}, isProtected ? "Then the protected channels" : "First the unprotected channels")] : [];
    return [...heading, ...steps.reverse().flat()];
  }
  return createElement("div.ladder", {}, ...createSteps(false), ...(protectedCount > 0 ? createSteps(true) : []));
}

/** @type {(timeline: Timeline, name: string) => Element} */
function createRenditionChart(timeline, name) {
  /** @param {Sample} sample */
  const getCounts = (sample) => sample.renditions.find((counts) => counts.name === name) ?? { name, published: 0, shed: 0, missed: 0, input_errors: 0, not_applicable: 0 };
  const { published, total, notApplicable, period } = countRecentEntries(timeline, name);
  return createElement("div", {},
    createElement("div.caption", {},
      createElement("strong", {}, name),
      createElement("small", {}, total > 0 ? `${formatShare(published / total)} published ${period}` : notApplicable > 0 && "not applicable: no source is larger")),
    createChart(timeline, {
      label: `Outcomes of ${name} over time`,
      unit: `segments per ${timeline.interval_seconds} s`,
      areas: [
        { color: "published", getValue: (sample) => getCounts(sample).published },
        { color: "shed", getValue: (sample) => getCounts(sample).shed },
        { color: "missed", getValue: (sample) => getCounts(sample).missed },
        { color: "input", getValue: (sample) => getCounts(sample).input_errors },
      ],
      describeSample(sample) {
        const counts = getCounts(sample);
        return `${counts.published} published, ${counts.shed} shed, ${counts.missed} missed, ${formatQuantity(counts.input_errors, "input error")}`;
      },
    }));
}

/** @param {Server} server */
function createServerState({ state, error }) {
  const color = state === "live" ? "published" : state === "draining" ? "shed" : "missed";
  return createElement(`span.state.${color}`, { title: error ?? "" }, state === "live" ? "Up" : state[0].toUpperCase() + state.slice(1));
}

/** @param {Status} status */
function createServerTable(status) {
  /** @param {Server} server */
  const describeRoles = ({ name, zone }) => [zone, name === status.controller && "controller"].filter(Boolean).join(" · ");
  return createTable([
    { title: "Name", createCell: (server) => [server.name, createElement("small", {}, describeRoles(server))] },
    { title: "State", createCell: createServerState },
    { title: "Shards", isNumber: true, createCell: (server) => formatCount(server.shard_count) },
    { title: "Workers", isNumber: true, createCell: (server) => formatCount(server.worker_count) },
  ], status.servers.toSorted((a, b) => a.name.localeCompare(b.name, "en-US", { numeric: true })), "No server is known yet.");
}

/** @param {Member} member */
const createMemberState = ({ state, error }) =>
  createElement(`span.state.${state === "running" ? "published" : state === "starting" ? "shed" : "missed"}`, { title: error ?? "" }, state);

/** @param {Status} status */
const createMemberTable = ({ metadata }) => createTable([
  { title: "Name", createCell: ({ name }) => name },
  { title: "State", createCell: createMemberState },
  { title: "Role", createCell: ({ role }) => role },
], metadata.members, "No member is known.");

/** @param {Status} status */
const createPoolTable = ({ pools }) => createTable([
  { title: "Name", createCell: (pool) => [pool.name, pool.disabled && createElement("small.text.missed", {}, "disabled")] },
  { title: "Workers", isNumber: true, createCell: (pool) => formatCount(pool.worker_count) },
  { title: "Slots", isNumber: true, createCell: (pool) => formatCount(pool.slot_count) },
  { title: "Capacity", isNumber: true, createCell: (pool) => formatWork(pool.capacity) },
], pools, "No pool exists. A join token creates one.");

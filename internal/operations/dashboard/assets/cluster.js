// The panels that show the cluster's status and history.

import { createChart } from "./chart.js";
import { countRecentEntries, countWorkers, describeCutLine, diagnoseCluster } from "./diagnosis.js";
import { createElement, createNotice, createTable, setContent } from "./dom.js";
import { formatCount, formatQuantity, formatShare, formatWork } from "./format.js";

/** @import { Sample, Server, Status, Timeline } from "./api.js" */

/** @type {(status: Status, timeline: Timeline) => void} */
export function renderCluster(status, timeline) {
  setContent("identity", `cluster ${status.cluster_id} · ${status.encoder} encoder · served by ${status.server}`);
  setContent("notices", ...diagnoseCluster(status, timeline).map(createNotice));
  setContent("figures", ...createFigures(status, timeline));
  setContent("capacity", createCapacityChart(timeline));
  setContent("cut-line", createLadder(status), createElement("p.muted", {}, describeCutLine(status)));
  setContent("renditions", ...status.renditions.map(({ name }, index) => createRenditionChart(timeline, name, index)).reverse());
  setContent("servers", createServerTable(status));
  setContent("pools", createPoolTable(status));
}

/** @type {(status: Status, timeline: Timeline) => Element[]} */
function createFigures(status, timeline) {
  const servers = status.servers;
  const slotCount = status.pools.reduce((sum, pool) => sum + pool.slot_count, 0);
  const recent = countRecentEntries(timeline);
  return [
    ["Live channels", formatCount(status.channels.live), `of ${formatCount(status.channels.total)}`],
    ["Workers", formatCount(countWorkers(status)), formatQuantity(slotCount, "slot")],
    ["Capacity", formatWork(status.capacity), status.demand > 0 ? `${formatShare(status.capacity / status.demand)} of the demand` : "no demand"],
    ["Demand", formatWork(status.demand), "full ladder, weighted by cost"],
    ["Missed deadlines", formatShare(recent.missedShare), `${formatQuantity(recent.missed, "segment")} in the last minute`],
    ["Servers", `${servers.filter((server) => server.live).length} of ${servers.length}`, status.has_quorum ? "with quorum" : "no quorum"],
  ].map(([title, value, note]) =>
    createElement("div.card", {}, createElement("span.muted", {}, title), createElement("strong", {}, value), createElement("small", {}, note)));
}

/** @param {Timeline} timeline */
const createCapacityChart = (timeline) => createChart(timeline, {
  label: "Capacity and demand over time, in cost-weighted pixels per second",
  areas: [
    { color: "published", getValue: (sample) => sample.admitted },
    { color: "shed", getValue: (sample) => Math.max(0, sample.demand - sample.admitted) },
  ],
  line: { color: "capacity", getValue: (sample) => sample.capacity },
  describeSample: ({ capacity, demand, admitted, worker_count: workerCount }) =>
    `Capacity ${formatWork(capacity)} from ${formatQuantity(workerCount, "worker")}\nDemand ${formatWork(demand)}\nAdmitted ${formatWork(admitted)}`,
});

/** @param {Status} status */
function createLadder({ renditions, cut_line: line }) {
  const cutIndex = line.rendition ? renditions.findIndex(({ name }) => name === line.rendition) : renditions.length;
  const rows = renditions.map(({ name }, index) => {
    const shedShare = index === cutIndex ? line.shed_share : Number(index > cutIndex);
    return [
      createElement("strong", {}, name),
      createElement("div.bar", {}, createElement(index === cutIndex ? "div.cut" : "div", { "--share": `${100 * shedShare}%` })),
      createElement("span.number.muted", {}, index === 0 ? "never shed" : `${formatShare(shedShare)} shed`),
    ];
  });
  return createElement("div.ladder", {}, ...rows.reverse().flat());
}

/** @type {(timeline: Timeline, name: string, index: number) => Element} */
function createRenditionChart(timeline, name, index) {
  /** @param {Sample} sample */
  const getCounts = (sample) => sample.renditions[index];
  const { published, total } = countRecentEntries(timeline, name);
  return createElement("div", {},
    createElement("div.caption", {},
      createElement("strong", {}, name),
      total > 0 && createElement("small", {}, `${formatShare(published / total)} published in the last minute`)),
    createChart(timeline, {
      label: `Outcomes of ${name} over time`,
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
function createServerState({ live, error, disk_failing: isDiskFailing, draining }) {
  const [color, label] = !live ? ["missed", "Down"] : error ? ["missed", "Unreachable"] : isDiskFailing ? ["missed", "Disk failing"]
    : draining ? ["shed", "Draining"] : ["published", "Up"];
  return createElement(`span.state.${color}`, { title: error ?? "" }, label);
}

/** @param {Status} status */
function createServerTable({ servers, controller }) {
  /** @param {Server} server */
  const describeRoles = ({ name, zone, etcd_role: role }) => [zone, role && `etcd ${role}`, name === controller && "controller"].filter(Boolean).join(" · ");
  return createTable([
    { title: "Name", createCell: (server) => [server.name, createElement("small", {}, describeRoles(server))] },
    { title: "State", createCell: createServerState },
    { title: "Shards", isNumber: true, createCell: (server) => formatCount(server.shard_count) },
    { title: "Workers", isNumber: true, createCell: (server) => formatCount(server.worker_count) },
  ], servers.toSorted((a, b) => a.name.localeCompare(b.name, "en-US", { numeric: true })), "No server is registered.");
}

/** @param {Status} status */
const createPoolTable = ({ pools }) => createTable([
  { title: "Name", createCell: (pool) => [pool.name, pool.disabled && createElement("small.text.missed", {}, "disabled")] },
  { title: "Workers", isNumber: true, createCell: (pool) => formatCount(pool.worker_count) },
  { title: "Slots", isNumber: true, createCell: (pool) => formatCount(pool.slot_count) },
  { title: "Capacity", isNumber: true, createCell: (pool) => formatWork(pool.capacity) },
], pools, "No pool exists. A join token creates one.");

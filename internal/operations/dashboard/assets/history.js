// A channel's last 15 minutes: a time axis for each playlist, and the periods in which something was missing.

import { getOutcome } from "./diagnosis.js";
import { createElement, createNotice, createTable } from "./dom.js";
import { formatList, formatQuantity, formatTime } from "./format.js";

/**
 * @import { ChannelHistory, Run } from "./api.js"
 * @import { Child } from "./dom.js"
 * @typedef {{start: string, end: string, name: string, color: string, text: string}} Period
 */

const SOURCE_NAME = "source";
const SEGMENT_DURATION_MS = 4000;

/** @type {(start: string, end: string) => string} */
const formatPeriod = (start, end) => [...new Set([start, end])].map((time) => formatTime(new Date(time))).join(" to ");

/** @param {Run} run */
function describeRun(run) {
  const { label, cause } = getOutcome(run);
  return `${formatQuantity(run.count, "segment")} from no. ${run.first_sequence} ${label}${cause && `: ${cause}`}.${run.fallback ? ` Viewers got ${run.fallback}.` : ""}`;
}

/**
 * Lists the gaps, the breaks between the source's runs, and what is not on record, newest first.
 * @type {(history: ChannelHistory) => Period[]}
 */
function listProblemPeriods({ runs, unrecorded = [] }) {
  const gaps = runs.filter(({ state }) => state === "gap")
    .map((run) => ({ start: run.first_time, end: run.last_time, name: run.name, color: getOutcome(run).color, text: describeRun(run) }));
  const sources = runs.filter(({ name }) => name === SOURCE_NAME);
  const breaks = sources.slice(1).flatMap((run, index) => {
    const previous = sources[index];
    const period = { start: previous.last_time, end: run.first_time, name: SOURCE_NAME };
    const isAdjacent = run.first_sequence === previous.first_sequence + previous.count;
    const durationMs = Date.parse(period.end) - Date.parse(period.start);
    return isAdjacent && durationMs > 2 * SEGMENT_DURATION_MS ? [{ ...period, color: "missed", text: `No segment was saved for ${durationMs / 1000} s.` }] : [];
  });
  const holes = unrecorded.map(({ after, before, name, description }) => ({ start: after, end: before, name, color: "inactive", text: description }));
  return [...gaps, ...breaks, ...holes].sort((a, b) => Date.parse(b.end) - Date.parse(a.end));
}

/** @type {(history: ChannelHistory, names: string[]) => Element} */
function createTracks({ from, to, runs }, names) {
  const [start, end] = [Date.parse(from), Date.parse(to)];
  /** @param {number} time */
  const getPercent = (time) => (100 * Math.max(0, time - start)) / (end - start);
  /** @param {Run} run */
  function createBar(run) {
    const [left, right] = [getPercent(Date.parse(run.first_time) - SEGMENT_DURATION_MS), getPercent(Date.parse(run.last_time))];
    return createElement(`span.${getOutcome(run).color}`, {
      "--left": `${left}%`, "--width": `${right - left}%`, title: `${formatPeriod(run.first_time, run.last_time)}\n${describeRun(run)}`,
    });
  }
  return createElement("div.tracks", {},
    ...names.flatMap((name) => [createElement("strong", {}, name), createElement("div.track", {}, ...runs.filter((run) => run.name === name).map(createBar))]),
    createElement("div.times", {}, ...[0, 1, 2, 3].map((step) => createElement("small", {}, formatTime(new Date(start + (step * (end - start)) / 3))))));
}

/** @type {(history: ChannelHistory) => Child[]} */
export function createHistory(history) {
  const { runs, missing_servers: missingServers, segments_error: segmentsError } = history;
  return [
    missingServers && createNotice({ color: "shed", title: "May be incomplete.", text: `No answer from ${formatList(missingServers)}.` }),
    runs.length > 0 && createTracks(history, [SOURCE_NAME, ...history.renditions.toReversed()]),
    createElement("div.periods", {}, createTable([
      { title: "Time", createCell: ({ start, end }) => formatPeriod(start, end) },
      { title: "Playlist", createCell: ({ name, color }) => createElement(`span.state.${color}`, {}, name) },
      { title: "What happened", createCell: ({ text }) => text },
    ], listProblemPeriods(history), runs.length === 0 ? "No segment is on record."
      : segmentsError ? `No gap and no interruption until ${formatTime(new Date(runs.map((run) => run.last_time).sort().at(-1) ?? ""))}. Later segments are unknown.` : "No gap and no interruption.")),
  ];
}

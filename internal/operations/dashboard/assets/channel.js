// The panel that shows one channel, and the parts of it that the channel list shares.

import { describeEntry, diagnoseGaps, getOutcome } from "./diagnosis.js";
import { createElement, createNotice } from "./dom.js";
import { formatCount, formatQuantity } from "./format.js";
import { createHistory } from "./history.js";
import { createThumbnail } from "./thumbnails.js";

/**
 * @import { Channel, ChannelDetail, ChannelHistory, Health, Input, Segment } from "./api.js"
 * @import { Child, Notice } from "./dom.js"
 */

/** @param {Channel & {silence_seconds?: number, segments_error?: string}} channel */
export function createChannelState({ disabled, live, silence_seconds: silenceSeconds, segments_error: segmentsError }) {
  const [color, label] = disabled ? ["missed", "Disabled"] : live && segmentsError ? ["inactive", "Unknown"]
    : live && silenceSeconds ? ["missed", "No input"] : live ? ["published", "Live"] : ["inactive", "Offline"];
  return createElement(`span.state.${color}`, {}, label);
}

/** @param {string} time */
const formatDate = (time) => new Date(time).toLocaleString("en-US", { dateStyle: "medium", timeStyle: "medium", hourCycle: "h23" });

/**
 * Explains why a channel is offline: the end of its last broadcast, and a publisher that saved no segment.
 * @type {(channel: ChannelDetail) => Notice[]}
 */
function diagnoseOfflineChannel({ broadcast, end_reason: endReason, last_disconnect: disconnect }) {
  const endDate = disconnect?.broadcast && disconnect.broadcast === broadcast ? ` ${formatDate(disconnect.time)}` : "";
  return [
    endReason ? [{ color: "inactive", title: `Ended${endDate}:`, text: endReason }] : [],
    disconnect && !disconnect.broadcast ? [{ color: "inactive", title: `Last disconnect ${formatDate(disconnect.time)}:`, text: disconnect.reason }] : [],
  ].flat();
}

/**
 * Lists what is wrong with the channel now.
 * @type {(channel: ChannelDetail) => Notice[]}
 */
export function diagnoseChannel(channel) {
  const warnings = channel.live ? channel.input?.warnings ?? [] : [];
  return [
    channel.silence_seconds ? [{ color: "missed", title: "Publisher silent:", text: `no segment for ${channel.silence_seconds} s. The broadcast ends unless it returns.` }] : [],
    channel.segments_error ? [{ color: "missed", title: "Segments unknown:", text: "the channel's shard has no owner that answers." }] : diagnoseGaps(channel),
    warnings.map((text) => ({ color: "input", title: "Input warning:", text })),
    channel.live ? [] : diagnoseOfflineChannel(channel),
  ].flat();
}

/**
 * Draws one row for each rendition, highest first, and one column for each segment, oldest first.
 * @type {(segments: Segment[], isLarge: boolean) => Element}
 */
export function createSegmentGrid(segments, isLarge) {
  // A new broadcast may have another number of renditions than the one before it.
  const names = [...new Set(segments.flatMap((segment) => segment.renditions.map(({ name }) => name)))].reverse();
  /** @type {(segment: Segment, name: string) => Element} */
  function createCell({ sequence, renditions }, name) {
    const entry = renditions.find((candidate) => candidate.name === name);
    if (!entry) {
      return createElement("span");
    }
    const { color, label } = getOutcome(entry);
    return createElement(`span.cell.${color}`, { title: `Segment ${sequence}\n${describeEntry(entry)}` }, isLarge && entry.state === "gap" && label);
  }
  return createElement(isLarge ? "div.segments.large" : "div.segments", { "--column-count": segments.length },
    ...names.flatMap((name) => [isLarge && createElement("strong", {}, name), ...segments.map((segment) => createCell(segment, name))]),
    ...(isLarge ? ["", ...segments.map(({ sequence }) => String(sequence))].map((text) => createElement("small", {}, text)) : []));
}

/** @type {(input: Input) => [string, Child][]} */
const listInputProperties = (input) => [
  ["Publisher", `${input.protocol} through ${input.server}`],
  ["Video", `${input.width}×${input.height}, ${formatCount(input.frame_rate)} fps, ${input.video_codec}`],
  ["Audio", input.audio_codec ?? "none"],
  ["Bitrate", `${(input.bitrate / 1e6).toFixed(2)} Mbit/s`],
  ["Speed", input.slow_arrival_rate ? `${input.slow_arrival_rate.toFixed(2)} of real time` : ""],
  ["Keyframe interval", `${input.keyframe_interval_is_minimum ? "at least " : ""}${input.keyframe_interval_seconds.toFixed(2)} s`],
];

/** @type {(properties: [string, Child][]) => Element} */
const createPropertyList = (properties) => createElement("dl", {},
  ...properties.filter(([, value]) => value).flatMap(([name, value]) => [createElement("dt", {}, name), createElement("dd", {}, value)]));

/** @type {(channel: ChannelDetail, history: ChannelHistory, health?: Health) => Child[]} */
export function createChannelDetail(channel, history, health) {
  const { input, segments, last_disconnect: disconnect } = channel;
  const isOfEarlierBroadcast = disconnect?.broadcast && channel.broadcast && disconnect.broadcast !== channel.broadcast;
  return [
    createElement("div", {}, ...diagnoseChannel(channel).map(createNotice)),
    createElement("div", {}, createThumbnail(channel, true)),
    createPropertyList([
      ["State", createChannelState(channel)],
      ["Viewers", formatCount(channel.viewers)],
      ["Priority", `${channel.priority}${channel.protected ? ", protected" : ""}`],
      ["Playback", channel.playback_policy === "signed" && "needs a token"],
      ["Broadcast", channel.broadcast],
      ["Health", !!health?.measured_seconds && `${health.state}: ${health.arrival_rate.toFixed(2)} of real time, ${formatCount(health.frame_rate)} fps, `
        + `${formatQuantity(health.dropped_frames, "dropped frame")} in ${Math.round(health.measured_seconds)} s`],
      ["Started", channel.started_at && formatDate(channel.started_at)],
      ["Ladder", channel.live && channel.broadcast_ladder && channel.broadcast_ladder !== channel.ladder ? `${channel.broadcast_ladder}; next broadcast: ${channel.ladder}` : channel.ladder],
      ["Bitrate limit", channel.max_bitrate > 0 && `${(channel.max_bitrate / 1e6).toFixed(2)} Mbit/s`],
      ["Last disconnect", disconnect && `${formatDate(disconnect.time)}${isOfEarlierBroadcast ? ", of an earlier broadcast" : ""}: ${disconnect.reason}`],
    ]),
    createElement("h3", {}, channel.live ? "Input" : "Last input"),
    input ? createPropertyList(listInputProperties(input)) : createElement("p.muted", {}, "Nothing has been received."),
    createElement("h3", {}, "Recent segments"),
    segments.length > 0 ? createSegmentGrid(segments, true) : createElement("p.muted", {}, channel.segments_error ? "Unknown." : "None."),
    createElement("h3", {}, "Last 15 minutes"),
    ...createHistory(history),
  ];
}

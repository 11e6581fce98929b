// A channel's newest recordings, clips and evidence of bans.

import { fetchRecordings } from "./api.js";
import { createElement, createTable } from "./dom.js";

/** @import {Recording} from "./api.js" */
/** @import {Child} from "./dom.js" */

const ROW_LIMIT = 5;
const LIST_TITLES = { recordings: "Recordings", clips: "Clips", evidence: "Evidence of bans" };

/** @param {number} seconds */
const formatDuration = (seconds) => `${Math.floor(seconds / 3600)}:${new Date(seconds * 1000).toISOString().slice(14, 19)}`;

/** @param {Recording} item */
const describeState = (item) => [item.state, item.gap_seconds && `${formatDuration(item.gap_seconds)} lost`, item.withdrawn && "hidden by a ban"].filter(Boolean).join(", ");

/** @param {Recording} item */
const createLink = (item) => (item.playlist_url && !item.withdrawn
  ? createElement("a", { href: `/watch/${encodeURIComponent(item.channel)}?recording=${encodeURIComponent(item.id)}`, target: "_blank" }, item.id)
  : item.id);

/**
 * Returns a heading and a table for each list that is not empty.
 * @type {(name: string, signal: AbortSignal) => Promise<Child[]>}
 */
export async function loadRecordingTables(name, signal) {
  const tables = await Promise.all(Object.entries(LIST_TITLES).map(async ([list, title]) => {
    const page = await fetchRecordings(name, list, ROW_LIMIT, signal);
    return page[list].length === 0 ? [] : [
      createElement("h3", {}, page.next ? `${title}, newest ${ROW_LIMIT}` : title),
      createTable([
        { title: "ID", createCell: createLink },
        { title: "Started", createCell: (item) => new Date(item.started_at).toLocaleString("en-US", { hourCycle: "h23" }) },
        { title: "Duration", isNumber: true, createCell: (item) => formatDuration(item.duration_seconds) },
        { title: "State", createCell: describeState },
      ], page[list], "", (item) => item.id),
    ];
  }));
  return tables.flat();
}

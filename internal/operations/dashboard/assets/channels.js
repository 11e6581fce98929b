// The channel list. The server searches, sorts and pages, so the browser's work does not depend on the channel count.

import { fetchChannel, fetchChannels } from "./api.js";
import { createChannelState, createSegmentGrid, diagnoseChannel } from "./channel.js";
import { createElement, createTable, getElement, setContent } from "./dom.js";
import { formatCount } from "./format.js";

/** @import { Channel, ChannelDetail, ChannelPage } from "./api.js" */

const PAGE_SIZE = 15;
const SEARCH_DELAY_MS = 60;

const form = /** @type {HTMLFormElement} */ (getElement("channel-query"));
/** @type {string[]} The cursor of each page after the first, up to the current one. */
let cursors = [];
/** @type {string | undefined} Undefined on the last page, and while another page is loading. */
let nextCursor;
/** @type {Map<string, ChannelDetail>} The details of the current page, by channel name. */
let details = new Map();

/** @param {() => void} reload Called when the query or the page has changed. */
export function connectChannelControls(reload) {
  let timer = 0;
  /** @type {(newCursors: string[], delayMs?: number) => void} */
  function selectPage(newCursors, delayMs = 0) {
    [cursors, nextCursor] = [newCursors, undefined];
    clearTimeout(timer);
    timer = setTimeout(reload, delayMs);
  }
  form.addEventListener("submit", (event) => event.preventDefault());
  form.addEventListener("input", () => selectPage([], SEARCH_DELAY_MS));
  getElement("previous-page").addEventListener("click", () => selectPage(cursors.slice(0, -1)));
  getElement("next-page").addEventListener("click", () => nextCursor && selectPage([...cursors, nextCursor]));
}

/** @param {AbortSignal} signal */
export async function refreshChannels(signal) {
  const query = new URLSearchParams({ limit: String(PAGE_SIZE), after: cursors.at(-1) ?? "" });
  for (const [name, value] of new FormData(form)) {
    if (value) {
      query.set(name, String(value).trim());
    }
  }
  const page = await fetchChannels(query, signal);
  nextCursor = page.next;
  renderPage(page);
  // A failure, such as for a channel that has just been deleted, leaves only that row without details.
  const results = await Promise.allSettled(page.channels.map(({ name }) => fetchChannel(name, signal)));
  signal.throwIfAborted();
  details = new Map(results.flatMap((result) => (result.status === "fulfilled" ? [[result.value.name, result.value]] : [])));
  renderPage(page);
}

/** @param {Channel} channel */
function createDiagnosis({ name }) {
  const detail = details.get(name);
  const notices = detail ? diagnoseChannel(detail) : [];
  if (detail?.live && notices.length === 0) {
    return createElement("span.muted", {}, "Full ladder");
  }
  return notices.map(({ color, title, text }) => createElement("div", {}, createElement(`strong.text.${color}`, {}, title), " ", text));
}

/** @param {ChannelPage} page */
function renderPage({ channels, total, next }) {
  setContent("channels", createTable([
    { title: "Name", createCell: ({ name }) => createElement("a", { href: `#${new URLSearchParams({ channel: name })}` }, name) },
    { title: "State", createCell: createChannelState },
    { title: "Viewers", isNumber: true, createCell: ({ viewers }) => formatCount(viewers) },
    { title: "Recent segments", createCell: ({ name }) => createSegmentGrid(details.get(name)?.segments ?? [], false) },
    { title: "Renditions", createCell: createDiagnosis },
  ], channels, "No channel matches."));
  const offset = cursors.length * PAGE_SIZE;
  setContent("channel-range", channels.length > 0 && `${formatCount(offset + 1)}–${formatCount(offset + channels.length)} of ${formatCount(total)}`);
  getElement("previous-page").toggleAttribute("disabled", cursors.length === 0);
  getElement("next-page").toggleAttribute("disabled", !next);
}

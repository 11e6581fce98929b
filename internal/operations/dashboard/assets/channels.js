// The channel list. The server searches, sorts and pages, so the browser's work does not depend on the channel count.

import { fetchChannel, fetchChannels, fetchLadders } from "./api.js";
import { createChannelState, createSegmentGrid, diagnoseChannel } from "./channel.js";
import { describeEconomy } from "./diagnosis.js";
import { createElement, createTable, getElement, setContent } from "./dom.js";
import { formatCount } from "./format.js";
import { buildAddress, readFragment, updateFragment } from "./fragment.js";
import { clearThumbnails, createThumbnail, refreshThumbnails } from "./thumbnails.js";

/** @import { Channel, ChannelDetail, ChannelPage, Status } from "./api.js" */

const PAGE_SIZE = 15;
const SEARCH_DELAY_MS = 60;

const form = /** @type {HTMLFormElement} */ (getElement("channel-query"));
const controls = /** @type {(HTMLInputElement | HTMLSelectElement)[]} */ ([...form.elements]);
/** @type {string | undefined} Undefined on the last page, and while another page is loading. */
let nextCursor;
/** @type {Map<string, ChannelDetail>} The details of the current page, by channel name. */
let details = new Map();
/** @type {Status | undefined} */
let clusterStatus;

/** @param {Status} status Its cut line applies from the list's next refresh. */
export function setClusterStatus(status) {
  clusterStatus = status;
}

/** Returns the cursor of each page after the first, up to the current one. */
const getCursors = () => readFragment().getAll("after");

export function clearChannelDetails() {
  details.clear();
  clearThumbnails();
}

/** @param {() => void} reload Called when the query or the page has changed. */
export function connectChannelControls(reload) {
  let timer = 0;
  /** @type {(cursors: string[], delayMs?: number) => void} */
  function selectPage(cursors, delayMs = 0) {
    nextCursor = undefined;
    updateFragment({ ...Object.fromEntries(controls.map(({ name, value }) => [name, value])), after: cursors });
    clearTimeout(timer);
    timer = setTimeout(reload, delayMs);
  }
  form.addEventListener("submit", (event) => event.preventDefault());
  form.addEventListener("input", () => selectPage([], SEARCH_DELAY_MS));
  getElement("previous-page").addEventListener("click", () => selectPage(getCursors().slice(0, -1)));
  getElement("next-page").addEventListener("click", () => nextCursor && selectPage([...getCursors(), nextCursor]));
}

/**
 * The fragment holds the query, so that it outlasts a reload and can be shared.
 * @type {(signal: AbortSignal) => Promise<void>}
 */
export async function refreshChannels(signal) {
  const query = new URLSearchParams({ limit: String(PAGE_SIZE), sort: "viewers", after: getCursors().at(-1) ?? "" });
  for (const control of controls) {
    const value = readFragment().get(control.name) ?? "";
    if (control.value !== value) {
      control.value = value;
    }
    if (value) {
      query.set(control.name, value.trim());
    }
  }
  const page = await fetchChannels(query, signal);
  signal.throwIfAborted();
  if (page.channels.length === 0 && getCursors().length > 0) {
    updateFragment({ after: getCursors().slice(0, -1) });
    return refreshChannels(signal);
  }
  nextCursor = page.next;
  renderPage(page);
  // A failure, such as for a channel that has just been deleted, leaves only that row without details.
  const [results] = await Promise.all([Promise.allSettled(page.channels.map(({ name }) => fetchChannel(name, signal))), refreshThumbnails(page.channels, signal)]);
  signal.throwIfAborted();
  details = new Map(results.flatMap((result) => (result.status === "fulfilled" ? [[result.value.name, result.value]] : [])));
  renderPage(page);
}

/** @type {(signal: AbortSignal) => Promise<void>} */
export async function refreshLadders(signal) {
  const { ladders } = await fetchLadders(signal);
  signal.throwIfAborted();
  setContent("ladders", createTable([
    { title: "Name", createCell: ({ name }) => name },
    { title: "Renditions", createCell: ({ renditions }) => renditions.map(({ name, audio_only: isAudio }) => (isAudio ? `${name} (no video)` : name)).join(", ") },
  ], ladders, "No ladder exists."));
}

/** @param {Channel} channel */
function createDiagnosis({ name }) {
  const detail = details.get(name);
  const notices = detail ? diagnoseChannel(detail) : [];
  if (detail?.live && notices.length === 0) {
    const isCapped = detail.segments.at(-1)?.renditions.some(({ state }) => state === "not_applicable");
    const economy = clusterStatus && describeEconomy(detail, clusterStatus);
    return createElement("span.muted", {}, isCapped ? "Full ladder up to the source's size" : "Full ladder", economy && createElement("strong.text.shed", {}, `, ${economy}`));
  }
  return notices.map(({ color, title, text }) => createElement("div", {}, createElement(`strong.text.${color}`, {}, title), " ", text));
}

/** @param {ChannelPage} page */
function renderPage({ channels, total, next }) {
  setContent("channels", createTable([
    { title: "Name", createCell: ({ name, protected: isProtected }) =>
      [createElement("a", { href: buildAddress({ channel: name }) }, name), isProtected && createElement("small", {}, "protected")] },
    { title: "Picture", createCell: (channel) => createThumbnail(channel, false) },
    { title: "State", createCell: (channel) => createChannelState({ ...details.get(channel.name), ...channel }) },
    { title: "Viewers", isNumber: true, createCell: ({ viewers }) => formatCount(viewers) },
    { title: "Recent segments", createCell: ({ name }) => createSegmentGrid(details.get(name)?.segments ?? [], false) },
    { title: "Renditions", createCell: createDiagnosis },
  ], channels, "No channel matches.", ({ name }) => name));
  const cursors = getCursors();
  const offset = cursors.length * PAGE_SIZE;
  setContent("channel-range", channels.length > 0 && `${formatCount(offset + 1)}–${formatCount(offset + channels.length)} of ${formatCount(total)}`);
  getElement("previous-page").toggleAttribute("disabled", cursors.length === 0);
  getElement("next-page").toggleAttribute("disabled", !next);
}

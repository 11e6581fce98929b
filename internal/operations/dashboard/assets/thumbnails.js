// The pictures of the channels on the page. An img element cannot send the operator's token, so each is fetched and shown from memory.

import { fetchThumbnail } from "./api.js";
import { createElement } from "./dom.js";

/** @import { Channel } from "./api.js" */

const REFRESH_INTERVAL_MS = 3500;
/** After this time without a refresh, a channel has left the page. */
const EXPIRY_MS = 30000;

/** @type {Map<string, {url: string, fetchedAt: number}>} By channel name. */
const thumbnails = new Map();

/** @param {string} name */
function deleteThumbnail(name) {
  URL.revokeObjectURL(thumbnails.get(name)?.url ?? "");
  thumbnails.delete(name);
}

export const clearThumbnails = () => [...thumbnails.keys()].forEach(deleteThumbnail);

/**
 * A failure leaves that channel without a picture.
 * @type {(channels: Channel[], signal: AbortSignal) => Promise<void>}
 */
export async function refreshThumbnails(channels, signal) {
  const getAge = (/** @type {string} */ name) => performance.now() - (thumbnails.get(name)?.fetchedAt ?? -Infinity);
  [...thumbnails.keys()].filter((name) => getAge(name) > EXPIRY_MS).forEach(deleteThumbnail);
  await Promise.all(channels.filter(({ name, live }) => live && getAge(name) > REFRESH_INTERVAL_MS).map(async ({ name }) => {
    const picture = await fetchThumbnail(name, signal).catch(() => undefined);
    if (!signal.aborted) {
      deleteThumbnail(name);
      picture && thumbnails.set(name, { url: URL.createObjectURL(picture), fetchedAt: performance.now() });
    }
  }));
}

/** @type {(channel: Channel, isLarge: boolean) => Element | false} */
export function createThumbnail({ name, live }, isLarge) {
  const url = live && thumbnails.get(name)?.url;
  return !!url && createElement(isLarge ? "img.thumbnail.large" : "img.thumbnail", { src: url, alt: `Picture of ${name}` });
}

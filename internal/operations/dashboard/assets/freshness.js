import { createNotice, getElement, setContent } from "./dom.js";
import { formatAge, formatTime } from "./format.js";

/** Dims and dates a part of the page while its figures are outdated. */
export class Freshness {
  #contentId;
  #noticeId;
  /** @type {Date | undefined} */
  #currentAt;

  /**
   * @param {string} contentId The element that gets the class "stale".
   * @param {string} noticeId The element that says why.
   */
  constructor(contentId, noticeId) {
    this.#contentId = contentId;
    this.#noticeId = noticeId;
  }

  /** Forgets the figures' date, once they have been removed. */
  reset() {
    this.#currentAt = undefined;
    getElement(this.#contentId).classList.remove("stale");
    setContent(this.#noticeId);
  }

  markCurrent(ageSeconds = 0) {
    this.reset();
    this.#currentAt = new Date(Date.now() - 1000 * ageSeconds);
  }

  /** @type {(title: string, reason: string) => void} */
  markStale(title, reason) {
    const time = this.#currentAt;
    const date = time ? ` What is dimmed was last current at ${formatTime(time)} (${formatAge((Date.now() - time.getTime()) / 1000)}).` : "";
    getElement(this.#contentId).classList.add("stale");
    setContent(this.#noticeId, createNotice({ color: "missed", title, text: reason + date }));
  }
}

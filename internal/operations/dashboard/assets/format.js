// Formats numbers for display. The page is in English, so the locale is fixed.

/** @param {number} value */
export const formatCount = (value) => value.toLocaleString("en-US");

/** @type {(count: number, noun: string) => string} */
export const formatQuantity = (count, noun) => `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;

/** @param {number} value */
export const formatCompact = (value) => value.toLocaleString("en-US", { notation: "compact", maximumSignificantDigits: 3 }).replace("B", "G");

/** @param {number} value Cost-weighted pixels per second. */
export const formatWork = (value) => `${formatCompact(value).replace(/[KMGT]?$/, " $&")}px/s`;

/**
 * Keeps two digits of a small share, so that it is not rounded to 0%.
 * @param {number} share
 */
export const formatShare = (share) =>
  share.toLocaleString("en-US", share < 0.1 ? { style: "percent", maximumSignificantDigits: 2 } : { style: "percent" });

/** @param {number} seconds */
export function formatAge(seconds) {
  const [minuteCount, secondCount] = [Math.floor(Math.round(seconds) / 60), Math.round(seconds) % 60];
  const parts = [minuteCount && `${minuteCount} min`, secondCount && `${secondCount} s`].filter(Boolean);
  return parts.length > 0 ? `${parts.join(" ")} ago` : "now";
}

/** @param {Date} time Is shown in the browser's time zone. */
export const formatTime = (time) => time.toLocaleTimeString("en-US", { hourCycle: "h23" });

/** @param {string[]} names */
export const formatList = (names) => new Intl.ListFormat("en-US").format(names);

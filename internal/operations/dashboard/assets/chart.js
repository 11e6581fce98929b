// Time charts. The x unit of the SVG is one second, with the newest sample at 0.

import { createElement } from "./dom.js";
import { formatAge, formatCompact } from "./format.js";

/**
 * @import { Sample, Timeline } from "./api.js"
 * @typedef {{color: string, getValue: (sample: Sample) => number}} Series
 */

const VIEW_HEIGHT = 100;

/**
 * Returns a round number, at least value, whose half is round too.
 * @param {number} value
 */
function computeAxisLimit(value) {
  const magnitude = 10 ** Math.floor(Math.log10(Math.max(value, 1)));
  const factors = magnitude === 1 ? [2, 4, 6, 8, 10] : [1.2, 1.6, 2, 3, 4, 5, 6, 8, 10];
  return magnitude * (factors.find((factor) => factor * magnitude >= value) ?? 10);
}

/**
 * @param {Timeline} timeline
 * @param {object} options
 * @param {string} options.label The accessible name.
 * @param {string} options.unit Of the value axis.
 * @param {Series[]} options.areas Stacked from the bottom.
 * @param {Series} [options.line]
 * @param {(sample: Sample) => string} options.describeSample The tooltip.
 */
export function createChart({ samples, interval_seconds: interval }, { label, unit, areas, line, describeSample }) {
  /** @type {(sample: Sample, areaCount: number) => number} */
  const sumAreas = (sample, areaCount) => areas.slice(0, areaCount).reduce((sum, area) => sum + area.getValue(sample), 0);
  const limit = computeAxisLimit(1.02 * Math.max(0, ...samples.map((sample) => Math.max(sumAreas(sample, areas.length), line?.getValue(sample) ?? 0))));
  const newestAge = samples.at(-1)?.age_seconds ?? 0;
  const duration = 60 * Math.max(2, Math.ceil(((samples[0]?.age_seconds ?? 0) - newestAge) / 60));
  /** @param {Sample} sample */
  const getX = (sample) => newestAge - sample.age_seconds;
  /** @param {number} value */
  const getY = (value) => VIEW_HEIGHT * (1 - value / limit);

  // A sample covers the interval that ends at its time, so missing samples leave a visible hole.
  /** @type {(sample: Sample, bottom: number, top: number) => string} */
  const traceColumn = (sample, bottom, top) => `M${getX(sample)},${getY(bottom)}V${getY(top)}h${-interval * 0.88}V${getY(bottom)}Z`;
  const areaPaths = areas.map(({ color }, index) => createElement(`path.area.${color}`, {
    d: samples.map((sample) => traceColumn(sample, sumAreas(sample, index), sumAreas(sample, index + 1))).join(""),
  }));
  const linePath = line && createElement(`path.line.${line.color}`, {
    d: samples.map((sample, index) => `${samples[index - 1]?.age_seconds - sample.age_seconds < 2 * interval ? "L" : "M"}${getX(sample) - interval / 2},${getY(line.getValue(sample))}`).join(""),
  });
  const tooltips = samples.map((sample) => createElement("rect.tooltip", { x: getX(sample) - interval, width: interval, height: VIEW_HEIGHT },
    createElement("title", {}, `${formatAge(sample.age_seconds)}\n${describeSample(sample)}`)));

  const ticks = [0, limit / 2, limit];
  return createElement("div.chart", {},
    createElement("span.unit", {}, unit),
    createElement("div.axis.value", {}, ...ticks.map((tick) => createElement("span", {}, formatCompact(tick)))),
    createElement("svg", { viewBox: `${-duration} 0 ${duration} ${VIEW_HEIGHT}`, preserveAspectRatio: "none", role: "img", "aria-label": label },
      createElement("path.grid", { d: ticks.map((tick) => `M0,${getY(tick)}H${-duration}`).join("") }), ...areaPaths, linePath, ...tooltips),
    createElement("div.axis.time", {}, ...[duration, duration / 2, 0].map((age) => createElement("span", {}, formatAge(age)))));
}

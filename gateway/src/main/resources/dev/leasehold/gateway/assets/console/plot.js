import { createElement, formatContent } from "./dom.js";

const MIN_WINDOW_MS = 15_000;
/** A longer time without a sample interrupts the lines. */
const MAX_SAMPLE_INTERVAL_MS = 3500;
const HEIGHT = 148;
const AREA = { left: 40, top: 8, bottom: 128 };
const axisFormat = new Intl.NumberFormat("en-US", { notation: "compact" });

/**
 * Draws a line plot that ends at the present, with the current values as its legend. One unit is one pixel.
 *
 * @param {Element} container
 * @param {{ timeMillis: number }[]} samples Timed by `Date.now()`.
 * @param {Record<string, (sample: any) => number | undefined>} series Undefined interrupts a line.
 */
export function renderPlot(container, samples, series) {
  const nowMs = Date.now();
  const latest = samples.findLast((sample) => nowMs - sample.timeMillis <= MAX_SAMPLE_INTERVAL_MS);
  const windowMs = Math.max(MIN_WINDOW_MS, nowMs - (samples[0]?.timeMillis ?? nowMs));
  const right = container.clientWidth - 4;
  const getters = Object.values(series);
  const axisMaximum = roundUpAxis(
    Math.max(1, ...getters.flatMap((getValue) => samples.map((sample) => getValue(sample) ?? 0))),
  );
  /** @param {number} timeMillis */
  const computeX = (timeMillis) => right - ((nowMs - timeMillis) / windowMs) * (right - AREA.left);
  /** @param {number} value */
  const computeY = (value) => AREA.bottom - (value / axisMaximum) * (AREA.bottom - AREA.top);

  const plot = createSvgElement("svg", { height: HEIGHT, "aria-hidden": "true" });
  for (const value of [0, axisMaximum / 2, axisMaximum]) {
    const y = computeY(value);
    plot.append(
      createSvgElement("line", { x1: AREA.left, x2: right, y1: y, y2: y }),
      createSvgElement("text", { x: AREA.left - 6, y: y + 4, "text-anchor": "end" }, axisFormat.format(value)),
    );
  }
  plot.append(
    createSvgElement("text", { x: AREA.left, y: AREA.bottom + 15 }, `${Math.round(windowMs / 1000)} s ago`),
    createSvgElement("text", { x: right, y: AREA.bottom + 15, "text-anchor": "end" }, "now"),
  );
  getters.forEach((getValue, seriesIndex) => {
    const values = samples.map(getValue);
    /** @param {number} index */
    const startsLine = (index) =>
      values[index - 1] === undefined ||
      samples[index].timeMillis - samples[index - 1].timeMillis > MAX_SAMPLE_INTERVAL_MS;
    const commands = values.map((value, index) =>
      value === undefined
        ? ""
        : `${startsLine(index) ? "M" : "L"}${computeX(samples[index].timeMillis)},${computeY(value)}h0`,
    );
    plot.append(createSvgElement("path", { d: commands.join(""), class: `series-${seriesIndex}` }));
  });
  const legend = Object.entries(series).map(([name, getValue], index) =>
    createElement("span", [`${name} ${formatContent(latest && getValue(latest))}`], `series-${index}`),
  );
  container.replaceChildren(plot, createElement("div", legend, "legend"));
}

/** @param {number} value */
function roundUpAxis(value) {
  const magnitude = 10 ** Math.floor(Math.log10(value));
  return Math.ceil(value / magnitude) * magnitude;
}

/**
 * @param {string} tagName
 * @param {Record<string, string | number>} attributes
 */
function createSvgElement(tagName, attributes, text = "") {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tagName);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  element.textContent = text;
  return element;
}

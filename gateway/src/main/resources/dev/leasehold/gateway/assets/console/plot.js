import { createElement, formatContent } from "./dom.js";

const MIN_WINDOW_MS = 15_000;
const AREA = { left: 48, right: 396, top: 8, bottom: 128 };
const axisFormat = new Intl.NumberFormat("en-US", { notation: "compact" });

/**
 * Draws a line plot that ends at the last sample, with the latest values as its legend.
 *
 * @param {Element} container
 * @param {{ timeMillis: number }[]} samples Not empty.
 * @param {Record<string, (sample: any) => number | undefined>} series Undefined interrupts a line.
 */
export function renderPlot(container, samples, series) {
  const latest = samples[samples.length - 1];
  const windowMs = Math.max(MIN_WINDOW_MS, latest.timeMillis - samples[0].timeMillis);
  const getters = Object.values(series);
  const axisMaximum = roundUpAxis(
    Math.max(1, ...getters.flatMap((getValue) => samples.map((sample) => getValue(sample) ?? 0))),
  );
  /** @param {number} timeMillis */
  const computeX = (timeMillis) =>
    AREA.right - ((latest.timeMillis - timeMillis) / windowMs) * (AREA.right - AREA.left);
  /** @param {number} value */
  const computeY = (value) => AREA.bottom - (value / axisMaximum) * (AREA.bottom - AREA.top);

  const plot = createSvgElement("svg", { viewBox: "0 0 400 148", "aria-hidden": "true" });
  for (const value of [0, axisMaximum / 2, axisMaximum]) {
    const y = computeY(value);
    plot.append(
      createSvgElement("line", { x1: AREA.left, x2: AREA.right, y1: y, y2: y }),
      createSvgElement("text", { x: AREA.left - 6, y: y + 4, "text-anchor": "end" }, axisFormat.format(value)),
    );
  }
  plot.append(
    createSvgElement("text", { x: AREA.left, y: AREA.bottom + 15 }, `${Math.round(windowMs / 1000)} s ago`),
    createSvgElement("text", { x: AREA.right, y: AREA.bottom + 15, "text-anchor": "end" }, "now"),
  );
  getters.forEach((getValue, seriesIndex) => {
    const values = samples.map(getValue);
    const commands = values.map((value, index) =>
      value === undefined
        ? ""
        : `${values[index - 1] === undefined ? "M" : "L"}${computeX(samples[index].timeMillis)},${computeY(value)}h0`,
    );
    plot.append(createSvgElement("path", { d: commands.join(""), class: `series-${seriesIndex}` }));
  });
  const legend = Object.entries(series).map(([name, getValue], index) =>
    createElement("span", [`${name} ${formatContent(getValue(latest))}`], `series-${index}`),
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

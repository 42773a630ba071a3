/** @import { Page } from "./page.js" */
import {
  addSubmitListener,
  createElement,
  createPageLink,
  renderDescriptionList,
  renderTable,
  updateChildren,
} from "./dom.js";
import { renderPlot } from "./plot.js";

const PLOT_WINDOW_MS = 120_000;
const MAX_LISTED_RELEASES = 10;

/** @type {{ timeMillis: number }[]} Outside the page, so that the plots survive navigation. */
let samples = [];

/** @param {Page} page */
export function showOverview(page) {
  page.pollJson("/v1/admin/status", 2000, (status) => renderStatus(page, status));
  const renderPlots = () => {
    samples = samples.filter((sample) => sample.timeMillis > Date.now() - PLOT_WINDOW_MS);
    renderPlot(page.findElement("#rate-plot"), samples, {
      calls: (sample) => sample.ratesPerSecond?.calls,
      ticks: (sample) => sample.ratesPerSecond?.ticks,
      messages: (sample) => sample.ratesPerSecond?.messages,
      errors: (sample) => sample.ratesPerSecond?.scriptErrors,
    });
    renderPlot(page.findElement("#latency-plot"), samples, createQuantileSeries("callLatency"));
    renderPlot(page.findElement("#lateness-plot"), samples, createQuantileSeries("tickLateness"));
  };
  /** @param {object} statistics Empty after a failed request, which interrupts the lines. */
  const addSample = (statistics) => {
    samples.push({ ...statistics, timeMillis: Date.now() });
    renderPlots();
  };
  page.pollJson("/v1/admin/statistics", 1000, addSample, () => addSample({}));
  // The plots also advance while a request gets no response.
  const renderTimer = setInterval(renderPlots, 1000);
  page.signal.addEventListener("abort", () => clearInterval(renderTimer));
  addEventListener("resize", renderPlots, { signal: page.signal });
  page.pollJson("/v1/admin/top", 3000, ({ objects, methods }) => {
    /** @type {Record<string, (cost: any) => number>} */
    const costColumns = { "Turns/s": (cost) => cost.turnsPerSecond, "CPU ms/s": (cost) => cost.cpuMillisPerSecond };
    renderTable(page.findElement("#costly-objects"), objects, {
      Object: (cost) => createPageLink("object", cost.id),
      Worker: (cost) => cost.worker,
      ...costColumns,
    });
    renderTable(page.findElement("#costly-methods"), methods, { Method: (cost) => cost.name, ...costColumns });
  });
}

/** @param {Page} page */
export function showScripts(page) {
  page.pollJson("/v1/admin/releases?handlers=false", 2000, ({ releases }) => {
    renderTable(page.findElement("#releases"), releases.slice(-MAX_LISTED_RELEASES).reverse(), {
      Release: (release) => release.number,
      Status: (release) => release.status,
      Created: (release) => new Date(release.createdAt).toLocaleString(),
      Description: (release) => release.description,
    });
  });
  page.pollJson("/v1/admin/error-groups", 2000, ({ groups }) => {
    renderTable(page.findElement("#script-errors"), groups, {
      Count: (group) => group.count,
      First: (group) => new Date(group.firstTimeMillis).toLocaleString(),
      Latest: ({ latest }) => new Date(latest.timeMillis).toLocaleString(),
      "Latest object": ({ latest }) => createPageLink("object", latest.objectId),
      Method: ({ latest }) => latest.method,
      Release: ({ latest }) => latest.release,
      Error: ({ latest }) => createElement("pre", [latest.message], "failure"),
    });
  });
}

/**
 * @param {Page} page
 * @param {string} query A query string with the optional parameters `prefix` and `after`.
 */
export function showObjects(page, query) {
  const { prefix = "", after = "" } = Object.fromEntries(new URLSearchParams(query));
  page.findElement("#filter input").setAttribute("value", prefix);
  addSubmitListener(page.findElement("#filter"), (fields) => openObjectList(fields.prefix));
  page.pollJson(
    `/v1/admin/objects?${new URLSearchParams({ limit: "100", prefix, after })}`,
    5000,
    ({ objects, next }) => {
      const nextQuery = String(new URLSearchParams({ prefix, after: next }));
      renderTable(page.findElement("#object-list"), objects, {
        Object: (object) => createPageLink("object", object.id),
        Worker: (object) => object.worker,
        Epoch: (object) => object.epoch,
        Release: (object) => object.release,
        Tick: (object) => object.tickNumber,
      });
      updateChildren(page.findElement("#next-page"), next ? [createPageLink("objects", nextQuery, "Next page")] : []);
    },
  );
}

/** @param {string} prefix */
export function openObjectList(prefix) {
  location.hash = `#objects/${encodeURIComponent(String(new URLSearchParams({ prefix: prefix.trim() })))}`;
}

/** @param {string} histogram */
function createQuantileSeries(histogram) {
  /** @type {(field: string) => (sample: any) => number | undefined} */
  const createGetter = (field) => (sample) =>
    sample[histogram]?.sampleCount > 0 ? sample[histogram][field] : undefined;
  return { p50: createGetter("p50Millis"), p99: createGetter("p99Millis"), "p99.9": createGetter("p999Millis") };
}

/**
 * @param {Page} page
 * @param {{ nodes: any[], shards: any[], shardChange?: ShardChange, activeRelease: number, ticksPaused: boolean, disabledMethods: string[], error?: string }} status
 */
function renderStatus(page, { nodes, shards, shardChange, activeRelease, ticksPaused, disabledMethods, error }) {
  page.setError("control group", error);
  // Each shard contributes to both the stored and the active objects.
  const hasAllShards = shards.every((shard) => "objectCount" in shard);
  renderDescriptionList(page.findElement("#summary"), {
    "Nodes up": error ? "unknown" : `${nodes.filter((node) => node.up).length} of ${nodes.length}`,
    "Stored objects": hasAllShards ? shards.reduce((sum, shard) => sum + shard.objectCount, 0) : undefined,
    "Active objects": hasAllShards && !error ? nodes.reduce((sum, node) => sum + node.activeObjectCount, 0) : undefined,
    Release: activeRelease,
    Ticks: ticksPaused ? createWarning("paused") : "running",
    "Disabled methods": disabledMethods.length > 0 ? createWarning(disabledMethods.join(", ")) : "none",
  });
  renderTable(page.findElement("#nodes"), nodes, {
    Name: (node) => node.name,
    Role: (node) => node.role,
    Status: (node) => (error ? createWarning("unknown") : describeNodeStatus(node)),
    Objects: (node) => (node.role === "worker" && hasAllShards ? node.activeObjectCount : undefined),
    "CPU cores": (node) => node.cpuCores,
    "Heap MiB": (node) => node.heapBytes && Math.round(node.heapBytes / 2 ** 20),
    Zone: (node) => node.zone ?? undefined,
    Shards: (node) => node.shards.join(", ") || undefined,
  });
  renderTable(page.findElement("#shards"), shards, {
    Shard: (shard) => shard.id,
    Ranges: ({ hashPercent, ranges }) =>
      `${hashPercent}% in ${ranges.length === 1 ? ranges[0] : `${ranges.length} ranges`}`,
    Leader: (shard) => shard.leader ?? createWarning("none"),
    Replicas: (shard) => shard.replicas.join(", "),
    Objects: (shard) => shard.objectCount,
    Queued: (shard) => shard.queuedInputCount,
    "Leader load %": (shard) => shard.leaderLoadPercent ?? undefined,
    "Worker load %": (shard) => shard.workerLoadPercent,
    Workers: describeCell,
  });
  page.findElement("#shard-change").textContent = shardChange ? describeChange(shardChange) : "";
}

/** @typedef {{ resizing: boolean, finalShards: number[], movedPercent: number, activity: string | null }} ShardChange */

/** @param {ShardChange} change */
function describeChange({ resizing, finalShards, movedPercent, activity }) {
  const progress = resizing && `Changing to shards ${finalShards.join(", ")}: ${movedPercent}% moved`;
  return [progress, activity].filter(Boolean).join("; ");
}

/** @param {{ cell: string[], workers?: string[], workerCountsByZone?: Record<string, number> }} shard */
function describeCell({ cell, workers, workerCountsByZone = {} }) {
  if (!workers) return undefined;
  const zones = Object.entries(workerCountsByZone).map(([zone, count]) => `${zone}: ${count}`);
  const text = `${workers.length} of ${cell.length}${zones.length > 0 ? ` (${zones.join(", ")})` : ""}`;
  return workers.length < cell.length ? createWarning(text) : text;
}

/** @param {{ up: boolean, ready?: boolean, draining?: boolean }} node */
function describeNodeStatus(node) {
  if (!node.up) return createWarning("down");
  if (node.draining) return "draining";
  return node.ready ? "up" : createWarning("not ready");
}

/** @param {string} text */
function createWarning(text) {
  return createElement("strong", [text], "failure");
}

/** @import { Page } from "./page.js" */
import { createElement, createPageLink, renderDescriptionList, renderTable } from "./dom.js";

/** @param {Page} page */
export function showCalls(page) {
  page.pollJson("/v1/admin/top?limit=100", 3000, ({ latencies }) => {
    renderTable(page.findElement("#method-latencies"), latencies, {
      Method: (row) => row.name,
      Calls: (row) => row.callCount,
      Errors: (row) => row.errorCount,
      "p50 ms": (row) => row.p50Millis,
      "p99 ms": (row) => row.p99Millis,
      "Maximum ms": (row) => row.maxMillis,
    });
  });
  page.pollJson("/v1/admin/traces", 3000, ({ calls }) => {
    renderTable(page.findElement("#traced-calls"), calls, {
      Time: (call) => new Date(call.time).toLocaleString(),
      Call: (call) => createPageLink("trace", call.callId),
      Object: (call) => createPageLink("object", call.object),
      Method: (call) => call.method,
      "Latency ms": (call) => call.latencyMillis,
      Outcome: (call) => call.outcome,
      Reason: (call) => call.reason,
    });
  });
}

/**
 * @param {Page} page
 * @param {string} callId
 */
export function showTrace(page, callId) {
  const query = `?callId=${encodeURIComponent(callId)}`;
  page.pollJson(`/v1/admin/trace${query}`, 3000, ({ call, turns, truncated, mayBeIncomplete, silentWorkers }) => {
    page.setError("workers", silentWorkers.length > 0 ? `No answer from ${silentWorkers.join(", ")}` : undefined);
    renderDescriptionList(page.findElement("#trace-summary"), {
      Call: callId,
      "Latency ms": call?.latencyMillis,
      Outcome: call?.outcome,
      Turns: truncated || mayBeIncomplete ? `${turns.length}; others may be missing` : turns.length,
    });
    renderTable(page.findElement("#trace-turns"), turns, {
      "Start ms": (turn) => turn.startMillis,
      Object: (turn) => createPageLink("object", turn.object),
      Method: (turn) => turn.method,
      Worker: (turn) => turn.worker,
      Release: (turn) => turn.release,
      "Queued ms": (turn) => turn.queuedMillis,
      "Running ms": (turn) => turn.runningMillis,
      "Committing ms": (turn) => turn.committingMillis,
      Outcome: (turn) => turn.outcome,
      "Waits for": (turn) => turn.waitsFor,
    });
  });
  page.pollJson(`/v1/admin/logs${query}`, 3000, ({ entries }) => {
    renderTable(page.findElement("#trace-logs"), entries, {
      Object: (entry) => entry.object,
      Level: (entry) => entry.level,
      Message: (entry) => createElement("pre", [entry.message]),
    });
  });
}

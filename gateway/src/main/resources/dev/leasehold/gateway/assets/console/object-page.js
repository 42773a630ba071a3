/** @import { Page } from "./page.js" */
import { LeaseholdClient, RefusedError } from "/client/index.js";
import {
  addSubmitListener,
  createElement,
  createPageLink,
  renderDescriptionList,
  renderTable,
  updateChildren,
} from "./dom.js";

const MAX_ROW_COUNT = 200;
const MAX_TEXT_LENGTH = 200_000;
const EVENT_RENDER_DELAY_MS = 200;

/**
 * @param {Page} page
 * @param {string} objectId
 */
export function showObject(page, objectId) {
  const client = new LeaseholdClient({
    urls: [location.origin],
    token: page.token,
    onSignalError: (error) => page.findElement("#call-result").replaceChildren(renderFailure(error)),
  });
  /** @type {string[]} */
  let signalNames = [];
  page.signal.addEventListener("abort", () => client.close());
  page.findElement("#object-id").textContent = objectId;
  page.pollJson(`/v1/objects/${objectId.split("/").map(encodeURIComponent).join("/")}`, 1000, (object) =>
    renderObject(page, object),
  );
  showEvents(page, client, objectId);
  handleWatchForm(page, client, objectId);
  page.pollJson(
    `/v1/admin/type-methods?type=${encodeURIComponent(objectId.split("/")[0])}`,
    5000,
    ({ methods, queries, views, signals, spatialViews }) => {
      signalNames = signals;
      renderViewOptions(page, [...views, ...spatialViews]);
      renderMethodButtons(page.findElement("#signals"), "Signals:", signals);
      renderMethodButtons(page.findElement("#methods"), "Methods:", methods);
      renderMethodButtons(page.findElement("#queries"), "Queries:", queries);
    },
  );
  page.findElement("#method-buttons").addEventListener("click", ({ target }) => {
    if (!(target instanceof HTMLButtonElement)) return;
    /** @type {HTMLInputElement} */ (page.findElement("#call [name=method]")).value = target.textContent;
    page.findElement("#call [name=args]").focus();
  });

  addSubmitListener(page.findElement("#call"), async ({ method, args, caller }) => {
    const output = page.findElement("#call-result");
    const button = page.findElement("#call button");
    button.toggleAttribute("disabled", true);
    output.replaceChildren();
    try {
      const values = parseArguments(args.trim() || "{}");
      const options = { caller: caller.trim() || undefined };
      if (signalNames.includes(method.trim())) {
        client.signal(objectId, method.trim(), values, options);
        output.append("Sent. A signal has no response.");
      } else {
        output.append(formatJson(await client.call(objectId, method.trim(), values, options)));
      }
    } catch (error) {
      output.append(renderFailure(error));
    }
    button.toggleAttribute("disabled", false);
  });
}

/** @param {unknown} error */
function renderFailure(error) {
  const refusal =
    error instanceof RefusedError ? `\n${formatJson({ reason: error.reason, details: error.details })}` : "";
  return createElement("span", [`${error}${refusal}`], "failure");
}

/**
 * @param {Page} page
 * @param {string[]} views
 */
function renderViewOptions(page, views) {
  page.findElement("#views").toggleAttribute("hidden", views.length === 0);
  updateChildren(
    page.findElement("#watch [name=view]"),
    views.toSorted().map((name) => createElement("option", [name])),
  );
}

/**
 * @param {Page} page
 * @param {LeaseholdClient} client
 * @param {string} objectId
 */
function handleWatchForm(page, client, objectId) {
  /** @type {{ close(): void } | undefined} */
  let watch;
  const output = page.findElement("#view-value");
  const button = page.findElement("#watch button");
  /** @param {unknown} error */
  const onError = (error) => output.replaceChildren(renderFailure(error));
  addSubmitListener(page.findElement("#watch"), async ({ view, args, caller }) => {
    watch?.close();
    button.toggleAttribute("disabled", true);
    output.replaceChildren();
    try {
      watch = await client.watch(objectId, view, parseArguments(args.trim() || "{}"), {
        caller: caller.trim() || undefined,
        onChange: (value, _patch, version) => updateChildren(output, [new Text(formatJson({ version, value }))]),
        onError,
      });
    } catch (error) {
      onError(error);
    }
    button.toggleAttribute("disabled", false);
  });
}

/**
 * Applies the API's rule for large integers, because the server would receive only the rounded number: the digits must
 * be a number's exact value or its shortest form.
 *
 * @param {string} json
 */
function parseArguments(json) {
  const args = JSON.parse(json);
  for (const [token] of json.matchAll(/"(?:[^"\\]|\\.)*"|[\d.eE+-]+/g)) {
    if (!/^-?\d{16,}$/.test(token)) continue;
    const number = Number(token);
    const isExact = Number.isFinite(number) && BigInt(number) === BigInt(token);
    if (!isExact && number.toLocaleString("en-US", { useGrouping: false }) !== token) {
      throw new RangeError(
        `args contain ${token}, an integer that a JavaScript number cannot hold; write it as a string`,
      );
    }
  }
  return args;
}

/**
 * @param {Element} container
 * @param {string} label
 * @param {string[]} names
 */
function renderMethodButtons(container, label, names) {
  const buttons = names.toSorted().map((name) => createElement("button", [name]));
  updateChildren(container, names.length > 0 ? [createElement("span", [label], "muted"), ...buttons] : []);
}

/**
 * @param {Page} page
 * @param {any} object
 */
function renderObject(page, object) {
  page.setError("object", object.blockedReason);
  const items = [...object.reserved, ...object.inventory];
  const itemCount = items.length + (object.omittedItemCount ?? 0);
  renderDescriptionList(page.findElement("#lease"), {
    Owner: object.worker,
    Epoch: object.epoch,
    Version: object.version,
    Release: object.release,
    Tick: object.tickNumber,
    Timers: object.timers.length + (object.omittedTimerCount ?? 0),
    "Suspended handlers": object.suspendedHandlerCount,
    Holder: object.holder && createPageLink("object", object.holder),
    Items: itemCount > MAX_ROW_COUNT ? `${itemCount} (${MAX_ROW_COUNT} listed)` : itemCount,
  });
  updateChildren(page.findElement("#state"), [new Text(object.stateOmittedReason ?? formatJson(object.state))]);
  const volatileText = object.volatileOmittedReason ?? (object.volatile && formatJson(object.volatile));
  page.findElement("#volatile").toggleAttribute("hidden", !volatileText);
  updateChildren(page.findElement("#volatile pre"), [new Text(volatileText ?? "")]);
  const reservedBalances = Object.entries(object.reservedBalances).map(([currency, amount]) => [
    `${currency} (reserved)`,
    amount,
  ]);
  renderDescriptionList(page.findElement("#balances"), { ...object.balances, ...Object.fromEntries(reservedBalances) });
  renderTable(page.findElement("#inventory"), items.slice(0, MAX_ROW_COUNT), {
    Item: (item) => createPageLink("object", item),
    Status: (item) => (object.reserved.includes(item) ? "reserved" : "held"),
  });
}

/**
 * @param {Page} page
 * @param {LeaseholdClient} client
 * @param {string} objectId
 */
function showEvents(page, client, objectId) {
  /** @type {object[]} Newest first. */
  const rows = [];
  let isRenderScheduled = false;
  const renderRows = () => {
    isRenderScheduled = false;
    renderTable(page.findElement("#events"), rows, {
      ID: (row) => row.eventId,
      Event: (row) => row.name,
      Data: (row) => createElement("pre", [formatJson(row.data, 0)]),
    });
  };
  /** @param {object} row */
  const addRow = (row) => {
    if (rows.unshift(row) > MAX_ROW_COUNT) rows.pop();
    if (!isRenderScheduled) setTimeout(renderRows, EVENT_RENDER_DELAY_MS);
    isRenderScheduled = true;
  };
  /** @param {unknown} error */
  const onError = (error) => page.setError("events", error);
  renderRows();
  client
    .subscribe(objectId, {
      after: 0,
      onEvent: addRow,
      onGap: (data) => addRow({ name: "(not retained)", data }),
      onError,
    })
    .catch(onError);
}

/** @param {unknown} value */
function formatJson(value, indent = 2) {
  const text = JSON.stringify(value ?? null, null, indent);
  return text.length > MAX_TEXT_LENGTH
    ? `${text.slice(0, MAX_TEXT_LENGTH)}\n… ${text.length - MAX_TEXT_LENGTH} more characters`
    : text;
}

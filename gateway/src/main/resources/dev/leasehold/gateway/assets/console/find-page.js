/** @import { Page } from "./page.js" */
import { LeaseholdClient } from "/client/index.js";
import { addSubmitListener, createElement, createPageLink, renderTable, updateChildren } from "./dom.js";

/**
 * Shows pages of indexes, and the bulk sends.
 *
 * @param {Page} page
 */
export function showFind(page) {
  const client = new LeaseholdClient({ urls: [location.origin], token: page.token });
  page.signal.addEventListener("abort", () => client.close());
  handleFindForm(page, client);
  handleBulkSendForm(page, client);
  page.pollJson("/v1/admin/bulk-sends", 2000, ({ jobs }) =>
    renderTable(page.findElement("#bulk-sends"), jobs, {
      Job: (job) => createPageLink("object", job.job),
      Started: (job) => new Date(job.startTimeMs).toLocaleString(),
      Method: (job) => `${job.type}.${job.method}`,
      Sent: (job) => job.sentCount,
      Status: (job) => (job.status === "running" ? createCancelButton(job.job) : (job.error ?? job.status)),
    }),
  );
  page.findElement("#bulk-sends").addEventListener("click", ({ target }) => {
    if (target instanceof HTMLButtonElement) {
      client.call(target.value, "cancel").catch((error) => page.setError("cancellation", error));
    }
  });
}

/**
 * @param {Page} page
 * @param {LeaseholdClient} client
 */
function handleBulkSendForm(page, client) {
  addSubmitListener(page.findElement("#start-bulk-send"), async (fields) => {
    const [type, method] = [fields.type.trim(), fields.method.trim()];
    try {
      const args = parseJsonField("arguments", fields.args, '{"text": "hello"}');
      const ratePerSecond = fields.ratePerSecond === "" ? undefined : Number(fields.ratePerSecond);
      if (!confirm(`Run ${method} on every object of the type ${type}?`)) return;
      await client.sendToType(type, method, args, { ratePerSecond });
      page.setError("bulk send", undefined);
    } catch (error) {
      page.setError("bulk send", error);
    }
  });
}

/** @param {string} jobId */
function createCancelButton(jobId) {
  const button = createElement("button", ["Cancel"]);
  button.setAttribute("value", jobId);
  return createElement("span", ["running ", button]);
}

/**
 * @param {Page} page
 * @param {LeaseholdClient} client
 */
function handleFindForm(page, client) {
  const nextButton = page.findElement("#next-objects");
  let showNextPage = () => {};
  let requestCount = 0;
  /**
   * @param {Record<string, string>} fields
   * @param {string | null} cursor
   */
  const showPage = async (fields, cursor) => {
    const requestNumber = ++requestCount;
    nextButton.hidden = true;
    updateChildren(page.findElement("#found-objects"), []);
    try {
      const [prefix, from, to] = ["prefix", "from", "to"].map((name) =>
        parseJsonField(name, fields[name], '[7, 10] or "ann"'),
      );
      const options = { prefix, from, to, reverse: "reverse" in fields, cursor, timeoutMs: 10_000 };
      const result = await client.find(fields.type.trim(), fields.index.trim(), options);
      if (requestNumber !== requestCount) return;
      renderTable(page.findElement("#found-objects"), result.objects, {
        ID: (object) => createPageLink("object", object.id),
        Key: (object) => JSON.stringify(object.key),
      });
      nextButton.hidden = result.cursor === null;
      showNextPage = () => showPage(fields, result.cursor);
      page.setError("find", undefined);
    } catch (error) {
      if (requestNumber === requestCount) page.setError("find", error);
    }
  };
  addSubmitListener(page.findElement("#find"), (fields) => showPage(fields, null));
  nextButton.addEventListener("click", () => showNextPage());
}

/**
 * @param {string} name
 * @param {string} text
 * @param {string} example
 */
function parseJsonField(name, text, example) {
  try {
    return text.trim() === "" ? undefined : JSON.parse(text);
  } catch (cause) {
    throw new Error(`${name} must be JSON, such as ${example}`, { cause });
  }
}

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { LeaseholdClient } from "../../../../../clients/typescript/src/index.js";
import { launchBrowser } from "./browser.js";
import { createOutputDirectory, token, urls } from "./environment.js";

const MARKUP = "<img src=x onerror=alert(1)>";

test("shows the cluster and an object, and keeps markup as text", async (context) => {
  const browser = await launchBrowser();
  context.after(() => browser.close());
  const page = await browser.newPage({ viewport: { width: 1280, height: 800 } });
  const problems = [];
  page.on("pageerror", (error) => problems.push(error));
  page.on("request", (request) => request.url().startsWith(urls[0]) || problems.push(request.url()));
  const waitForText = (selector, hasText) => page.locator(selector, { hasText }).first().waitFor();
  const checkPage = async (name) => {
    await page.screenshot({ path: `${createOutputDirectory("screenshots")}/console-${name}.png`, fullPage: true });
    assert.equal(await page.locator("img").count(), 0);
    assert.equal(await page.locator("#error").textContent(), "");
  };
  const callMethod = async (method, argsJson = JSON.stringify({ text: MARKUP })) => {
    await page.locator("#methods").getByRole("button", { name: method, exact: true }).click();
    await page.getByLabel("Arguments").fill(argsJson);
    await page.getByRole("button", { name: "Call", exact: true }).click();
  };
  context.after(startLoad());

  await page.goto(`${urls[0]}/console#token=wrong`);
  await waitForText("#error", "unauthenticated");
  assert.doesNotMatch(page.url(), /wrong/);
  await page.getByRole("button", { name: "Sign out" }).click();
  await page.getByLabel("Admin token").fill(token);
  await page.getByRole("button", { name: "Sign in" }).click();
  await waitForText("#nodes", "worker-3");
  await waitForText("#shards", "store-1");
  await waitForText("#rate-plot", /calls [1-9].*ticks [1-9]/);
  await waitForText("#latency-plot", /p99 \d/);
  await waitForText("#lateness-plot", /p99 \d/);
  await waitForText("#costly-objects", "counter/");
  await waitForText("#costly-methods", "counter.");
  await checkPage("overview");

  await page.getByRole("link", { name: "Objects" }).click();
  await waitForText("#object-list", "counter/console-1");
  await page.getByLabel("ID prefix").fill(" counter/console-2 ");
  await page.getByRole("button", { name: "Filter" }).click();
  await waitForText("#object-list", /Tickcounter\/console-2/);
  assert.deepEqual(await page.locator("#object-list a").allTextContents(), ["counter/console-2"]);
  await page.locator("#object-list a").click();
  await waitForText("#queries", "getCount");
  await page.getByLabel("Object ID").fill(" counter/console-0 ");
  await page.keyboard.press("Enter");
  await waitForText("#object-id", "counter/console-0");
  await callMethod("write");
  await waitForText("#lease", /Ownerworker-\dEpoch[1-9]/);
  for (const selector of ["#call-result", "#state", "#inventory", "#events"]) await waitForText(selector, MARKUP);
  await callMethod("add", '{"ids": [76561198012345677]}');
  await waitForText("#call-result", "76561198012345677, an integer that a JavaScript number cannot hold");
  await callMethod("add", '{"ids": ["76561198012345677", 81234567890123456, 81234567890123460, 0.12345678901234567]}');
  await waitForText("#call-result", '"result"');
  // The second click of a double click would clear the result and call again.
  await page.getByLabel("Arguments").fill("invalid");
  await page.getByRole("button", { name: "Call", exact: true }).dispatchEvent("click", { detail: 2 });
  assert.match(await page.textContent("#call-result"), /"result"/);
  await callMethod("fail");
  await waitForText("#call-result", /script_error.*<img/s);
  await checkPage("object");
  await page.getByRole("link", { name: MARKUP }).click();
  await waitForText("#lease", "Holdercounter/console-0");
  await checkPage("item");

  await page.emulateMedia({ colorScheme: "dark" });
  await page.getByRole("link", { name: "Scripts" }).click();
  await waitForText("#releases", "active");
  await waitForText("#script-errors", MARKUP);
  const client = new LeaseholdClient({ urls, token });
  context.after(() => client.close());
  for (let index = 0; index < 120; index++) {
    const call = client.call(`counter/console-${index % 6}`, "trade", { currency: index });
    await assert.rejects(call, { code: "script_error" });
  }
  await waitForText("#script-errors td:first-child", /^120$/);
  await waitForText("#script-errors", MARKUP);
  await checkPage("scripts");

  await page.getByRole("link", { name: "Calls" }).click();
  await waitForText("#method-latencies", /counter\.add[1-9]/);
  await checkPage("calls");
  await page.locator("#traced-calls tr", { hasText: "counter/console-0fail" }).getByRole("link").first().click();
  await waitForText("#trace-turns", /counter\/console-0fail.*script_error/);
  await waitForText("#trace-logs", MARKUP);
  await checkPage("trace");
  assert.deepEqual(problems, []);
});

test("shows no node as down while the control group does not answer", async (context) => {
  const browser = await launchBrowser();
  context.after(() => browser.close());
  const page = await browser.newPage();
  const response = await fetch(`${urls[0]}/v1/admin/status`, { headers: { authorization: `Bearer ${token}` } });
  const status = await response.json();
  const json = { ...status, error: "no answer", nodes: status.nodes.map((node) => ({ ...node, up: false })) };
  await page.route("**/v1/admin/status", (route) => route.fulfill({ json }));
  await page.goto(`${urls[0]}/console#token=${token}`);
  assert.match(await page.locator("#nodes tr", { hasText: "worker-1" }).textContent(), /unknown/);
  assert.match(await page.textContent("#summary"), /Active objects–/);
});

/** Creates counter/console-0, calls a few other counters repeatedly, and returns a function that stops. */
function startLoad() {
  const client = new LeaseholdClient({ urls, token });
  let isStopped = false;
  const finished = (async () => {
    await client.call("counter/console-0", "add");
    for (let index = 0; !isStopped; index++)
      await Promise.all([client.call(`counter/console-${1 + (index % 5)}`, "add"), sleep(20)]);
  })().finally(() => client.close());
  return () => {
    isStopped = true;
    return finished;
  };
}

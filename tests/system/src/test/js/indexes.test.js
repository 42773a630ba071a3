import assert from "node:assert/strict";
import { test } from "node:test";
import { LeaseholdClient } from "../../../../../clients/typescript/src/index.js";
import { launchBrowser } from "./browser.js";
import { createOutputDirectory, token, urls } from "./environment.js";

test("finds over HTTP and WebSocket", async (context) => {
  const client = new LeaseholdClient({ urls, token });
  context.after(() => client.close());
  const response = await fetch(`${urls[0]}/v1/types/orc/find`, {
    method: "POST",
    headers: { Authorization: `Bearer ${token}` },
    body: JSON.stringify({ index: "byZone", prefix: 1, limit: 2 }),
  });
  const page = await client.find("orc", "byZone", { prefix: 1, limit: 2 });
  assert.deepEqual((await response.json()).result, page);
  assert.deepEqual(page.objects[0], { id: "orc/1", key: [1, 1] });
  await assert.rejects(client.find("orc", "none"), { code: "not_found" });
});

test("the console pages through an index, and cancels a bulk send", async (context) => {
  const client = new LeaseholdClient({ urls, token });
  const browser = await launchBrowser();
  context.after(() => Promise.all([client.close(), browser.close()]));
  const { job } = await client.sendToType("orc", "ignore", {}, { ratePerSecond: 1 });
  const page = await browser.newPage({ viewport: { width: 1280, height: 800 } });
  await page.goto(`${urls[0]}/console#token=${token}`);
  await page.getByRole("link", { name: "Find" }).click();
  await page.getByLabel("Type", { exact: true }).fill("orc");
  await page.getByLabel("Index").fill("byZone");
  await page.getByLabel("Prefix").fill("[1]");
  await page.getByRole("button", { name: "Find" }).click();
  await page.getByRole("button", { name: "Next page" }).click();
  await page.locator("#found-objects", { hasText: "orc/301[1,301]" }).waitFor();
  await page.screenshot({ path: `${createOutputDirectory("screenshots")}/console-find.png` });
  await page.getByRole("button", { name: "Cancel" }).click();
  await page.locator("#bulk-sends tr", { hasText: job }).getByText("cancelled").waitFor();
  assert.equal(await page.locator("#error").textContent(), "");
});

test("the console starts a bulk send only after a confirmation", async (context) => {
  const browser = await launchBrowser();
  context.after(() => browser.close());
  const page = await browser.newPage({ viewport: { width: 1280, height: 800 } });
  await page.goto(`${urls[0]}/console#token=${token}`);
  await page.getByRole("link", { name: "Find" }).click();
  await page.getByLabel("Receivers' type").fill("orc");
  await page.getByLabel("Method").fill("ignore");
  await page.getByLabel("Per second").fill("1");
  await page.getByLabel("Arguments").fill("{");
  await page.getByRole("button", { name: "Start" }).click();
  await page.locator("#error", { hasText: "arguments must be JSON" }).waitFor();

  await page.getByLabel("Arguments").fill("{}");
  for (const answer of ["dismiss", "accept"]) {
    page.once("dialog", (dialog) => dialog[answer]());
    await page.getByRole("button", { name: "Start" }).click();
  }
  const cancelButtons = page.getByRole("button", { name: "Cancel" });
  await cancelButtons.click();
  await cancelButtons.waitFor({ state: "detached" });
  await page.screenshot({ path: `${createOutputDirectory("screenshots")}/console-bulk-send.png` });
  assert.equal(await page.locator("#error").textContent(), "");
});

// Plays the example game's 3D view in Chromium. The arguments are the command line of `leasehold demo`.
import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { launchBrowser } from "./browser.js";
import { startDemo } from "./demo-process.js";
import { openGame } from "./game-page.js";

const SCREENSHOT_DIRECTORY = fileURLToPath(new URL("../../../target/screenshots", import.meta.url));

test("players walk, take the sword and cross a border while a worker is killed", async (context) => {
  const { demo, readUntil } = startDemo(context);
  const url = await readUntil(/http:\/\/[\d.:]+/);
  const browser = await launchBrowser();
  context.after(() => browser.close());
  await readUntil(/Press Enter/);
  const problems = [];
  const openPlayer = async (name, viewport) => {
    const profile = await browser.newContext({ viewport });
    profile.on("weberror", (error) => problems.push(error.error()));
    profile.on("request", (request) => request.url().startsWith(url) || problems.push(request.url()));
    return openGame(profile, url, name);
  };
  const ann = await openPlayer("Ann", { width: 1200, height: 700 });
  const bob = await openPlayer("Bob", { width: 900, height: 500 });

  // Snag keeps walking, and must not be in the way of the click on the sword.
  for (const health of [36, 32, 28, 24, 20, 16, 12, 8, 4]) await bob.runCommand("attack snag", `${health} health left`);
  await bob.runCommand("walk 7 4", "walk 7 4");
  await bob.runCommand("take sword", "Bob picks up the sword");
  await bob.runCommand("drop sword", "Bob drops the sword");
  await bob.runCommand("walk 9 7", "walk 9 7");
  await ann.runCommand("walk 5 3", "walk 5 3");
  await waitForOffset(ann.page, "sword", { min: 10, max: 16 });
  await waitForOffset(ann.page, "Bob", { min: 36, max: 41 });
  await ann.page.screenshot({ path: `${SCREENSHOT_DIRECTORY}/game-3d.png` });
  await bob.runCommand("attack snag", "Snag falls");
  await findLabel(ann.page, "Snag").waitFor({ state: "detached" });

  const { x, y, width, height } = await findLabel(ann.page, "sword").boundingBox();
  await ann.page.mouse.click(x + width / 2, y + height + 25);
  await ann.waitForText("#status", "Carrying sword");
  await bob.waitForText('#scene .label[data-weapon="sword"]', "Ann");
  await findLabel(bob.page, "sword").waitFor({ state: "detached" });

  // The doorway is in the middle of the fence.
  await ann.runCommand("walk 8 6", "walk 8 6");
  await waitForOffset(ann.page, "Bob", { min: 7, max: 9 });
  await bob.page.evaluate(() => {
    window.removedLabels = [];
    new MutationObserver((records) => {
      window.removedLabels.push(
        ...records.flatMap(({ removedNodes }) => [...removedNodes].map((node) => node.textContent)),
      );
    }).observe(document.getElementById("scene"), { childList: true });
  });
  demo.stdin.write("\n");
  await readUntil(/Killing that process/);
  await ann.page.keyboard.down("ArrowRight");
  await ann.waitForText("#room-name", "The Smithy");
  await waitForOffset(bob.page, "Ann", { min: 25 });
  await ann.page.keyboard.up("ArrowRight");
  await bob.waitForText("#log", "Ann is gone");
  await bob.page.screenshot({ path: `${SCREENSHOT_DIRECTORY}/game-3d-border.png` });
  assert.equal(await findLabel(bob.page, "Ann").count(), 1);
  assert.ok(!(await bob.page.evaluate(() => window.removedLabels)).includes("Ann"), "Ann vanished from Bob's view");
  await readUntil(/The sword has one holder: player\/guest-/);
  await readUntil(/Press Enter/);

  demo.stdin.end();
  assert.deepEqual(await once(demo, "exit"), [0, null]);
  assert.deepEqual(problems, []);
});

function findLabel(page, name) {
  return page.locator("#scene .label", { hasText: name });
}

/** Waits until the label of `name` has been `min` to `max` percent of the scene's width right of its center for 1.2 s. */
async function waitForOffset(page, name, { min, max = Infinity }) {
  const readOffset = () => findLabel(page, name).evaluate((label) => parseFloat(label.style.left) - 50);
  const deadlineMs = Date.now() + 30_000;
  for (let matchCount = 0; matchCount < 12; await page.waitForTimeout(100)) {
    const offset = await readOffset();
    matchCount = offset >= min && offset <= max ? matchCount + 1 : 0;
    assert.ok(Date.now() < deadlineMs, `${name} is at ${offset}%, expected ${min} to ${max}`);
  }
}

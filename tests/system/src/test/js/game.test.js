// Plays the example game in Chromium. The arguments are the command line of `leasehold demo`.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { get } from "node:http";
import { createInterface } from "node:readline";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { launchBrowser } from "./browser.js";

const MARKUP = "<img src=x onerror=x()>";
const SCREENSHOT_FILE = fileURLToPath(new URL("../../../target/screenshots/game.png", import.meta.url));

test("several players share a world across a worker kill", async (context) => {
  const demo = spawn(process.argv[2], process.argv.slice(3), { stdio: ["pipe", "pipe", "inherit"] });
  context.after(() => demo.kill());
  const lines = createInterface({ input: demo.stdout })[Symbol.asyncIterator]();
  const readUntil = async (pattern) => {
    for (let line = await lines.next(); !line.done; line = await lines.next()) {
      console.log(line.value);
      if (pattern.test(line.value)) return line.value.match(pattern)[0];
    }
    assert.fail(`the demo ended without printing ${pattern}`);
  };
  const url = await readUntil(/http:\/\/[\d.:]+/);
  await readUntil(/Recovered in \d+ ms/);
  await readUntil(/The sword has one holder: room\/square/);

  const browser = await launchBrowser();
  context.after(() => browser.close());
  // The killed worker may be the one at `url`, and the prompt follows its restart.
  await readUntil(/Press Enter/);
  const [rebound] = await once(get(`${url}/guest-token`, { headers: { host: "site.example" } }), "response");
  assert.equal(rebound.resume().statusCode, 403);
  const pageErrors = [];
  const ann = await joinGame(browser, url, "Ann", pageErrors);
  const bob = await joinGame(browser, url, "Bob", pageErrors);
  await ann.waitForText("#room .player", "Bob");
  await ann.runCommand("take sword", "Ann picks up the sword");
  await bob.waitForText("#log", "Ann picks up the sword");
  await bob.runCommand("say That was mine!", "Bob says: That was mine!");
  await ann.runCommand("bid amulet 10", "Your bid of 10 gold");
  await bob.runCommand("bid amulet 10", "You must bid more than 10 gold");
  await ann.runCommand("attack snag", "Ann hits Snag for 12: 28 health left");
  await ann.waitForText("#log", "Snag hits Ann for 3");
  await ann.page.screenshot({ path: SCREENSHOT_FILE, animations: "disabled" });

  await bob.runCommand("buy amulet", "You buy the amulet at auction for 80 gold");
  await bob.page.getByRole("button", { name: "go east" }).click();
  await bob.waitForText("#room-name", "The Smithy");
  await bob.runCommand("buy shield", "That costs 40 gold");
  await bob.runCommand("buy dagger", "You buy the dagger for 15 gold");
  await bob.runCommand("take satchel", "Bob picks up the satchel");
  await bob.runCommand("pack dagger", "You put the dagger into your satchel");
  await bob.runCommand("examine satchel", "It holds dagger");
  await bob.runCommand("unpack dagger", "You take the dagger out");
  await bob.runCommand("sell dagger", "You sell the dagger for 7 gold");
  await bob.runCommand("list amulet 0", "That needs a valid buyout");
  await bob.runCommand("list amulet 90", "offers your amulet for 90 gold");
  await bob.waitForText("#status", "12 gold · Carrying satchel");

  const eve = await joinGame(browser, url, MARKUP, pageErrors);
  await eve.runCommand(`say ${MARKUP}`, "says");
  await ann.waitForText("#log", `${MARKUP} says: ${MARKUP}`);
  await ann.waitForText("#room .player", MARKUP);
  assert.equal(await ann.page.locator("img").count(), 0);

  demo.stdin.write("\n");
  await readUntil(/Killing that process/);
  await ann.runCommand("attack snag", "Ann hits Snag for 12: 16 health left");
  await eve.waitForText("#log", "Ann hits Snag for 12: 16 health left");
  await ann.runCommand("go north", "The door is closed");
  await ann.runCommand("open north", "The door is open");
  await ann.runCommand("go north", "Outer Yard");
  await ann.waitForText("#status", "100 gold · Carrying sword");
  await readUntil(/The sword has one holder: player\/guest-/);

  demo.stdin.end();
  assert.deepEqual(await once(demo, "exit"), [0, null]);
  assert.deepEqual(pageErrors, []);
});

async function joinGame(browser, url, name, pageErrors) {
  const page = await browser.newPage({ viewport: { width: 1120, height: 710 } });
  page.on("pageerror", (error) => pageErrors.push(error));
  const submitText = async (label, text) => {
    await page.getByLabel(label).fill(text);
    await page.keyboard.press("Enter");
  };
  const waitForText = async (selector, hasText) => {
    try {
      await page.locator(selector, { hasText }).first().waitFor();
    } catch (cause) {
      throw new Error(`${name} does not see "${hasText}" in:\n${await page.innerText("body")}`, { cause });
    }
  };
  const runCommand = async (line, expectedText) => {
    await submitText("Command", line);
    await waitForText("#log", expectedText);
  };
  await page.goto(url);
  await submitText("What is your name?", name);
  await waitForText("#log", "Millbrook Square");
  return { page, waitForText, runCommand };
}

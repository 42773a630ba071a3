// Plays the example game in Chromium. The arguments are the command line of `leasehold demo`.
import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { get } from "node:http";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { LeaseholdClient } from "../../../../../clients/typescript/src/index.js";
import { launchBrowser } from "./browser.js";
import { startDemo } from "./demo-process.js";
import { openGame } from "./game-page.js";

const MARKUP = "<img src=x onerror=x()>";
const SCREENSHOT_DIRECTORY = fileURLToPath(new URL("../../../target/screenshots", import.meta.url));
const DESKTOP = { width: 1120, height: 710 };
const PHONE = { width: 375, height: 600 };

test("several players share a world across a worker kill", async (context) => {
  const { demo, readUntil } = startDemo(context);
  const url = await readUntil(/http:\/\/[\d.:]+/);
  const adminToken = readFileSync(await readUntil(/(?<=Admin token: ).+/), "utf8").trim();
  await readUntil(/Recovered in \d+ ms/);
  await readUntil(/The sword has one holder: room\/square/);

  const browser = await launchBrowser();
  context.after(() => browser.close());
  // The killed worker may be the one at `url`, and the prompt follows its restart.
  await readUntil(/Press Enter/);
  const [rebound] = await once(get(`${url}/guest-token`, { headers: { host: "site.example" } }), "response");
  assert.equal(rebound.resume().statusCode, 403);
  const pageErrors = [];
  const createProfile = async (viewport = DESKTOP) => {
    const profile = await browser.newContext({ viewport });
    return profile.on("weberror", (error) => pageErrors.push(error.error()));
  };
  const sendAdminRequest = async (path, body) => {
    const headers = { authorization: `Bearer ${adminToken}`, "content-type": "application/json" };
    const response = await fetch(url + path, { method: body ? "POST" : "GET", headers, body: JSON.stringify(body) });
    assert.ok(response.ok, `${path} returned status ${response.status}`);
    return response.json();
  };
  const issueExpiringToken = async (role, subject) =>
    (await sendAdminRequest("/v1/admin/tokens", { role, subject, lifetimeSeconds: 1 })).token;
  const expiredAdminToken = await issueExpiringToken("admin", "admin");
  const expiredPlayerToken = await issueExpiringToken("player", "player/expired");

  const { urls } = await (await fetch(`${url}/guest-token`)).json();
  const admin = new LeaseholdClient({ urls, token: adminToken });
  context.after(() => admin.close());
  const annProfile = await createProfile();
  let annLoginCount = 0;
  annProfile.on("request", (request) => request.url().endsWith("/guest-token") && annLoginCount++);
  const ann = await openGame(annProfile, url, "Ann");
  const bob = await openGame(await createProfile(PHONE), url, "Bob");
  await ann.waitForText("#room .player", "Bob");
  await ann.runCommand("take the sword", "Ann picks up the sword");
  await bob.waitForText("#log", "Ann picks up the sword");
  await bob.runCommand("say That was mine!", "Bob says: That was mine!");
  await ann.runCommand("bid amulet 10", "Your bid of 10 gold");
  await bob.runCommand("bid amulet 10", "You must bid more than 10 gold");
  await ann.runCommand("attack snag", "Ann hits Snag for 12: 28 health left");
  await ann.waitForText("#log", "Snag hits Ann for 3");
  await ann.page.screenshot({ path: `${SCREENSHOT_DIRECTORY}/game.png`, animations: "disabled" });

  await bob.runCommand("bid amulet 11", "Your bid of 11 gold");
  await ann.waitForText("#log", "You were outbid on the amulet, and have your 10 gold back");
  await ann.waitForText("#status", "100 gold");
  await checkPhoneLayout(bob);
  await bob.runCommand("buy amulet", "You buy the amulet at auction for 80 gold");
  await bob.page.getByRole("button", { name: "go east" }).dblclick();
  assert.equal(await bob.page.locator("#log .echo", { hasText: "> go" }).count(), 1);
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

  const eve = await openGame(await createProfile(), url, MARKUP);
  await admin.call("zone/millbrook", "placeItem", { item: "item/lantern-spare", holder: "shop/smith" });
  await checkChoiceOfOffers(eve, bob);
  await eve.runCommand("go west", /The Smithy.*Millbrook Square/s);
  await bob.runCommand("go west", /The Smithy.*Millbrook Square/s);
  await ann.waitForText("#room .player", "Bob");
  await ann.runCommand("whisper bob The password", "Ann whispers to Bob: The password");
  await bob.waitForText("#log", "Ann whispers to Bob: The password");
  await eve.runCommand(`say ${MARKUP}`, "says");
  assert.doesNotMatch(await eve.page.innerText("#log"), /password/);
  await ann.waitForText("#log", `${MARKUP} says: ${MARKUP}`);
  await ann.waitForText("#room .player", MARKUP);
  assert.equal(await ann.page.locator("img").count(), 0);

  const duplicate = await openGame(annProfile, url);
  await duplicate.waitForText("#status", "Carrying sword");
  await duplicate.page.close();

  // This console is served by the worker that the demo kills next.
  const { worker } = await sendAdminRequest("/v1/objects/room/square");
  const consolePage = await (await createProfile({ width: 920, height: 700 })).newPage();
  const consoleUrl = `${urls.toSorted()[Number(worker.split("-")[1]) - 1]}/console`;
  await consolePage.goto(`${consoleUrl}#token=${adminToken}`);
  await consolePage.locator("#rate-plot", { hasText: /calls \d/ }).waitFor();

  demo.stdin.write("\n");
  await readUntil(/Killing that process/);
  await eve.page.close();
  await Promise.all([
    consolePage.locator("#rate-plot", { hasText: "calls –" }).waitFor(),
    ann.runCommand("attack snag", "Ann hits Snag for 12: 16 health left"),
  ]);
  await bob.waitForText("#log", "Ann hits Snag for 12: 16 health left");
  await ann.runCommand("go north", "The door is closed");
  await ann.runCommand("open north", "The door is open");
  await ann.runCommand("go north", "Outer Yard");
  await ann.runCommand("close south", /The door is open.*The door is closed/s);
  await ann.waitForText("#status", "100 gold · Carrying sword");
  await readUntil(/The sword has one holder: player\/guest-/);
  await readUntil(/Press Enter/);

  await checkPlotGap(consolePage);
  await consolePage.goto(`${consoleUrl}#token=${expiredAdminToken}`);
  await consolePage.locator("#error", { hasText: /expired.*Sign out and enter an admin token/ }).waitFor();
  await consolePage.close();

  // The session of Ann's duplicate tab was closed before Eve's.
  await bob.page.locator("#room .player", { hasText: MARKUP }).waitFor({ state: "detached" });
  await ann.runCommand("say Still here", "Ann says: Still here");
  await ann.page.close();
  await checkOutageAdvice(await openGame(annProfile, url));
  assert.equal(annLoginCount, 1);
  await annProfile.close();

  await checkCrowdedRoom(bob, admin);
  admin.close();
  await checkExpiredLogin(bob, expiredPlayerToken);

  demo.stdin.end();
  assert.deepEqual(await once(demo, "exit"), [0, null]);
  assert.deepEqual(pageErrors, []);
});

async function checkPhoneLayout({ page, waitForText }) {
  await page.locator("#room").click({ position: { x: 2, y: 2 } });
  await waitForText("#log", /> (walk 0 0|attack Snag)/);
  const { y, height } = await page.locator("#command:focus").boundingBox();
  assert.ok(y + height + (await page.evaluate("scrollY")) <= PHONE.height, `the command field is at y = ${y}`);
  await page.screenshot({ path: `${SCREENSHOT_DIRECTORY}/game-phone.png` });
}

/** `buyer` is in the smithy, with 12 gold. */
async function checkChoiceOfOffers(seller, buyer) {
  await seller.runCommand("go to the east", "The Smithy");
  await seller.runCommand("buy amulet", "The auction house has one for 90 gold. To confirm: buy amulet-1");
  await seller.runCommand("buy a lantern", "You buy the lantern for 8 gold");
  await seller.runCommand("list my lantern for 10 gold", "offers your lantern for 10 gold");
  await buyer.runCommand("buy lantern", /Which one\?.*8 gold in this shop.*10 gold, highest bid 0/s);
  const [, key] = (await buyer.page.innerText("#log")).match(/(lantern-\w+): 10 gold/);
  await buyer.runCommand(`bid ${key} 1`, "Your bid of 1 gold on the lantern");
  await buyer.runCommand(`buy ${key}`, "You buy the lantern at auction for 10 gold");
  await seller.waitForText("#log", "Your lantern was sold for 10 gold");
  await seller.waitForText("#status", "102 gold");
}

async function checkPlotGap(page) {
  // A second "move to" command follows a point.
  await page.locator('#rate-plot path.series-0[d*="h0M"]').waitFor({ state: "attached" });
  const labelHeight = await page.evaluate('document.querySelector("#rate-plot text").getBoundingClientRect().height');
  assert.ok(labelHeight >= 12, `an axis label is ${labelHeight} px high`);
  await page.screenshot({ path: `${SCREENSHOT_DIRECTORY}/console-gap.png` });
}

/** Reloads while the page's WebSockets fail, and advances its clock past the call timeout. */
async function checkOutageAdvice({ page, waitForText }) {
  await waitForText("#status", "Carrying sword");
  let isReachable = false;
  await page.routeWebSocket(/v1\/ws/, (socket) => (isReachable ? socket.connectToServer() : socket.close()));
  await page.clock.install();
  await page.reload();
  await waitForText("#connection", "Connecting");
  for (let attempt = 0; attempt < 100 && !(await page.innerText("#login-error")); attempt++) {
    await page.clock.fastForward(31_000);
  }
  await waitForText("#login-error", "The server cannot be reached. Your character is safe");
  isReachable = true;
  await page.getByRole("button", { name: "Enter Millbrook" }).click();
  await waitForText("#status", "Carrying sword");
}

/** `player` is alone in the square. The added players' IDs sort before its own. */
async function checkCrowdedRoom(player, admin) {
  for (let index = 0; index < 12; index++) {
    await admin.call(`player/extra-${index}`, "beginSession");
    await admin.call(`player/extra-${index}`, "join", { name: { 0: "Cy", 9: "CY" }[index] ?? `Extra ${index}` });
    await admin.call("zone/millbrook", "placeItem", {
      item: `item/${index < 11 ? "stone" : "ruby"}-${index}`,
      holder: "room/square",
    });
  }
  await player.runCommand("look", /, Bob and 2 more\.\sOn the ground: (stone, ){9}stone and 2 more/);
  await player.runCommand("take ruby", "Bob picks up the ruby");
  // The second Cy is one of the players that the description omits.
  await player.runCommand("whisper cy Secret", /Which one\?\sCy at .*@extra-0 TEXT\sCY at .*@extra-9 TEXT/);
  await player.runCommand("whisper @extra-9 Hello", "Bob whispers to CY: Hello");
  assert.doesNotMatch(await player.page.innerText("#log"), /: Secret/);
}

async function checkExpiredLogin({ page, waitForText, enterName }, expiredToken) {
  await page.evaluate((token) => {
    const key = "bulwark-account:bob";
    localStorage.setItem(key, JSON.stringify({ ...JSON.parse(localStorage.getItem(key)), token }));
  }, expiredToken);
  await page.reload();
  await waitForText("#login-error", "Your guest login has expired");
  await enterName("Bob");
  await waitForText("#status", "100 gold · Carrying nothing");
}

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { after, test } from "node:test";
import { repositoryDirectory, token, urls, waitUntil } from "./environment.js";

// The tests use the packed client, installed outside the checkout.
const projectDirectory = mkdtempSync(`${tmpdir()}/leasehold-client-`);
const runInProject = (command, ...args) => execFileSync(command, args, { cwd: projectDirectory, encoding: "utf8" });
writeFileSync(`${projectDirectory}/package.json`, '{"type": "module"}');
writeFileSync(`${projectDirectory}/index.ts`, 'export { LeaseholdClient, RefusedError } from "@leasehold/client";');
const archives = runInProject(
  "npm",
  "pack",
  "--silent",
  `${repositoryDirectory}clients/typescript`,
  `${repositoryDirectory}node_modules/ws`,
);
runInProject("npm", "install", "--offline", "--no-audit", "--legacy-peer-deps", ...archives.trim().split("\n"));
runInProject(
  `${repositoryDirectory}node_modules/.bin/tsc`,
  "--strict",
  "--module",
  "nodenext",
  "--lib",
  "es2022",
  "index.ts",
);
const { LeaseholdClient, RefusedError } = await import(`${projectDirectory}/index.js`);
after(() => rmSync(projectDirectory, { recursive: true }));

function createClient(context, options) {
  const client = new LeaseholdClient({ urls, token, ...options });
  context.after(() => client.close());
  return client;
}

test("reports typed errors", async (context) => {
  const client = createClient(context);
  const refusal = await client.call("counter/js", "decline").catch((error) => error);
  assert.ok(refusal instanceof RefusedError);
  assert.deepEqual([refusal.reason, refusal.details], ["too_far", { distance: 9 }]);
  await assert.rejects(client.call("counter/js", "fail", { text: "broken" }), {
    code: "script_error",
    message: /broken/,
  });
  await assert.rejects(client.call("counter/js", "add", "x".repeat(5_000_000)), { code: "too_large" });
  await assert.rejects(client.call("counter/js", "add", { amount: NaN }), { code: "invalid_request" });
  await assert.rejects(client.subscribe("dragon/1", { onEvent() {} }), { code: "not_found" });
  await assert.rejects(createClient(context, { token: "wrong" }).call("counter/js", "add"), {
    code: "unauthenticated",
  });
});

test("hides the kill of its worker from calls and subscriptions", async (context) => {
  const connectedUrls = [];
  const client = createClient(context, {
    pingIntervalMs: 5000,
    onStatus: ({ connected, url }) => connected && connectedUrls.push(url),
  });
  const expected = Array.from({ length: 20 }, (_, index) => index + 1);
  let replyCount = 0;
  const countToEnd = async (objectId) => {
    const events = [];
    await client.subscribe(objectId, { onEvent: ({ data }) => events.push(data), onGap: (gap) => events.push(gap) });
    for (const count of expected) {
      assert.equal((await client.call(objectId, "add")).result, count);
      if (++replyCount === 150) process.kill(Number(process.env.FIRST_WORKER_PID), "SIGKILL");
    }
    await waitUntil(() => events.includes(expected.length));
    assert.deepEqual(events, expected);
  };
  await Promise.all(Array.from({ length: 16 }, (_, index) => countToEnd(`counter/js-${index}`)));
  assert.deepEqual(connectedUrls.slice(0, 2), urls.slice(0, 2));
});

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { copyFileSync, writeFileSync } from "node:fs";
import { test } from "node:test";
import generateTypes, { astToString } from "openapi-typescript";
import { createOutputDirectory, repositoryDirectory, token, urls } from "./environment.js";

test("a client generated from the served document compiles and works", async () => {
  const directory = createOutputDirectory("generated-client");
  const description = await (await fetch(`${urls[0]}/openapi.json`)).json();
  writeFileSync(`${directory}/schema.d.ts`, astToString(await generateTypes(structuredClone(description))));
  copyFileSync(new URL("generated-client.ts", import.meta.url), `${directory}/index.ts`);
  execFileSync(
    `${repositoryDirectory}node_modules/.bin/tsc`,
    ["--strict", "--skipLibCheck", "--module", "nodenext", `${directory}/index.ts`],
    { stdio: "inherit" },
  );

  const { sendRequests } = await import(`${directory}/index.js`);
  const bodies = await sendRequests(urls[0], token);
  assert.deepEqual(
    [bodies.CallResult.result, bodies.ObjectDescription.state.count, bodies.Problem.reason],
    [1, 1, "too_far"],
  );
  for (const [name, body] of Object.entries(bodies)) {
    const { properties, required } = description.components.schemas[name];
    const undocumented = Object.keys(body).filter((member) => !(member in properties));
    const missing = required.filter((member) => !(member in body));
    assert.deepEqual({ undocumented, missing }, { undocumented: [], missing: [] });
  }
});

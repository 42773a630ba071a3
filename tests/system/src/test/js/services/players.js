// Keeps one client connected for each line of the token file, and prints each one's session ID.
import { LeaseholdClient } from "../../../../../../clients/typescript/src/index.js";
import { token as tokenLines, urls } from "../environment.js";

const tokens = tokenLines.split("\n");

async function connectPlayers() {
  while (tokens.length > 0) {
    // A long interval keeps the clients on the first worker although the machine is busy.
    const client = new LeaseholdClient({ urls, token: tokens.pop(), pingIntervalMs: 2000 });
    console.log((await client.call(`member/${process.argv[2]}${tokens.length}`, "getSessionId")).result);
  }
}

await Promise.all(Array.from({ length: 32 }, connectPlayers));

// A mock payment service and a consumer of the ledger. It prints each request and entry as a JSON line.
import { LeaseholdClient, refuse } from "../../../../../../clients/typescript/src/index.js";
import { token, urls } from "../environment.js";

const client = new LeaseholdClient({ urls, token });
await client.serveRequests("payments", {
  verify(receipt, request) {
    console.log(JSON.stringify({ ...request, receipt }));
    if (receipt === "forged") refuse("bad_receipt", { receipt });
    return receipt === "stalled" ? new Promise(() => {}) : { gems: receipt === "unsendable" ? NaN : 10 };
  },
});
await client.consumeFeed("ledger", { group: "totals" }, async (entries) => {
  const lines = entries.map((entry) => `${JSON.stringify(entry)}\n`);
  await new Promise((resolve) => process.stdout.write(lines.join(""), resolve));
});

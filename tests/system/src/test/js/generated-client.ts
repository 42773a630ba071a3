// openapi.test.js compiles this file against the types that it generates.
import createClient from "openapi-fetch";
import type { components, paths } from "./schema.js";

export async function sendRequests(baseUrl: string, token: string): Promise<Partial<components["schemas"]>> {
  const client = createClient<paths>({ baseUrl, headers: { Authorization: `Bearer ${token}` } });
  const path = { type: "counter", key: "generated é?" };
  const callMethod = (method: string) =>
    client.POST("/v1/objects/{type}/{key}/calls/{method}", {
      params: { path: { ...path, method }, header: { "Idempotency-Key": method } },
      body: {},
    });
  await callMethod("add");
  return {
    CallResult: (await callMethod("add")).data,
    Problem: (await callMethod("decline")).error,
    ObjectDescription: (await client.GET("/v1/objects/{type}/{key}", { params: { path } })).data,
  };
}

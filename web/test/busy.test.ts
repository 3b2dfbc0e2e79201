import assert from "node:assert/strict";
import { test } from "node:test";

import { fetchApi } from "../src/api.js";

async function triesAfter(headers: Record<string, string>) {
  const answers = [new Response(null, { status: 503, headers }), new Response("", { headers: { "Stet-Api": "1" } })];
  const { status } = await fetchApi("http://127.0.0.1", "manuscripts", {}, async () => answers.shift()!);
  return [2 - answers.length, status];
}

test("a call is repeated only if the service says when to come back", async () => {
  assert.deepEqual(await triesAfter({ "Stet-Api": "1", "Retry-After": "1" }), [2, 200]);
  assert.deepEqual(await triesAfter({ "Stet-Api": "1" }), [1, 503]);
  assert.deepEqual(await triesAfter({ "Retry-After": "1" }), [1, 503]);
});

// Which calls count as repeats.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { test } from "node:test";
import { fetchOnce } from "../src/keys.js";

test("an unanswered call keeps its key until its caller goes on, or a day passes", async (t) => {
  let status = 503;
  const server = createServer((request, response) =>
    response.writeHead(status, { "Stet-Api": "2" }).end(request.headers["idempotency-key"]),
  );
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close());
  const keyOf = async (book: string, body: string, answer: number) => {
    status = answer;
    const url = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
    return (await fetchOnce(url, `${book}/content?force=true`, { method: "PUT", body })).text();
  };
  const first = await keyOf("novel", "A", 503);
  await keyOf("other", "B", 200);
  assert.equal(await keyOf("novel", "A", 503), first);
  await keyOf("novel", "B", 200);
  const second = await keyOf("novel", "A", 503);
  assert.notEqual(second, first);
  t.mock.timers.enable({ apis: ["Date"], now: Date.now() + 25 * 60 * 60 * 1000 });
  assert.notEqual(await keyOf("novel", "A", 503), second);
});

// Which calls count as repeats.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { test } from "node:test";
import { edit } from "../src/edits.js";
import { fetchOnce, onNotArchived } from "../src/keys.js";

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

test("any later write to a book ends the cover of a call that has failed, but one that began beside it does not", async (t) => {
  let answer = (_path: string): [number, object?, string?] => [503];
  const keys: string[] = [];
  const server = createServer((request, response) => {
    keys.push(String(request.headers["idempotency-key"]));
    const [status, headers, body] = answer(request.url!);
    response.writeHead(status, { "Stet-Api": "2", ...headers }).end(body ?? '{"results":[]}');
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close());
  const url = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  const keyOf = async (call: string, ...answered: ReturnType<typeof answer>) => {
    answer = () => answered;
    const [path, body] = call.split(" ");
    await fetchOnce(url, `manuscripts/${path}`, { method: "POST", body });
    return keys.at(-1);
  };
  for (const between of [204, 503]) {
    const lost = await keyOf("saga/untrash", 503);
    await keyOf("other/trash", 204);
    await keyOf("saga/share", 201);
    await keyOf('saga/copy {"to":"other"}', 201);
    await keyOf('saga/versions/1/revert {"dry_run":true}', 200);
    await keyOf("saga/edits", 400);
    assert.equal(await keyOf("saga/untrash", 503), lost);
    await keyOf("saga/trash", between);
    assert.notEqual(await keyOf("saga/untrash", 204), lost);
  }
  const copy = await keyOf('saga/copy {"to":"other"}', 503);
  await keyOf("other/trash", 204);
  assert.notEqual(await keyOf('saga/copy {"to":"other"}', 201), copy);
  const made = await keyOf("saga/trash", 503, {}, '{"code":"not_archived"}');
  assert.notEqual(await keyOf("saga/trash", 204), made);

  answer = () => [503];
  await Promise.all(["a", "b"].map((call) => fetchOnce(url, `manuscripts/saga/${call}`, { method: "POST" })));
  const together = keys.slice(-2).sort();
  assert.deepEqual([await keyOf("saga/a", 204), await keyOf("saga/b", 204)].sort(), together);

  let warnings = 0;
  t.after(onNotArchived(() => warnings++));
  answer = () => [200, { "Stet-Archived": "false", "Stet-Repeated": "true" }];
  const { archived, repeated } = await edit({ url, tokenFor: () => "token" }, "saga", [], {});
  assert.deepEqual({ archived, repeated, warnings }, { archived: false, repeated: true, warnings: 1 });
});

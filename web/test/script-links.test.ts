import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { compose, type Attributes, type Delta } from "../src/delta.js";
import type * as Package from "../src/node.js";
import { eventually, newDir, Server } from "./harness.js";

const { connect }: typeof Package = await import(new URL("../lib/node.js", import.meta.url).href);
const cases: { on: string; stored: Attributes; read: Attributes }[] = JSON.parse(
  readFileSync(new URL("../../testdata/script-links.json", import.meta.url), "utf8"),
);

test("a co-editor's link that runs a script is in no reading", async (t) => {
  const server = await new Server().start();
  const laptops = [0, 1].map(() => connect({ url: server.url, token: server.admin, database: newDir() }));
  t.after(() => Promise.all(laptops.map((laptop) => laptop.close())).finally(() => server.kill()));
  const [writer, reader] = [await laptops[0].open("novel"), await laptops[1].open("novel")];
  let watched: Delta = [];
  reader.on("change", ({ patch }) => (watched = compose(watched, patch)));
  async function reads(marks: Attributes) {
    await eventually(() => assert.equal(reader.text(), writer.text()), 20_000);
    for (const [op] of [reader.delta(), watched]) assert.deepEqual(op.attributes ?? {}, marks);
    assert.doesNotMatch(JSON.stringify(await reader.tree()), /alert/);
  }
  for (const [i, { on, stored, read }] of cases.entries()) {
    await writer.edit([{ insert: on, attributes: stored }, { insert: `${i}` }, { delete: writer.length }]);
    await reads(read);
  }
  await writer.edit([{ insert: "map", attributes: { link: "/safe" } }, { delete: writer.length }]);
  await reads({ link: "/safe" });
  await writer.edit([{ retain: 3, attributes: { link: "javascript:alert(1)" } }, { insert: "." }]);
  await reads({});
});

// editTree follows the application's own nodes, whatever their words are.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { mintToken } from "../src/backend.js";
import type * as Package from "../src/node.js";
import { newDir, Server } from "./harness.js";

const { connect }: typeof Package = await import(new URL("../lib/node.js", import.meta.url).href);

const server = await new Server().start();
const token = mintToken(server.secret, { subject: "backend", grants: { "*": "write" } });
const stet = connect({ url: server.url, token, database: newDir() });
after(async () => {
  await stet.close();
  await server.kill();
});

test("anchors stay in their own clauses when one is removed and the rest are reordered and renumbered", async () => {
  const doc = await stet.open("lease");
  const clause = (n: number) => `\nClause ${n}: the tenant pays.`;
  await doc.insert(0, [1, 2, 3].map(clause).join(""));
  await doc.saved();
  const tenantIn = (i: number) => i * clause(1).length + clause(1).indexOf("tenant");
  const anchors = [];
  for (const i of [0, 1, 2]) anchors.push(await doc.addAnchor(tenantIn(i), 6));
  await doc.editTree((tree) => {
    tree.content = tree.content!.slice(1).toReversed();
    tree.content.forEach(({ content }, i) => (content![0].text = clause(i + 1).slice(1)));
  });
  assert.equal(doc.text(), clause(1) + clause(2));
  const found = await doc.findAnchors(anchors);
  assert.deepEqual(
    found.map((anchor) => (anchor.state === "intact" ? anchor.ranges[0].at : anchor.state)),
    ["gone", tenantIn(1), tenantIn(0)],
  );
});

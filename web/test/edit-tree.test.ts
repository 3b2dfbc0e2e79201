// editTree follows the application's own nodes, whatever their words are.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { mintToken } from "../src/backend.js";
import type * as Package from "../src/node.js";
import type { Attributes, Delta } from "../src/delta.js";
import { Lines } from "../src/lines.js";
import { Trace } from "../src/origins.js";
import { newDir, seeded, Server } from "./harness.js";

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

const paragraphOf = (text: string): Package.TreeNode => ({ type: "paragraph", content: [{ type: "text", text }] });

test("a long text reads as its altered tree, and its anchors go with their paragraphs", async () => {
  for (let seed = 0; seed < 40; seed++) {
    const random = seeded(seed);
    const blockOf = (i: number): Delta => {
      const markers: Attributes[] = [{ in: `blockquote:q${i}` }, { block: "heading" }, { block: "horizontalRule" }];
      const marker = markers.at(random(40));
      const words = random(4) ? [{ insert: `Clause ${i} 😀 ` }, { insert: "holds", attributes: { bold: true } }] : [];
      return [{ insert: "\n", attributes: marker }, ...(marker?.block === "horizontalRule" ? [] : words)];
    };
    const doc = await stet.open(`long ${seed}`);
    await doc.edit(Array.from({ length: 150 }, (_, i) => blockOf(i)).flat());
    const followed = doc.text().match(/Clause \d+ /g)![random(50)];
    const anchor = await doc.addAnchor([...doc.text().split(followed)[0]].length, followed.length);
    let altered!: Package.TreeNode;
    await doc.editTree((tree) => {
      const all = (altered = tree).content!;
      const isFollowed = (node: Package.TreeNode) => JSON.stringify(node).includes(followed);
      for (let n = 1 + random(4); n > 0; n--) {
        const [at, to] = [random(all.length), random(all.length)];
        [
          () => all.splice(at, 0, paragraphOf(`New ${n}`)),
          () => isFollowed(all[at]) || all.splice(at, 1),
          () => all[at].content?.[0].text && (all[at].content[0].text += "now "),
          () => all.splice(to, 0, ...all.splice(at, 1 + random(3) * 15)),
          () => all.splice(to, 0, ...all.splice(all.findIndex(isFollowed), 1)),
          () => (all[at] = { type: "blockquote", content: [all[at]] }),
        ][random(6)]();
      }
    });
    assert.deepEqual(await doc.tree(), altered, `seed ${seed}`);
    const [{ state, ranges }] = await doc.findAnchors([anchor]);
    assert.deepEqual(
      [state, doc.text(ranges[0].at, ranges[0].at + ranges[0].length)],
      ["intact", followed],
      `seed ${seed}`,
    );
    await doc.close();
  }
});

test("only the surroundings of what has changed are compared", async () => {
  const words = Array.from({ length: 1000 }, (_, i) => `Clause ${i}`);
  const text = [{ insert: words.map((each) => `\n${each}`).join("") }];
  const doc = { type: "doc", content: words.map(paragraphOf) };
  const trace = new Trace(Lines.of(text), { doc, markers: words.map((_, i) => i + 1) });
  for (const i of [100, 500, 900]) doc.content[i].content![0].text += "!";
  const compared: number[] = [];
  await trace.change(text, async (_, changed) => {
    compared.push(JSON.parse(changed).content.length);
    return { patch: [], moves: null };
  });
  assert.deepEqual(compared, [23]);
});

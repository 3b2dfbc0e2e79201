// The block format has two implementations: the binding, and Go's package blocks behind the HTTP API. They must agree.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import type { Node } from "prosemirror-model";
import type { Attributes, Delta } from "../src/delta.js";
import { Lines } from "../src/lines.js";
import { Codec } from "../src/prosemirror/codec.js";
import { Layout } from "../src/prosemirror/layout.js";
import { TreeReader } from "../src/prosemirror/read.js";
import { patchFor } from "../src/prosemirror/write.js";
import { seeded, Server } from "./harness.js";
import { Generator, pick, seeds, type Random } from "./random.js";
import { fullSchema, installDOM } from "./schemas.js";

let server: Server;
before(async () => {
  await installDOM();
  server = await new Server().start();
});
after(() => server.kill());

const codec = new Codec(fullSchema);

function show(delta: Delta) {
  const [lines, reader] = [Lines.of(delta), new TreeReader(codec)];
  const reading = reader.read(lines.all);
  const doc = fullSchema.topNodeType.create(
    null,
    reading.top.map(({ node }) => node),
  );
  return { lines, reader, doc, layout: new Layout(doc, reading) };
}

function write(doc: Node): Delta {
  const { lines, reader, layout } = show([]);
  return lines.apply(patchFor(codec, reader, { lines, before: layout, after: doc }).patch).slice();
}

let made = 0;

/** Imports a file as a new manuscript, and returns a function that exports that. */
async function upload(format: string, body: string) {
  const name = `twin${made++}`;
  await server.api("PUT", name, `/content?format=${format}&force=true`, body);
  return (format: string) => server.api("GET", name, `/content?format=${format}`);
}

/** Checks that a text reads the same after Go has read it, written it as a file, and read that. */
async function survives(delta: Delta, where: string) {
  const original = await upload("delta", JSON.stringify(delta));
  const want = show(JSON.parse(await original("delta"))).doc; // without any unsafe links
  for (const format of ["prosemirror", "html"]) {
    const copy = await upload(format, await original(format));
    assert.deepEqual(show(JSON.parse(await copy("delta"))).doc.toJSON(), want.toJSON(), `${where}, as ${format}`);
  }
}

test("any document of Tiptap's comes back from Go, as JSON and as HTML", async () => {
  for (const seed of seeds(15)) await survives(write(new Generator(fullSchema, seeded(seed)).doc()), `seed ${seed}`);
});

/** What concurrent edits can leave of lists and tables. */
function damaged(random: Random): Delta {
  const cell = () => `table:t/tableRow:${pick(random, ["r", "s", "u"])}/tableCell:${pick(random, ["a", "b", "c"])}`;
  const others = ["", "table:t", "table:t/tableRow:r", "bulletList:l", "bulletList:l/listItem:i", "taskList:k"];
  const marker = (): Attributes => ({
    in: random(3) > 0 ? cell() : pick(random, others),
    ...(random(4) === 0 && { end: true }),
    ...(random(8) === 0 && pick<Attributes>(random, [{ "in.a.colspan": 2 }, { "in.b.rowspan": 3 }])),
  });
  return Array.from({ length: 1 + random(14) }, (_, i) => [
    { insert: "\n", attributes: marker() },
    ...(random(3) > 0 ? [{ insert: `w${i}` }] : []),
  ]).flat();
}

test("Go repairs lists and tables as the binding does", async () => {
  for (const seed of seeds(30)) {
    const delta = damaged(seeded(seed));
    const inGo = fullSchema.nodeFromJSON(
      JSON.parse(await (await upload("delta", JSON.stringify(delta)))("prosemirror")),
    );
    assert.deepEqual(inGo.toJSON(), show(delta).doc.toJSON(), `seed ${seed}: ${JSON.stringify(delta)}`);
  }
});

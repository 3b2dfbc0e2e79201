// Edits through the service, against the same work on a laptop.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { Editor } from "@tiptap/core";
import { content } from "../editor/content/content.js";
import type { Delta } from "../src/delta.js";
import type * as Package from "../src/node.js";
import { accept, reject, suggest, suggestionsIn } from "../src/suggestions/index.js";
import { StetExtension } from "../src/tiptap.js";
import { eventually, newDir, seeded, Server } from "./harness.js";
import { connect } from "./package.js";
import { installDOM } from "./schemas.js";

let server: Server;
let stet: Package.Stet;

before(async () => {
  server = await new Server().start();
  stet = connect({ url: server.url, token: server.admin, database: newDir() });
});

after(async () => {
  await stet.close();
  await server.kill();
});

const read = async (name: string, format: "delta" | "text", part = {}) =>
  new TextDecoder().decode((await stet.fetchFile(name, format, part))!.data);

test("a program reads a chapter, streams a suggestion and finds the book in the feed", async () => {
  await stet.importFile("novel", "# One\n\nShe came.\n\n# Two\n\nHe left.", { format: "markdown" });
  assert.deepEqual((await stet.outline("novel")).sections[1], { title: "Two", level: 1, from: 14, to: 27 });
  const { results } = await stet.edit("novel", [{ prefix: "left.", replace: " So" }], { suggest: true });
  const { revision } = await stet.edit("novel", [
    { suggestion: results[0].suggestion!, offset: 3, append: " it goes." },
  ]);
  assert.equal(await read("novel", "text", { section: "Two" }), "\nTwo\nHe left. So it goes.");
  await server.cut("novel");
  await eventually(async () => {
    const { changes } = await stet.changes();
    assert.equal(changes.find(({ manuscript }) => manuscript === "novel")?.revision, revision);
  });
});

test("a stream goes on while somebody types beside it in the editor", async () => {
  await installDOM();
  await stet.importFile("tale", "Once. The end.", { format: "markdown" });
  const [{ suggestion }] = (await stet.edit("tale", [{ prefix: "Once.", replace: " So" }], { suggest: true })).results;
  const manuscript = await stet.open("tale");
  await eventually(() => assert.equal(manuscript.text(), "\nOnce. So The end."));
  const editor = new Editor({ extensions: [...content(), StetExtension.configure({ manuscript })] });
  await eventually(() => assert.equal(editor.getText(), "Once. So The end."));
  editor.chain().insertContentAt(5, "!").selectAll().setBold().run();
  await eventually(async () => assert.match(await read("tale", "delta"), /bold/));
  await manuscript.saved();
  const { results } = await stet.edit("tale", [{ suggestion: suggestion!, offset: 3, append: " on." }]);
  assert.equal(results[0].status, "applied");
  await eventually(() => assert.equal(editor.getText(), "Once!. So on. The end."));
  assert.deepEqual(
    suggestionsIn(manuscript).map(({ inserted }) => inserted),
    [" So on."],
  );
  editor.destroy();
});

test("an import is reverted, and a later edit stays", async () => {
  await stet.importFile("essay", "One fine day.", { format: "markdown" });
  await stet.importFile("essay", "One foul day.", { format: "markdown", base: "*" });
  await stet.edit("essay", [{ prefix: "day.", replace: " Later." }]);
  const { versions }: { versions: { id: number; reason: string }[] } = JSON.parse(
    await server.api("GET", "essay", "/versions"),
  );
  assert.deepEqual((await stet.revert("essay", versions.find(({ reason }) => reason === "import")!.id)).skipped, []);
  assert.equal(await read("essay", "text"), "\nOne fine day. Later.");
});

test("a verdict through the service leaves what an editor's does", async () => {
  const book: Delta = [
    { insert: "\n", attributes: { block: "heading" } },
    { insert: "abc\nde" },
    { insert: "fg", attributes: { bold: true } },
    { insert: "\n", attributes: { in: "bulletList:l/listItem:i" } },
    { insert: "hijk\nlmn" },
  ];
  let settled = 0;
  for (let seed = 0; seed < 24; seed++) {
    const below = seeded(seed);

    const words = () => ["X", "X\nY", "\n"][below(3)];
    const [name, copy] = [`text${seed}`, `copy${seed}`];
    const doc = await stet.open(name);
    await doc.edit(book);
    for (const author of ["Ann", "Ben"])
      await suggest(
        doc,
        [{ retain: 1 + below(15) }, below(2) ? { insert: words() } : { delete: 1 + below(3) }],
        author,
      );
    await doc.saved();
    const prefix = doc.text().slice(0, 2 + below(17));
    await stet.edit(name, [{ prefix, replace: words() }], { suggest: true });
    await eventually(async () => assert.equal(doc.text(), await read(name, "text")));
    await stet.copy(name, copy);

    const [{ suggestions }, shown] = [await stet.suggestions(copy), suggestionsIn(doc)];
    const chosen = suggestions[below(suggestions.length)];
    const same = shown.find(({ from, author }) => from === chosen.at && author === chosen.author)!;
    assert.deepEqual([same.inserted, same.deleted], [chosen.inserted, chosen.deleted], `seed ${seed}`);
    const verdict = below(2) ? "accept" : "reject";
    const [{ status }] = (await stet.edit(copy, [{ suggestion: chosen.id, verdict }])).results;
    if (status !== "unsupported") {
      await { accept, reject }[verdict](doc, [same]);
      settled++;
    }
    await doc.saved();
    assert.equal(await read(copy, "delta"), await read(name, "delta"), `seed ${seed}: ${verdict} is ${status}`);
  }
  assert.ok(settled >= 18, `only ${settled} were settled`);
});

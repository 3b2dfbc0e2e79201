// Suggestions in code and in containers, with the extensions of the guide.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { Editor } from "@tiptap/core";
import { TableKit } from "@tiptap/extension-table";
import { StarterKit } from "@tiptap/starter-kit";
import type * as Package from "../src/node.js";
import { load } from "../src/prosemirror/index.js";
import { accept, reject, suggest, suggestionsIn } from "../src/suggestions/index.js";
import { starterKit, StetExtension, Suggestions } from "../src/tiptap.js";
import { eventually, newDir, Server } from "./harness.js";
import { installDOM } from "./schemas.js";

const { connect }: typeof Package = await import(new URL("../lib/node.js", import.meta.url).href);

let server: Server, stet: Package.Stet;
before(async () => {
  await installDOM();
  server = await new Server().start();
  stet = connect({ url: server.url, token: server.admin, database: newDir() });
});
after(() => stet.close().then(() => server.kill()));

async function open(name: string, markdown: string) {
  await server.api("PUT", name, "/content?format=markdown", markdown);
  const manuscript = await stet.open(name);
  await eventually(() => assert.ok(manuscript.length > 0));
  const editor = new Editor({
    extensions: [StarterKit.configure(starterKit), TableKit, Suggestions, StetExtension.configure({ manuscript })],
  });
  load(editor.view);
  return { manuscript, editor };
}

test("suggestions and comments show in inline code and in a code block", async () => {
  const { manuscript, editor } = await open("code", "Run `make all` now.\n\n```\nlimit = 1\n```\n");
  for (const [old, insert] of Object.entries({ all: "test", "1": "2" }))
    await suggest(manuscript, [{ retain: manuscript.text().indexOf(old) }, { delete: old.length }, { insert }], "Bot");
  for (const words of ["make", "limit"])
    await manuscript.edit([
      { retain: manuscript.text().indexOf(words) },
      { retain: words.length, attributes: { comment: [words] } },
    ]);
  const texts = (tag: string) => [...editor.view.dom.querySelectorAll(tag)].map((element) => element.textContent);
  assert.deepEqual(["del", "ins", "[data-comment]"].map(texts), [
    ["all", "1"],
    ["test", "2"],
    ["make", "limit"],
  ]);
  editor.destroy();
});

const cell = (...texts: string[]) => `tableCell(${texts.map((text) => `paragraph("${text}")`).join(", ")})`;
const item = (...texts: string[]) => cell(...texts).replace("tableCell", "listItem");
const table = "| A |\n| --- |\n| Oil can |\n| Rope |\n";
const tableWith = (...texts: string[]) =>
  `table(tableRow(tableHeader(paragraph("A"))), tableRow(${cell(...texts)}), tableRow(${cell("Rope")}))`;

for (const [where, markdown, words, expected] of [
  ["at the end of a cell", table, "can", tableWith("Oil can", "new")],
  ["within a cell", table, "Oil", tableWith("Oil", "new can")],
  ["between items", "- one\n- two\n", "one", `bulletList(${item("one")}, ${item("new")}, ${item("two")})`],
  ["within the last item", "- one two\n", "one", `bulletList(${item("one", "new two")})`],
  ["after a list", "- one\n", "one", `bulletList(${item("one")}), paragraph("new")`],
  ["within a quotation", "> a\n>\n> b\n", "a", 'blockquote(paragraph("a"), paragraph("new"), paragraph("b"))'],
])
  test(`a paragraph that a program suggests ${where} cuts nothing in two`, async () => {
    const { manuscript, editor } = await open(where, markdown);
    const was = editor.state.doc.toString();
    for (const [verdict, result] of [
      [reject, was],
      [accept, `doc(${expected})`],
    ] as const) {
      await suggest(
        manuscript,
        [{ retain: manuscript.text().indexOf(words) + words.length }, { insert: "\nnew" }],
        "Bot",
      );
      await verdict(manuscript, suggestionsIn(manuscript));
      assert.equal(editor.state.doc.toString(), result);
    }
    editor.destroy();
  });

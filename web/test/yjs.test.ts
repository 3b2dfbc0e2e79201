// Documents made by real Yjs and y-prosemirror go into a real server, and are read back by the binding.

import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { Fragment, Schema, type Node } from "prosemirror-model";
import { schema as basic } from "prosemirror-schema-basic";
import { addListNodes } from "prosemirror-schema-list";
import { prosemirrorToYDoc, yXmlFragmentToProseMirrorRootNode } from "y-prosemirror";
import * as Y from "yjs";
import type * as Package from "../src/node.js";
import { Codec } from "../src/prosemirror/codec.js";
import { TreeReader } from "../src/prosemirror/read.js";
import { importYjs } from "../src/yjs/index.js";
import { fetched, newDir, seeded, Server } from "./harness.js";
import { Generator, seeds } from "./random.js";
import { fullSchema } from "./schemas.js";

const { connect }: typeof Package = await import(new URL("../lib/node.js", import.meta.url).href);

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

const into = (name: string) => ({ url: server.url, token: server.admin, name, guess: true });
const exported = async (name: string, format: string) =>
  (await server.api("GET", name, `/content?format=${format}`)).trim();

async function shownWith(schema: Schema, name: string): Promise<Node> {
  const manuscript = await fetched(stet.open(name));
  const { top } = new TreeReader(new Codec(schema)).read(manuscript.lines.all);
  await manuscript.close();
  return schema.topNodeType.create(null, Fragment.from(top.map(({ node }) => node)));
}

function runCommand(name: string, updates: Uint8Array[], ...flags: string[]) {
  const files = updates.map((update) => {
    const file = join(newDir(), "update");
    writeFileSync(file, update);
    return file;
  });
  const env = { ...process.env, STET_SERVER: server.url, STET_TOKEN: server.admin };
  const command = join(import.meta.dirname, "../lib/yjs/command.js");
  return spawnSync(process.execPath, [command, name, ...files, ...flags], { env, encoding: "utf8" });
}

for (const schema of [undefined, fullSchema])
  test(`random documents with every Tiptap extension read as y-prosemirror reads them, or the loss is reported, ${schema ? "with" : "without"} the schema`, async (t) => {
    let exact = 0;
    const todo = seeds(60);
    for (const seed of todo) {
      const fragment = prosemirrorToYDoc(new Generator(fullSchema, seeded(seed)).doc(), "default").getXmlFragment(
        "default",
      );
      const name = `random ${seed} ${!!schema}`;
      const { lost } = await importYjs(fragment, { ...into(name), force: true, schema });
      const want = yXmlFragmentToProseMirrorRootNode(fragment, fullSchema);
      const got = await shownWith(fullSchema, name);
      // Like every import, this keeps only links to the web, mail and telephones.
      if (lost.length > 0 && JSON.stringify(want).includes("ftp://")) {
        assert.match(lost.join(), /^addresses that are unsafe/, `seed ${seed}`);
        assert.equal(got.textContent, want.textContent, `seed ${seed}`);
        continue;
      }
      assert.deepEqual(lost, [], `seed ${seed}`);
      if (!got.eq(want)) assert.deepEqual(got.toJSON(), want.toJSON(), `seed ${seed}`);
      exact++;
    }
    t.diagnostic(`${exact} of ${todo.length} were exact`);
    assert.ok(exact > todo.length / 2);
  });

test("the command takes ProseMirror's own schema, stores images, and says what it leaves out", async () => {
  const schema = new Schema({
    nodes: addListNodes(basic.spec.nodes, "paragraph block*", "block"),
    marks: basic.spec.marks,
  });
  const gif = `data:image/gif;base64,${btoa("GIF89a" + "x".repeat(50_000))}`;
  const paragraph = (...content: Node[]) => schema.node("paragraph", null, content);
  const ydoc = prosemirrorToYDoc(
    schema.node("doc", null, [
      schema.node(
        "ordered_list",
        { order: 7 },
        schema.node("list_item", null, paragraph(schema.text("Tea", [schema.mark("strong")]))),
      ),
      paragraph(schema.node("image", { src: gif, title: "long ".repeat(4000) })),
      paragraph(schema.text("Run", [schema.mark("link", { href: "javascript:alert(1)" })])),
    ]),
  );
  ydoc.getMap("settings").set("font", "serif");

  const { status, stderr } = runCommand("basic", [Y.encodeStateAsUpdate(ydoc)], "--guess");
  assert.equal(status, 0, stderr);
  assert.match(
    stderr,
    /^Not kept: .*"title" of image.*\nNot kept: .*unsafe.*\nNot kept: .*"settings".*\n(Check: .*\n){4}$/,
  );
  assert.deepEqual(stderr.match(/(?<=^Check: (if )?")\w+/gm), ["link", "ordered_list", "list_item", "strong"]);
  const html = await exported("basic", "html");
  assert.match(html, /<ol start="7">\s*<li>\s*(<p>)?<strong>Tea</);
  assert.ok(html.includes(gif) && !html.includes("javascript"));
  assert.match(String(await shownWith(schema, "basic")), /ordered_list\(list_item\(paragraph\(strong\("Tea"/);
});

test("a link that could run a script is not shown, even inside an inline node or on a block", async () => {
  const link = fullSchema.mark("link", { href: "javascript:alert(1)" });
  const citation = fullSchema.node("citation", null, fullSchema.text("Run", [link]));
  const doc = fullSchema.node("doc", null, fullSchema.node("paragraph", null, [fullSchema.text("See "), citation]));
  await importYjs(prosemirrorToYDoc(doc).getXmlFragment("prosemirror"), into("citation"));
  for (const format of ["html", "markdown"])
    assert.doesNotMatch(await exported("citation", format), /(href="|\]\()javascript/);
  const manuscript = await fetched(stet.open("citation"));
  await manuscript.insert(manuscript.length, "\n", { "block.$marks": `json:${JSON.stringify([link])}` });
  const spec = { ...fullSchema.spec, nodes: fullSchema.spec.nodes.update("doc", { content: "block+", marks: "_" }) };
  const shown = await shownWith(new Schema(spec), "citation");
  assert.equal(String(shown), 'doc(paragraph("See ", citation("Run")), paragraph)');
});

test("an inline node that is too long to store refuses the import, and is named", async () => {
  const citation = fullSchema.node("citation", null, fullSchema.text("Run ".repeat(5000)));
  const doc = fullSchema.node("doc", null, fullSchema.node("paragraph", null, citation));
  await assert.rejects(
    importYjs(prosemirrorToYDoc(doc).getXmlFragment("prosemirror"), into("long citation")),
    /inline node of type "citation" is over 16 kB/,
  );
});

test("a schema's own marks show after an import, whatever they are called", async () => {
  const withId = { attrs: { id: {} } };
  const own = { comment: withId, insertion: { ...withId, excludes: "" }, deletion: withId, dropped: {}, bold: {} };
  const marks = basic.spec.marks.append({ ...own, highlight: { excludes: "" } });
  const schema = new Schema({ nodes: basic.spec.nodes, marks });
  const words = [...Object.keys(own), "highlight", "strong"].map((name) =>
    schema.text(name, [schema.mark(name, { id: "a" })]),
  );
  const doc = schema.node("doc", null, schema.node("paragraph", null, words));
  const { lost } = await importYjs(prosemirrorToYDoc(doc).getXmlFragment("prosemirror"), into("own marks"));
  assert.deepEqual(lost, []);
  assert.deepEqual((await shownWith(schema, "own marks")).toJSON(), doc.toJSON());
});

test("marks that may overlap show after an import, though an older y-prosemirror put no hash on them", async () => {
  const names = ["comment", "insertion", "deletion", "remark"];
  const attrs = { id: "a", author: "ann" };
  const schemaWith = (excludes?: string) => {
    const marks = Object.fromEntries(names.map((name) => [name, { attrs: { id: {}, author: {} }, excludes }]));
    return new Schema({ nodes: basic.spec.nodes, marks });
  };
  // Marks that cannot overlap get no hash from any version.
  const plain = schemaWith();
  const words = names.map((name) => plain.text(name, [plain.mark(name, attrs)]));
  const doc = plain.node("doc", null, plain.node("paragraph", null, words));
  const fragment = prosemirrorToYDoc(doc).getXmlFragment("prosemirror");
  assert.deepEqual((await importYjs(fragment, into("no hash"))).guessed.overlapping, names);
  for (const schema of [plain, schemaWith("")]) {
    const name = `no hash, ${schema === plain}`;
    await importYjs(fragment, { ...into(name), schema });
    assert.deepEqual((await shownWith(schema, name)).toJSON(), doc.toJSON());
  }
});

test("an image that is alone in a schema's own text block shows after an import", async () => {
  const nodes = basic.spec.nodes.append({ banner: { group: "block", content: "inline*" } });
  const schema = new Schema({ nodes, marks: basic.spec.marks });
  const image = schema.node("image", { src: "https://example.org/a.png" });
  const doc = schema.node("doc", null, schema.node("banner", null, image));
  await importYjs(prosemirrorToYDoc(doc).getXmlFragment("prosemirror"), { ...into("banner"), schema });
  assert.equal(String(await shownWith(schema, "banner")), "doc(banner(image))");
});

test("an import names an inline node with text that is alone in a schema's own text block", async () => {
  const nodes = basic.spec.nodes.append({
    banner: { group: "block", content: "inline*" },
    math: { group: "inline", inline: true, content: "text*" },
  });
  const schema = new Schema({ nodes });
  const doc = schema.node("doc", null, schema.node("banner", null, schema.node("math", null, schema.text("E=mc2"))));
  const { guessed } = await importYjs(prosemirrorToYDoc(doc).getXmlFragment("prosemirror"), into("formula"));
  assert.deepEqual(guessed.inline, ["math"]);
});

test("an import names a highlight that has no hash, since it may overlap", async () => {
  const schema = new Schema({ nodes: basic.spec.nodes, marks: { highlight: { attrs: { id: {} } } } });
  const words = schema.text("a", [schema.mark("highlight", { id: "1" })]);
  const doc = schema.node("doc", null, schema.node("paragraph", null, words));
  const { guessed } = await importYjs(prosemirrorToYDoc(doc).getXmlFragment("prosemirror"), into("highlight"));
  assert.deepEqual(guessed.overlapping, ["highlight"]);
});

test("a document that uses only strong shows it, though its schema has bold too", async () => {
  const doc = basic.node("doc", null, basic.node("paragraph", null, basic.text("Tea", [basic.mark("strong")])));
  const fragment = prosemirrorToYDoc(doc).getXmlFragment("prosemirror");
  assert.deepEqual((await importYjs(fragment, into("strong"))).guessed.renamed, ["strong"]);
  assert.equal(String(await shownWith(basic, "strong")), String(doc));
  const withBold = new Schema({ nodes: basic.spec.nodes, marks: basic.spec.marks.append({ bold: {} }) });
  await importYjs(fragment, { ...into("strong and bold"), schema: withBold });
  assert.equal(String(await shownWith(withBold, "strong and bold")), String(doc));
  await server.api("PUT", "a copy", "/content?format=prosemirror", await exported("strong and bold", "prosemirror"));
  assert.equal(String(await shownWith(withBold, "a copy")), String(doc));
});

test("the command names what it had to guess of a schema, and is exact once it is told", async () => {
  const names = ["comment", "insertion", "deletion", "remark"];
  const nodes = basic.spec.nodes.append({ banner: { group: "block", content: "inline*" } });
  const schemaWith = (excludes?: string) => {
    const marks = Object.fromEntries(names.map((name) => [name, { attrs: { id: {}, author: {} }, excludes }]));
    return new Schema({ nodes, marks });
  };
  const plain = schemaWith(); // whose marks get no hash, as none do from an older y-prosemirror
  const words = names.map((name) => plain.text(name, [plain.mark(name, { id: "a", author: "ann" })]));
  const image = plain.node("image", { src: "https://example.org/a.png" });
  const doc = plain.node("doc", null, [plain.node("paragraph", null, words), plain.node("banner", null, image)]);
  const updates = [Y.encodeStateAsUpdate(prosemirrorToYDoc(doc))];

  const advised = runCommand("told", updates, "--guess").stderr.match(/--(overlapping|inline) \w+$/gm)!;
  assert.deepEqual(advised, [...names.map((name) => `--overlapping ${name}`), "--inline image"]);
  const { status, stderr } = runCommand("told", updates, "--force", ...advised.flatMap((flag) => flag.split(" ")));
  assert.deepEqual([status, stderr], [0, ""]);
  assert.deepEqual((await shownWith(schemaWith(""), "told")).toJSON(), doc.toJSON());
});

test("a mark that has a hash in one place may overlap in all, as after an upgrade of y-prosemirror", async () => {
  const schema = new Schema({ nodes: basic.spec.nodes, marks: { comment: { attrs: { id: {} }, excludes: "" } } });
  const commented = (id: string) => schema.text(id, [schema.mark("comment", { id })]);
  const docOf = (...words: Node[]) => schema.node("doc", null, schema.node("paragraph", null, words));
  const fragment = prosemirrorToYDoc(docOf(commented("new"))).getXmlFragment("prosemirror");
  ((fragment.get(0) as Y.XmlElement).get(0) as Y.XmlText).insert(0, "old", { comment: { id: "old" } });
  const { guessed } = await importYjs(fragment, into("upgraded"));
  assert.deepEqual(guessed, { overlapping: [], inline: [], renamed: [] });
  assert.deepEqual((await shownWith(schema, "upgraded")).toJSON(), docOf(commented("old"), commented("new")).toJSON());
});

test("items that Quill has indented alike stay side by side, however many levels they skip", async () => {
  const text = new Y.Doc().getText("quill");
  const items = Object.entries({ a: 1, b: 1, c: 3, d: 3, e: 2, f: 0 });
  text.applyDelta(
    items.flatMap(([insert, indent]) => [{ insert }, { insert: "\n", attributes: { list: "bullet", indent } }]),
  );
  await importYjs(text, into("indented"));
  const shape = String(await shownWith(fullSchema, "indented")).replace(/doc|listItem|paragraph|[", ]/g, "");
  assert.equal(shape.replaceAll("bulletList", "L"), "(L(((a))((b)L(((c))((d))((e))))((f))))");
});

test("Quill's lines become headings, lists, quotations, code and tables", async () => {
  const text = new Y.Doc().getText("quill");
  const line = (insert: string, attributes: object) => [{ insert }, { insert: "\n", attributes }];
  text.applyDelta([
    ...line("Stores", { header: 2 }),
    { insert: "Plain 😀\n" },
    { insert: "Bold", attributes: { bold: true, link: "https://example.org/" } },
    { insert: "2", attributes: { script: "super" } },
    { insert: { image: "https://example.org/map.png" } },
    { insert: new Y.Map() },
    { insert: "\n", attributes: { align: "center" } },
    ...line("Tea", { list: "bullet" }),
    ...line("Green", { list: "ordered", indent: 1 }),
    ...line("Maps", { list: "bullet" }),
    ...line("Pack", { list: "checked" }),
    ...line("Said", { blockquote: true }),
    ...["a = 1", "", "b = 2"].flatMap((code) => line(code, { "code-block": "python" })),
    ...["r1", "r1", "r2", "r2"].flatMap((row, i) => line(`${i}`, { table: row })),
    { insert: "End\n" },
  ]);
  const { lost } = await importYjs(text, into("quill"));
  assert.deepEqual(lost, ["shared types embedded in the text were left out"]);
  const inlineImages = new Schema({
    ...fullSchema.spec,
    nodes: fullSchema.spec.nodes.update("image", { ...fullSchema.nodes.image.spec, inline: true, group: "inline" }),
  });
  const doc = await shownWith(inlineImages, "quill");
  assert.deepEqual(doc.children.map(String), [
    'heading("Stores")',
    'paragraph("Plain 😀")',
    'paragraph(link(bold("Bold")), superscript("2"), image)',
    'bulletList(listItem(paragraph("Tea"), orderedList(listItem(paragraph("Green")))), listItem(paragraph("Maps")))',
    'taskList(taskItem(paragraph("Pack")))',
    'blockquote(paragraph("Said"))',
    'codeBlock("a = 1\\n\\nb = 2")',
    'table(tableRow(tableCell(paragraph("0")), tableCell(paragraph("1"))), tableRow(tableCell(paragraph("2")), tableCell(paragraph("3"))))',
    'paragraph("End")',
  ]);
  const attributes = [doc.child(0).attrs.level, doc.child(2).attrs.textAlign, doc.child(4).child(0).attrs.checked];
  assert.deepEqual(attributes, [2, "center", true]);
});

test("the command reads a series of updates in either encoding, and refuses what would lose text", async () => {
  const ydoc = new Y.Doc();
  const [first, second]: Uint8Array[][] = [[], []];
  ydoc.on("update", (update) => first.push(update));
  ydoc.on("updateV2", (update) => second.push(update));
  ydoc.getText("notes").insert(0, "Let it go");
  ydoc.getText("notes").delete(7, 2);
  ydoc.getText("notes").insert(7, "stand");
  ydoc.getText("title").insert(0, "Other");

  const refused = (result: ReturnType<typeof runCommand>, reason: RegExp) => {
    assert.equal(result.status, 1);
    assert.match(result.stderr, reason);
  };
  refused(runCommand("notes", first), /choose one of \["notes","title"\] with --field/);
  refused(runCommand("notes", [first[0], first[3]], "--field", "notes"), /depend on missing ones/);
  refused(runCommand("notes", [first[0].subarray(0, 15)]), /is not a Yjs update/);

  for (const updates of [first, second]) {
    assert.equal(runCommand("notes", updates, "--field", "notes").status, 0);
    assert.equal(await exported("notes", "markdown"), "Let it stand");
  }
  refused(runCommand("notes", first, "--field", "title"), /has other text already/);
  assert.equal(runCommand("notes", first, "--field", "title", "--force").status, 0);
  assert.equal(await exported("notes", "markdown"), "Other");
});

test("the command takes a schema from a module, guesses nothing with it, and refuses one that does not fit", async () => {
  const moduleWith = (source: string) => {
    const file = join(newDir(), "schema.mjs");
    writeFileSync(file, source);
    return file;
  };
  const module = moduleWith(
    `export { schema } from ${JSON.stringify(import.meta.resolve("prosemirror-schema-basic"))};`,
  );
  const link = basic.text("Tea", [basic.mark("link", { href: "https://example.org/" }), basic.mark("strong")]);
  const doc = basic.node("doc", null, basic.node("paragraph", null, link));
  const updates = [Y.encodeStateAsUpdate(prosemirrorToYDoc(doc))];
  const { status, stderr } = runCommand("by module", updates, "--schema", module);
  assert.deepEqual([status, stderr], [0, ""]);
  assert.deepEqual((await shownWith(basic, "by module")).toJSON(), doc.toJSON());

  assert.match(
    runCommand("none", updates, "--schema", moduleWith("export {};")).stderr,
    /exports no ProseMirror schema/,
  );
  const other = [Y.encodeStateAsUpdate(prosemirrorToYDoc(fullSchema.node("doc", null, fullSchema.node("codeBlock"))))];
  assert.match(runCommand("other", other, "--schema", module).stderr, /"codeBlock", which the schema lacks/);
});

test("the command reads every update in a file", async () => {
  const [doc, updates] = [new Y.Doc(), [] as Uint8Array[]];
  doc.on("update", (update) => updates.push(update));
  for (const word of ["Three.", "Two. ", "One. "]) doc.getText("book").insert(0, word);
  assert.equal(runCommand("dumped", [Buffer.concat(updates)]).status, 0);
  assert.equal(await exported("dumped", "markdown"), "One. Two. Three.");
});

test("Quill's indents and descriptions are kept or listed, and so is a caption within an image", async () => {
  const text = new Y.Doc().getText("quill");
  text.applyDelta([
    { insert: { image: "https://example.org/map.png" }, attributes: { alt: "A map" } },
    { insert: "\npay()" },
    { insert: "\n", attributes: { "code-block": true, indent: 1 } },
    { insert: "monthly" },
    { insert: "\n", attributes: { list: "ordered", indent: 1 } },
  ]);
  assert.match((await importYjs(text, into("indents"))).lost.join(), /moved out a level/);
  assert.match(await exported("indents", "markdown"), /!\[A map\].*\tpay/s);

  const schema = new Schema({ nodes: { doc: { content: "image+" }, image: { content: "text*" }, text: {} } });
  const captioned = prosemirrorToYDoc(schema.node("doc", null, schema.node("image", null, schema.text("A farm"))), "x");
  const { lost } = await importYjs(captioned.getXmlFragment("x"), { ...into("captioned"), schema });
  assert.match(lost.join(), /caption/);
});

test("strong is refused with no schema given, since that may have bold too", async () => {
  const schema = new Schema({ nodes: basic.spec.nodes, marks: basic.spec.marks.append({ bold: {} }) });
  await expectOnlyWithSchema(
    "strong guessed",
    schema.node("paragraph", null, schema.text("Tea", [schema.mark("strong")])),
  );
});

test("an image in a schema's own text block is refused with no schema given", async () => {
  const schema = new Schema({ nodes: basic.spec.nodes.append({ banner: { group: "block", content: "inline*" } }) });
  const image = schema.node("image", { src: "https://example.org/a.png" });
  await expectOnlyWithSchema("banner guessed", schema.node("banner", null, image));
});

test("struck words with no hash are refused with no schema given", async () => {
  const [plain, overlapping] = [undefined, ""].map(
    (excludes) => new Schema({ nodes: basic.spec.nodes, marks: { deletion: { attrs: { author: {} }, excludes } } }),
  );
  const struck = plain.text("guilty", [plain.mark("deletion", { author: "ann" })]);
  await expectOnlyWithSchema("struck guessed", plain.node("paragraph", null, struck), overlapping);
});

async function expectOnlyWithSchema(name: string, block: Node, schema = block.type.schema) {
  const doc = block.type.schema.node("doc", null, block);
  const fragment = prosemirrorToYDoc(doc).getXmlFragment("prosemirror");
  const options = { url: server.url, token: server.admin, name };
  await assert.rejects(importYjs(fragment, options), /nothing was imported/);
  await importYjs(fragment, { ...options, schema });
  const shown = String(await shownWith(schema, name));
  assert.equal(shown, String(doc), `it shows ${shown}`);
}

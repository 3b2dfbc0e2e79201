// One writer types at the end of a paragraph while another starts a new one there. `make schemas` runs many more cases.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { after, before, test } from "node:test";
import { Editor } from "@tiptap/core";
import { StarterKit } from "@tiptap/starter-kit";
import { content } from "../editor/content/content.js";
import { addFootnote } from "../editor/content/footnotes.js";
import type * as Package from "../src/node.js";
import { starterKit, StetExtension } from "../src/tiptap.js";
import { eventually, Network, newDir, seeded, Server } from "./harness.js";
import { seeds } from "./random.js";
import { installDOM } from "./schemas.js";

const { connect }: typeof Package = await import(new URL("../lib/node.js", import.meta.url).href);

let server: Server;
let writers: Writer[];

class Writer {
  readonly #database = newDir();
  stet: Package.Stet;
  doc!: Package.Manuscript;
  editor!: Editor;

  constructor(readonly network: Network) {
    this.stet = this.#connect();
  }

  #connect() {
    return connect({ url: this.network.url, token: server.admin, database: this.#database });
  }

  async open(name: string, extensions = content()) {
    this.doc = await this.stet.open(name);
    this.editor = new Editor({ extensions: [...extensions, StetExtension.configure({ manuscript: this.doc })] });
  }

  async close() {
    this.editor.destroy();
    await this.doc.close();
  }

  async restart() {
    await this.close();
    await this.stet.close();
    this.stet = this.#connect();
  }

  /** Resolves once the laptop has noticed. */
  async goOffline() {
    this.network.online = false;
    await eventually(() => assert.equal(this.doc.status.state, "offline"));
  }

  goToEndOf(paragraph: number) {
    const { doc } = this.editor.state;
    this.editor.commands.setTextSelection(doc.resolve(0).posAtIndex(paragraph + 1) - 1);
  }

  press(key: string) {
    if (key === "\n") this.editor.commands.splitBlock();
    else this.editor.view.dispatch(this.editor.state.tr.insertText(key));
  }
}

before(async () => {
  await installDOM();
  server = await new Server().start();
  writers = [new Writer(await Network.to(server)), new Writer(await Network.to(server))];
});
after(() => Promise.all(writers.map(({ stet }) => stet.close())).then(() => server.kill()));

async function meet() {
  for (const { network } of writers) network.online = true;
  await eventually(() => {
    for (const { doc } of writers) assert.deepEqual([doc.status.state, doc.delta()], ["saved", writers[0].doc.delta()]);
  });
}

async function begin(name: string, text: string, extensions = content()) {
  for (const writer of writers) await writer.open(name, extensions);
  await writers[0].doc.insert(0, text);
  await meet();
}

// Words that are moved must take their writer's caret along, which the binding does not do yet.
test("typing at a paragraph's end stays there, whoever was offline, across cuts, and undo takes back one's own", async () => {
  for (const seed of seeds(12)) {
    const random = seeded(seed);
    await begin(`ends ${seed}`, "\nOne\nTwo");
    const [typist, splitter] = random(2) ? writers : writers.toReversed();
    const [early, late] = random(2) ? writers : writers.toReversed();
    const paragraph = random(2);
    for (const writer of writers) writer.goToEndOf(paragraph);
    await late.goOffline();
    if (random(2)) await early.goOffline();
    if (random(2)) await server.cut(typist.doc.name);
    for (const key of "abc") typist.press(key);
    for (const key of "\nXYZ") splitter.press(key);
    early.network.online = true;
    await early.doc.saved();
    if (random(2)) await server.cut(typist.doc.name);
    await meet();

    const text = (added: string) => (paragraph === 0 ? `\nOne${added}\nTwo` : `\nOne\nTwo${added}`);
    const reads = (added: string) => eventually(() => assert.equal(typist.doc.text(), text(added), `seed ${seed}`));
    await reads("abc\nXYZ");
    typist.press("d");
    splitter.press("!");
    await reads("abcd\nXYZ!");
    while (typist.doc.status.canUndo && /[a-d]/.test(typist.doc.text())) await typist.doc.undo();
    await reads("\nXYZ!");
    await meet();
    for (const writer of writers) await writer.close();
  }
});

/** Takes a cut, after which all that the other writer types outranks what the absent one does. */
async function cutWithout(absent: Writer) {
  await server.cut(absent.doc.name);
  await eventually(() => assert.ok(writers.some(({ doc }) => doc.status.cut > absent.doc.status.cut)));
}

/** Each laptop takes each part. The later one types offline, and does something more before it is back. */
async function assertStaysInEachPart(title: string, meanwhile: (late: Writer) => Promise<unknown>) {
  const texts: string[] = [];
  for (const [late, early] of [writers, writers.toReversed()]) {
    for (const [lateKeys, earlyKeys] of [
      ["abc", "\nXYZ"],
      ["\nXYZ", "abc"],
    ]) {
      const name = `${title} ${texts.length}`;
      await begin(name, "\nOne\nTwo");
      await late.goOffline();
      await cutWithout(late);
      for (const writer of writers) writer.goToEndOf(0);
      for (const key of lateKeys) late.press(key);
      for (const key of earlyKeys) early.press(key);
      await early.doc.saved();
      await meanwhile(late);
      late.network.online = true;
      await eventually(() => assert.equal(early.doc.text(), "\nOneabc\nXYZ\nTwo")); // the move may come apart from the words
      texts.push(early.doc.text());
      await early.close();
    }
  }
  assert.deepEqual(new Set(texts), new Set(["\nOneabc\nXYZ\nTwo"]));
}

test("it stays there when the manuscript is closed", () => assertStaysInEachPart("closed", (late) => late.close()));

test("it stays there when the laptop has restarted", () =>
  assertStaysInEachPart("restarted", (late) => late.restart()));

async function assertStaysWhenSentInVain(name: string, meanwhile = async () => {}) {
  const [ann, ben] = writers;
  await begin(name, "\nOne\nTwo");
  await ben.doc.insert("\nOne".length, "a");
  await meet();
  for (const writer of writers) writer.goToEndOf(0);
  ben.network.goSilent();
  ben.press("b");
  await eventually(() => assert.notEqual(ben.doc.status.state, "writing"));
  await ben.goOffline();
  await meanwhile();
  await cutWithout(ben);
  for (const key of "\nXYZ") ann.press(key);
  await ann.doc.saved();
  await meet();
  const text = ann.doc.text();
  for (const writer of writers) await writer.close();
  assert.equal(text, "\nOneab\nXYZ\nTwo");
}

test("it stays there when it was sent just as the network went silent", () => assertStaysWhenSentInVain("sent"));

test("it stays there when it was sent in vain, and the server has restarted since", () =>
  assertStaysWhenSentInVain("sent before a restart", () =>
    server.kill().then(async () => void (await server.start())),
  ));

test("it stays there when both are online, and press their keys at the same moment", async () => {
  for (const [i, [typist, splitter]] of [writers, writers.toReversed()].entries()) {
    await begin(`online ${i}`, "\nOne\nTwo");
    for (const writer of writers) writer.goToEndOf(0);
    const release = writers.map(({ network }) => network.hold());
    typist.press("a");
    splitter.press("\n");
    await eventually(() => assert.ok(writers.every(({ doc }) => doc.status.state !== "writing")));
    for (const go of release) go();
    await eventually(() => assert.equal(typist.doc.length, "\nOnea\n\nTwo".length));
    await meet();
    const text = typist.doc.text();
    for (const writer of writers) await writer.close();
    assert.equal(text, "\nOnea\n\nTwo");
  }
});

test("a returning writer is told of the blocks that tied with their words", async () => {
  for (const [i, [late, early]] of [writers, writers.toReversed()].entries()) {
    await begin(`told ${i}`, "\nOne\nTwo");
    await late.doc.away();
    await late.goOffline();
    await cutWithout(late);
    await late.doc.insert("\nOne".length, " and on");
    await early.doc.insert("\nOne".length, "\nA new chapter");
    await early.doc.saved();
    await meet();
    const [text, { changes }] = [late.doc.text(), await late.doc.away()];
    for (const writer of writers) await writer.close();
    assert.equal(text, "\nOne and on\nA new chapter\nTwo");
    const parts = changes.flatMap(({ parts }) => parts).filter(({ kind }) => kind !== "same");
    assert.deepEqual(parts, [{ kind: "added", text: "\nA new chapter" }]);
  }
});

test("words that lose a tie to a new footnote stay in their paragraph", async () => {
  const [ann, ben] = writers;
  await begin("footnote", "\nOne\nTwo");
  await ben.goOffline();
  await ben.doc.insert("\nOne".length, "abc");
  await cutWithout(ben);
  ann.editor.commands.setTextSelection(2);
  addFootnote(ann.editor);
  ann.press("N");
  await meet();
  const blocks = ann.editor.state.doc.children.map((node) => `${node.type.name}(${node.textContent})`);
  for (const writer of writers) await writer.close();
  assert.deepEqual(blocks, ["paragraph(Oneabc)", "footnote(N)", "paragraph(Two)"]);
});

test("a paragraph that is started before a co-editor's words on purpose stays before them", async () => {
  const [ann, ben] = writers;
  await begin("on purpose", "\nOne");
  ann.goToEndOf(0);
  ann.press("a");
  await meet();
  ann.network.online = false;
  ann.press("b");
  ben.editor.commands.setTextSelection(4);
  ben.press("\n");
  await meet();
  assert.equal(ann.doc.text(), "\nOne\nab");
  for (const writer of writers) await writer.close();
});

/** Ben, offline, starts a paragraph where Ann types. He has typed more, so his comes first unless it is moved. */
async function tie(name: string, extensions = content()) {
  const [ann, ben] = writers;
  ben.network.rate = Infinity;
  await begin(name, "\nOne\nTwo", extensions);
  await ben.goOffline();
  ben.goToEndOf(1);
  for (const key of " more") ben.press(key);
  ben.goToEndOf(0);
  for (const key of "\nXYZ") ben.press(key);
  await ann.doc.insert("\nOne".length, "abc");
  await ann.doc.saved();
  ann.goToEndOf(0);
  return [ann, ben];
}

const start = ({ doc }: Writer) => doc.text().split("\nTwo")[0];

/** Brings a writer back with much to send, over a slow link. It resolves once the other has the first of it. */
async function returnSlowly(late: Writer, other: Writer) {
  for (let i = 0; i < 60; i++) await late.doc.insert(late.doc.length, randomBytes(2000).toString("hex"));
  late.network.rate = 100_000;
  late.network.online = true;
  await eventually(() => assert.match(start(other), /XYZ/));
}

async function annotate({ doc }: Writer) {
  await doc.edit([{ retain: doc.text().indexOf("X") }, { retain: 1, attributes: { comment: { c1: true } } }]);
  await doc.edit([{ retain: doc.text().indexOf("Y") }, { delete: 1 }]);
}

async function assertAnnotated({ doc }: Writer) {
  await meet();
  const [text, commented] = [doc.text().slice(0, 20), doc.delta().filter((op) => op.attributes?.comment)];
  for (const writer of writers) await writer.close();
  assert.match(text, /XZ/);
  assert.deepEqual(commented, [{ insert: "X", attributes: { comment: ["c1"] } }]);
}

test("a comment and a deletion in a paragraph hold, while its writer is still sending other work", async () => {
  for (const isCutOff of [false, true]) {
    const [ann, ben] = await tie(`still sending ${isCutOff}`);
    await returnSlowly(ben, ann);
    if (isCutOff) ben.network.online = false;
    await annotate(ann);
    await assertAnnotated(ann);
  }
});

test("a comment and a deletion hold, if both left while the paragraph's writer was still sending", async () => {
  const [ann, ben] = await tie("both left");
  await returnSlowly(ben, ann);
  ann.network.online = ben.network.online = false;
  await annotate(ann);
  ben.network.online = true;
  await ben.doc.saved();
  await assertAnnotated(ann);
});

test("both may type on while the later laptop is still sending", async () => {
  const [ann, ben] = await tie("typing on");
  await returnSlowly(ben, ann);
  ben.press("!");
  ann.press("d");
  await meet();
  assert.equal(start(ann), "\nOneabcd\nXYZ!");
  for (const writer of writers) await writer.close();
});

test("a comment and a deletion hold, if their writer left as soon as the paragraph had come", async () => {
  const [ann, ben] = await tie("left too soon");
  await returnSlowly(ben, ann);
  ann.network.online = false;
  await annotate(ann);
  await ben.doc.saved();
  await assertAnnotated(ann);
});

test("typing at a paragraph's end stays there in any editor", async () => {
  const [ann] = await tie("plain", [StarterKit.configure(starterKit)]);
  await meet();
  const text = start(ann);
  for (const writer of writers) await writer.close();
  assert.equal(text, "\nOneabc\nXYZ");
});

test("it stays there when the words are the later, in any editor", async () => {
  const [ann, ben] = writers;
  await begin("without", "\nOne\nTwo", [StarterKit.configure(starterKit)]);
  await ben.goOffline();
  await cutWithout(ben);
  for (const writer of writers) writer.goToEndOf(0);
  for (const key of "abc") ben.press(key);
  for (const key of "\nXYZ") ann.press(key);
  await ann.doc.saved();
  await meet();
  const text = start(ann);
  for (const writer of writers) await writer.close();
  assert.equal(text, "\nOneabc\nXYZ");
});

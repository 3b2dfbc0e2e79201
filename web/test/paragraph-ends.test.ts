// One writer types at the end of a paragraph while another starts a new one there. `make schemas` runs many more cases.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { Editor } from "@tiptap/core";
import { content } from "../editor/content.js";
import type * as Package from "../src/node.js";
import { StetExtension } from "../src/tiptap.js";
import { eventually, Network, newDir, seeded, Server, sleep } from "./harness.js";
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

  async open(name: string) {
    this.doc = await this.stet.open(name);
    this.editor = new Editor({ extensions: [...content(), StetExtension.configure({ manuscript: this.doc })] });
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

async function begin(name: string, text: string) {
  for (const writer of writers) await writer.open(name);
  await writers[0].doc.insert(0, text);
  await meet();
}

test("typing at a paragraph's end stays there, online or offline, across cuts, and undo takes back one's own", async () => {
  for (const seed of seeds(12)) {
    const random = seeded(seed);
    await begin(`ends ${seed}`, "\nOne\nTwo");
    const [typist, splitter] = random(2) ? writers : writers.toReversed();
    const paragraph = random(2);
    for (const writer of writers) writer.goToEndOf(paragraph);
    for (const { network } of writers) network.online = random(2) === 0;
    const isApart = writers.some(({ network }) => !network.online);
    if (isApart && random(2)) await server.cut(typist.doc.name);
    const type = async (writer: Writer, keys: string) => {
      for (const key of keys) {
        writer.press(key);
        if (random(2)) await sleep(random(8));
      }
    };
    await Promise.all([type(typist, "abc"), type(splitter, "\nXYZ")]);
    if (isApart && random(2)) await server.cut(typist.doc.name);
    await meet();

    const text = (added: string) => (paragraph === 0 ? `\nOne${added}\nTwo` : `\nOne\nTwo${added}`);
    const reads = (added: string) => eventually(() => assert.equal(typist.doc.text(), text(added), `seed ${seed}`));
    await reads("abc\nXYZ");
    await meet();
    if (isApart) {
      typist.press("d");
      splitter.press("!");
      await reads("abcd\nXYZ!");
      while (typist.doc.status.canUndo && /[a-d]/.test(typist.doc.text())) await typist.doc.undo();
      await reads("\nXYZ!");
    }
    await meet();
    for (const writer of writers) await writer.close();
  }
});

test("it stays there when the laptop has restarted and the manuscript is closed", async () => {
  for (const [late, early] of [writers, writers.toReversed()]) {
    for (const [lateKeys, earlyKeys] of [
      ["abc", "\nXYZ"],
      ["\nXYZ", "abc"],
    ]) {
      const name = `closed ${writers.indexOf(late)} ${lateKeys.length}`;
      await begin(name, "\nOne\nTwo");
      late.network.online = false;
      for (const writer of writers) writer.goToEndOf(0);
      for (const key of lateKeys) late.press(key);
      for (const key of earlyKeys) early.press(key);
      await early.doc.saved();
      await server.cut(name);
      await late.restart();
      late.network.online = true;
      await eventually(() => assert.equal(early.doc.text(), "\nOneabc\nXYZ\nTwo", name));
      await early.close();
    }
  }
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

// Several writers type and erase in one inline node at the same moment.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Schema } from "prosemirror-model";
import { schema as basic } from "prosemirror-schema-basic";
import { EditorState } from "prosemirror-state";
import { EditorView } from "prosemirror-view";
import { load, stetPlugin } from "../src/prosemirror/index.js";
import { eventually, Network, newDir, seeded, Server, sleep } from "./harness.js";
import { connect } from "./package.js";
import { seeds } from "./random.js";
import { installDOM } from "./schemas.js";

const sidenote = { group: "inline", inline: true, content: "text*", toDOM: () => ["small", 0] as const };
const schema = new Schema({ nodes: basic.spec.nodes.addToEnd("sidenote", sidenote) });

test("each letter that is typed in an inline node is there once, unless it was erased", async (t) => {
  await installDOM();
  const server = await new Server().start();
  const network = await Network.to(server);
  const laptops = [server, server, network].map(({ url }) => connect({ url, token: server.admin, database: newDir() }));
  t.after(() => Promise.all(laptops.map((stet) => stet.close())).finally(() => server.kill()));
  for (const seed of seeds(5)) {
    const random = seeded(seed);
    const docs = await Promise.all([...laptops, laptops[0]].map((stet) => stet.open(`book${seed}`)));
    const views = docs.map(
      (doc) => new EditorView(null, { state: EditorState.create({ schema, plugins: [stetPlugin(doc)] }) }),
    );
    views.forEach(load);
    const meet = () =>
      eventually(() => {
        for (const doc of docs) assert.deepEqual([doc.status.state, doc.delta()], ["saved", docs[0].delta()]);
      }, 60_000);
    views[0].dispatch(views[0].state.tr.insert(1, schema.node("sidenote", null, schema.text("<abc>"))));
    await meet();

    const expected = new Set("<abc>");
    let release: (() => void) | undefined;
    for (let i = 0; i < 150; i++) {
      const view = views[random(views.length)];
      const [{ tr, doc }, letter] = [view.state, String.fromCodePoint(0x4e00 + i)];
      const at = 1 + random(doc.textContent.length - 1);
      if (random(4) === 0 && doc.textContent[at] !== ">") {
        expected.delete(doc.textContent[at]);
        view.dispatch(tr.delete(2 + at, 3 + at));
      } else {
        expected.add(letter);
        view.dispatch(tr.insertText(letter, 2 + at));
      }
      if (i === 40) release = network.hold();
      if (i === 100) release!();
      if (random(2) === 0) await sleep(random(10));
    }
    await meet();
    assert.equal(
      [...views[0].state.doc.textContent].sort().join(""),
      [...expected].sort().join(""),
      `letters are lost or doubled at seed ${seed}`,
    );
    for (const view of views) view.destroy();
  }
});

test("three editors that type and erase in an inline node in one instant keep all of it", async (t) => {
  await installDOM();
  const stet = connect({ url: (await Network.to({ url: "" })).url, token: "none", database: newDir() });
  t.after(() => stet.close());
  const docs = [await stet.open("book"), await stet.open("book"), await stet.open("book")];
  const views = docs.map(
    (doc) => new EditorView(null, { state: EditorState.create({ schema, plugins: [stetPlugin(doc)] }) }),
  );
  t.after(() => views.forEach((view) => view.destroy()));
  views.forEach(load);
  const allShow = (words: string) =>
    eventually(() => views.forEach((view) => assert.equal(view.state.doc.textContent, words)), 60_000);
  const [ann, ben, cyd] = views;
  ann.dispatch(ann.state.tr.insert(1, schema.node("sidenote", null, schema.text("<abc>"))));
  await allShow("<abc>");

  // Nothing is awaited, so none of them hears of another's keys.
  ann.dispatch(ann.state.tr.insertText("1", 3));
  ben.dispatch(ben.state.tr.insertText("3", 5));
  cyd.dispatch(cyd.state.tr.insertText("4", 6));
  ann.dispatch(ann.state.tr.insertText("2", 4));
  ben.dispatch(ben.state.tr.delete(4, 5));
  cyd.dispatch(cyd.state.tr.insertText("5", 7));
  await allShow("<12a3c45>");
});

test("an inline node that would outgrow its room keeps the words that it has", async (t) => {
  await installDOM();
  const stet = connect({ url: (await Network.to({ url: "" })).url, token: "none", database: newDir() });
  t.after(() => stet.close());
  const [doc, notices, words] = [await stet.open("book"), [] as string[], "word ".repeat(3000)];
  doc.on("notice", ({ message }) => notices.push(message));
  const view = new EditorView(null, { state: EditorState.create({ schema, plugins: [stetPlugin(doc)] }) });
  load(view);
  view.dispatch(view.state.tr.insert(1, schema.node("sidenote", null, schema.text(words))));
  view.dispatch(view.state.tr.insertText("more ".repeat(1000), 2));
  view.dispatch(view.state.tr.insertText("A ", 2));
  view.destroy();
  assert.ok(view.state.doc.textContent === `A ${words}`, "its words are gone");
  assert.deepEqual(notices, ["the sidenote's content (over 16 kB) could not be kept, so the last edit was taken back"]);
});

test("a program that rewrites an inline node keeps what a writer types there at that moment", async (t) => {
  await installDOM();
  const stet = connect({ url: (await Network.to({ url: "" })).url, token: "none", database: newDir() });
  t.after(() => stet.close());
  const doc = await stet.open("book");
  const view = new EditorView(null, { state: EditorState.create({ schema, plugins: [stetPlugin(doc)] }) });
  t.after(() => view.destroy());
  load(view);
  view.dispatch(view.state.tr.insert(1, schema.node("sidenote", null, schema.text("Old Gibbon."))));
  await doc.findAnchors([]); // so the engine has that
  const program = await stet.open("book");
  const rewritten = new Promise((resolve) => {
    const stop = program.on("incoming", () => {
      stop();
      resolve(program.format(1, 1, { "atom.$content": 'json:[{"text":"See Gibbon.","type":"text"}]' }));
    });
  });
  view.dispatch(view.state.tr.insertText(" Bury.", 13));
  await rewritten;
  await eventually(() => assert.match(view.state.doc.textContent, /^See/, "words are lost"), 60_000);
  assert.equal(view.state.doc.textContent, "See Gibbon. Bury.", "words are lost");
});

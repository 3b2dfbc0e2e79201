// Two people who work apart and then meet, on real laptops under Node.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { Editor } from "@tiptap/core";
import { content } from "../editor/content/content.js";
import type * as Package from "../src/node.js";
import { accept, reject, suggest, suggestionsIn } from "../src/suggestions/index.js";
import { StetExtension } from "../src/tiptap.js";
import { eventually, Network, newDir, seeded, Server, sleep } from "./harness.js";
import { installDOM } from "./schemas.js";

const { connect }: typeof Package = await import(new URL("../lib/node.js", import.meta.url).href);

let server: Server;
let ann: Person, ben: Person;

interface Person {
  stet: Package.Stet;
  network: Network;
}

before(async () => {
  await installDOM();
  server = await new Server().start();
  const person = async (): Promise<Person> => {
    const network = await Network.to(server);
    return { stet: connect({ url: network.url, token: server.admin, database: newDir() }), network };
  };
  [ann, ben] = [await person(), await person()];
});

after(async () => {
  await Promise.all([ann, ben].map(({ stet }) => stet.close()));
  await server.kill();
});

/** Brings both online, and waits until they have the same text. */
async function meet(a: Package.Manuscript, b: Package.Manuscript) {
  ann.network.online = ben.network.online = true;
  await eventually(() => {
    assert.deepEqual([a.status.state, b.status.state], ["saved", "saved"]);
    assert.deepEqual(a.delta(), b.delta());
  });
}

async function openBoth(name: string, text: Package.Delta) {
  const [a, b] = [await ann.stet.open(name), await ben.stet.open(name)];
  await a.edit(text);
  await meet(a, b);
  return [a, b];
}

const editorOf = (manuscript: Package.Manuscript) =>
  new Editor({ extensions: [...content(), StetExtension.configure({ manuscript })] });

const blocksOf = (editor: Editor) => editor.state.doc.children.map((node) => `${node.type.name}(${node.textContent})`);

/** Takes a cut, and waits until these laptops have confirmed it. */
async function cutAndConfirm(...present: Package.Manuscript[]) {
  const { name } = present[0];
  await Promise.all(present.map((doc) => doc.saved()));
  await server.cut(name);
  const { cut } = JSON.parse(await server.api("GET", name, ""));
  const confirmed = async () =>
    (await present[0].storage()).pins.filter((pin) => pin.cut >= cut).length >= present.length;
  while (!(await confirmed())) await sleep(5);
  await present[0].saved();
}

for (const away of [false, true]) {
  const which = away ? "while one laptop is away" : "(control) while nobody is away";
  test(`a page that is rewritten with tracked changes stays small ${which}`, async (t) => {
    const random = seeded(1);
    const page = () => Array.from({ length: 2000 }, () => "etaoin shrdlu"[random(13)]).join("");
    const [a, b] = await openBoth(`rewritten ${away}`, [{ insert: `\n${page()}` }]);
    const present = away ? [a] : [a, b];
    await cutAndConfirm(a, b);
    ben.network.online = !away;

    // Each draft is suggested in place of the last, and accepted. Ben has never seen any of them.
    const drafts: string[] = [];
    const stored: number[] = [];
    for (let i = 0; i < 100; i++) {
      const from = i === 0 ? 1 : a.text().indexOf(drafts[i - 1]);
      drafts.push(page());
      await suggest(a, [{ retain: from }, { delete: 2000 }, { insert: drafts[i] }], "Ann");
      await accept(a, suggestionsIn(a));
      await cutAndConfirm(...present);
      if (i % 10 < 9) continue;
      for (let more = 0; more < 6; more++) await cutAndConfirm(...present);
      stored.push(JSON.parse(await server.api("GET", a.name, "")).stored_bytes);
    }

    const kept = drafts.slice(0, -1).filter((draft) => a.text().includes(draft)).length;
    await meet(a, b);
    const report = `after each ten drafts ${stored.join(", ")} bytes are stored; ${kept} deleted drafts are still in the text`;
    t.diagnostic(report);
    assert.ok(Math.max(...stored) < 1.5 * stored[0], report);
  });
}

test("an absent laptop keeps the suggestions that it did see, and only those", async () => {
  const [a, b] = await openBoth("seen and unseen", [{ insert: "\nA day." }]);
  await suggest(a, [{ retain: 3 }, { insert: "fine " }], "Ann");
  await meet(a, b);
  await cutAndConfirm(a, b);
  ben.network.online = false;
  await accept(b, suggestionsIn(b));

  await reject(a, suggestionsIn(a));
  await cutAndConfirm(a);
  await suggest(a, [{ retain: 3 }, { insert: "unseen " }], "Ann");
  await reject(a, suggestionsIn(a));
  for (let i = 0; i < 6; i++) await cutAndConfirm(a);
  assert.equal(a.text(), "\nA day.");

  await meet(a, b);
  for (let i = 0; i < 6; i++) await cutAndConfirm(a, b);
  assert.deepEqual(a.delta(), [{ insert: "\nA fine day." }]);
});

// Both laptops send at the same moment. paragraph-ends.test.ts has them return one after the other.
test("typing at a paragraph's end stays there while a co-editor starts a new one", async () => {
  for (const swapped of [false, true]) {
    // The result depends on which of the two ranks higher, so each takes both parts.
    const [a, b] = await openBoth("tie", swapped ? [] : [{ insert: "\nOne\nTwo" }]);
    const [typist, splitter] = (swapped ? [b, a] : [a, b]).map(editorOf);
    await sleep(0);
    const word = swapped ? "Two" : "One";
    const endOfWord = ({ state }: Editor) => {
      let end = 0;
      state.doc.descendants((node, at) => void (node.text === word && (end = at + word.length)));
      return end;
    };
    ann.network.online = ben.network.online = false;
    typist.chain().setTextSelection(endOfWord(typist)).insertContent("ANN").run();
    splitter.chain().setTextSelection(endOfWord(splitter)).splitBlock().insertContent("BEN").run();
    await meet(a, b);
    const blocks = blocksOf(typist);
    for (const editor of [typist, splitter]) editor.destroy();
    assert.ok(blocks.includes(`paragraph(${word}ANN)`), `it reads ${blocks.join(" ")}`);
  }
});

test("a heading whose deletion one person accepts and another rejects is still a heading", async () => {
  const heading = { insert: "\n", attributes: { block: "heading" } };
  const [a, b] = await openBoth("heading", [heading, { insert: "Title\nBody" }]);
  const editor = editorOf(a);
  await suggest(a, [{ retain: 1 }, { delete: "Title\n".length }], "Ann");
  await meet(a, b);
  ben.network.online = false;
  await accept(a, suggestionsIn(a));
  await reject(b, suggestionsIn(b));
  await meet(a, b);
  const blocks = blocksOf(editor);
  editor.destroy();
  assert.deepEqual(blocks, ["heading(Title)", "paragraph(Body)"]);
});

test("saved() settles though the manuscript is closed meanwhile", async () => {
  const doc = await ann.stet.open("closed");
  ann.network.online = false;
  await doc.insert(0, "Let it stand.");
  const outcome = doc.saved().then(
    () => "resolved",
    () => "rejected",
  );
  await doc.close();
  ann.network.online = true;
  await eventually(async () => assert.match(await server.api("GET", "closed", "/content"), /Let it stand/));
  assert.notEqual(await Promise.race([outcome, sleep(5000, "still waiting")]), "still waiting");
});

test("a writer is told of a fallback in a manuscript that was closed, also after a restart", async (t) => {
  const [database, network] = [newDir(), await Network.to(server)];
  const start = () => connect({ url: network.url, token: server.token("lee"), database });
  let stet = start();
  t.after(() => stet.close());
  const [mine, theirs] = [await stet.open("told"), await ann.stet.open("told")];
  await mine.insert(0, "saved and ");
  await mine.saved();
  network.online = false;
  await mine.insert(10, "unsent");
  await mine.close();
  ann.network.online = true;
  await eventually(() => assert.equal(theirs.text(), "saved and "));
  const { pins } = await theirs.storage();
  await server.api("DELETE", "told", `/laptops/${pins.find((pin) => !pin.mine)!.id}`);
  network.online = true;
  await eventually(() => assert.equal(theirs.text(), "saved and unsent"));

  await stet.close();
  stet = start();
  const [again, notices] = [await stet.open("told"), [] as string[]];
  again.on("notice", ({ kind }) => notices.push(kind));
  await again.saved();
  assert.equal((await again.copies()).length, 1, "it has taken the fallback");
  assert.deepEqual(notices, ["fallback"]);
});

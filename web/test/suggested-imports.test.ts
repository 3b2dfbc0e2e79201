// Random files are imported as suggestions, and settled by the calls behind the editor's buttons. STET_SCALE plays more.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { Editor } from "@tiptap/core";
import { content } from "../editor/content/content.js";
import type { Delta } from "../src/delta.js";
import type * as Package from "../src/node.js";
import { accept, reject, suggestionsIn } from "../src/suggestions/index.js";
import { StetExtension } from "../src/tiptap.js";
import { newDir, seeded, Server, sleep } from "./harness.js";
import { editAtRandom, Generator, isRegular, pick, seeds, type Random } from "./random.js";
import { installDOM } from "./schemas.js";

const { connect }: typeof Package = await import(new URL("../lib/node.js", import.meta.url).href);

let server: Server, ann: Package.Stet, checker: Package.Stet;

before(async () => {
  await installDOM();
  server = await new Server().start();
  const tokens = [server.admin, server.mint("checker", "--suggest", "*")];
  [ann, checker] = tokens.map((token) => connect({ url: server.url, token, database: newDir() }));
});

after(async () => {
  await Promise.all([ann.close(), checker.close()]);
  await server.kill();
});

let made = 0;

async function manuscriptOf(text: Delta) {
  const doc = await ann.open(`book-${made++}`);
  await doc.edit(text);
  await doc.saved();
  return doc;
}

/** Edits as a writer could, from a random document if there is only an empty one, and tracked if there is an author. */
async function edited(text: Delta, random: Random, authors: (string | undefined)[]): Promise<Delta> {
  const doc = await manuscriptOf(text);
  const editor = new Editor({ extensions: [...content(), StetExtension.configure({ manuscript: doc })] });
  const word = () => pick(random, ["the ", "a", "😀", " ", `w${random(999)} `, `x${random(999)} y${random(999)}`]);
  const generator = new Generator(editor.schema, random, word, true);
  generator.values = { ...generator.values, textAlign: ["center"], insertion: [null], deletion: [null] };
  generator.unusedMarks = ["insertion", "deletion", "comment", "recovered"];
  if (doc.length === 1) editor.commands.setContent(generator.doc().toJSON());
  let result = doc.delta();
  for (const author of authors) {
    editor.commands.suggestAs(author);
    if (random(5) === 0) moveBlock(editor, random);
    else if (random(10) === 0) await pick(random, [accept, reject])(doc, suggestionsIn(doc).slice(0, 1));
    else editAtRandom(editor, generator);
    await sleep(0);
    if (!isRegular(editor.state.doc)) break;
    result = doc.delta();
  }
  editor.destroy();
  await doc.close();
  return result;
}

function moveBlock({ state: { doc, tr }, view }: Editor, random: Random) {
  const startOf = (index: number) => tr.doc.resolve(0).posAtIndex(index);
  if (doc.childCount < 2) return;
  const index = random(doc.childCount);
  tr.delete(startOf(index), startOf(index + 1));
  view.dispatch(tr.insert(startOf(random(doc.childCount)), doc.child(index)));
}

/** The tree of a text after a verdict on all its suggestions. */
async function settled(text: Delta, verdict: typeof accept) {
  const doc = await manuscriptOf(text);
  await verdict(doc, suggestionsIn(doc));
  await doc.saved();
  const tree = JSON.parse(await server.api("GET", doc.name, "/content?format=prosemirror"));
  await doc.close();
  return tree.content;
}

/** Gives a new manuscript a text, imports a file into it, and returns its text then. */
async function imported(text: Delta, by: Package.Stet, file: Uint8Array<ArrayBuffer>, options: Package.ImportOptions) {
  const doc = await manuscriptOf(text);
  await doc.close();
  const read = async (): Promise<Delta> => JSON.parse(await server.api("GET", doc.name, "/content?format=delta"));
  const all = { ...options, base: (await by.exportFile(doc.name, "delta")).version, force: true };
  await by.importFile(doc.name, file, all);
  const result = await read();
  if (options.suggest) await by.importFile(doc.name, file, all);
  assert.deepEqual(await read(), result, "a repeat adds nothing");
  return result;
}

const formats = ["delta", "prosemirror", "html", "docx", "markdown"] as const;

const editsBy =
  (random: Random) =>
  (n: number, ...authors: (string | undefined)[]) =>
    Array.from({ length: n }, () => pick(random, authors));

/** In this one, the file strikes a block that somebody has suggested moving. */
const struckMove = 59;

for (const seed of new Set([...seeds(15), struckMove])) {
  test(`Accept all gives the file, and Reject all the text from before (seed ${seed})`, async () => {
    const random = seeded(seed);
    const edits = editsBy(random);
    const text = await edited([{ insert: "\n" }], random, edits(random(3) * 3, "Ann", "Ben"));
    const source = await manuscriptOf(await edited(text, random, edits(1 + random(10), undefined, undefined, "Ann")));
    const format = formats[seed % formats.length];
    const file = (await ann.exportFile(source.name, format)).data;
    await source.close();

    const by = pick(random, [ann, checker]);
    const outright = await imported(text, ann, file, { format });
    const suggested = await imported(text, by, file, { format, suggest: true });
    try {
      assert.deepEqual(await settled(suggested, accept), await settled(outright, accept));
      assert.deepEqual(await settled(suggested, reject), await settled(text, reject));
    } catch (error) {
      for (const each of [text, outright, suggested]) console.log(seed, JSON.stringify(each));
      throw error;
    }
  });
}

for (const seed of seeds(5)) {
  test(`a file is suggested whatever others have done since, and Reject all leaves theirs (seed ${seed})`, async () => {
    const random = seeded(seed);
    const [edits, format] = [editsBy(random), formats[seed % formats.length]];
    const text = await edited([{ insert: "\n" }], random, edits(random(3), "Ann"));
    const source = await manuscriptOf(await edited(text, random, edits(8, undefined)));
    const theirs = await edited(text, random, edits(8, undefined, undefined, "Ben"));
    const doc = await manuscriptOf(text);
    await Promise.all([source.close(), doc.close()]);
    const read = async (): Promise<Delta> => JSON.parse(await server.api("GET", doc.name, "/content?format=delta"));

    const base = (await checker.exportFile(doc.name, format)).version;
    await ann.importFile(doc.name, JSON.stringify(theirs), { format: "delta", force: true });
    const [current, { data }] = [await read(), await ann.exportFile(source.name, format)];
    await checker.importFile(doc.name, data, { format, base, force: true, suggest: true });
    assert.deepEqual(await settled(await read(), reject), await settled(current, reject));
  });
}

// Editors of any schema on real laptops, with a real server. `make schemas` runs many more cases.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { Editor, type Extensions } from "@tiptap/core";
import { fixTables } from "@tiptap/pm/tables";
import { Fragment, type Node } from "prosemirror-model";
import { EditorState } from "prosemirror-state";
import { EditorView } from "prosemirror-view";
import type { Delta } from "../src/delta.js";
import type * as Package from "../src/node.js";
import { Codec } from "../src/prosemirror/codec.js";
import { isRemote, load, stetPlugin } from "../src/prosemirror/index.js";
import { TreeReader } from "../src/prosemirror/read.js";
import { StetExtension } from "../src/tiptap.js";
import { eventually, Network, newDir, seeded, Server, sleep } from "./harness.js";
import { editAtRandom, Generator, pick, seeds } from "./random.js";
import { everything, fullSchema, installDOM, little } from "./schemas.js";

const { connect }: typeof Package = await import(new URL("../lib/node.js", import.meta.url).href);

let server: Server;
let laptops: { stet: Package.Stet; network: Network }[];

before(async () => {
  await installDOM();
  server = await new Server().start();
  const networks = await Promise.all([1, 2, 3].map(() => Network.to(server)));
  laptops = networks.map((network) => ({
    stet: connect({ url: network.url, token: server.admin, database: newDir() }),
    network,
  }));
});

after(async () => {
  await Promise.all(laptops.map(({ stet }) => stet.close()));
  await server.kill();
});

/** Waits until all have saved their edits and have the same text. */
async function settle(docs: Package.Manuscript[]) {
  await Promise.all(docs.map((doc) => doc.saved()));
  const check = () => docs.every((doc) => JSON.stringify(doc.delta()) === JSON.stringify(docs[0].delta()));
  for (const end = Date.now() + 60_000; !check(); await sleep(2)) assert.ok(Date.now() < end, "the laptops disagree");
}

test("random documents come back exactly, on another laptop", async (t) => {
  const todo = seeds(200);
  t.diagnostic(`${todo.length} documents`);
  // Each replaces the one before it in its manuscript, so this also tests the patch from any document to any other.
  const writeInTurn = async (name: string) => {
    const [mine, theirs] = await Promise.all(laptops.slice(0, 2).map(({ stet }) => stet.open(name)));
    // Nothing is drawn, since an attribute may have any value.
    const undrawn = () => ({ dom: document.createElement("div") });
    const nodeViews = Object.fromEntries(Object.keys(fullSchema.nodes).map((type) => [type, undrawn]));
    const state = EditorState.create({ schema: fullSchema, plugins: [stetPlugin(mine)] });
    const view = new EditorView(document.createElement("div"), { state, nodeViews: { ...nodeViews, doc: undefined! } });
    load(view);
    for (let seed = todo.shift(); seed !== undefined; seed = todo.shift()) {
      const doc = new Generator(fullSchema, seeded(seed)).doc();
      doc.check();
      view.dispatch(view.state.tr.replaceWith(0, view.state.doc.content.size, doc.content));
      if (seed % 50 === 49) await mine.saved().then(() => server.cut(name));
      await settle([mine, theirs]);
      const { top } = new TreeReader(new Codec(fullSchema)).read(theirs.lines.all);
      const read = doc.copy(Fragment.from(top.map(({ node }) => node)));
      if (!read.eq(doc)) assert.deepEqual(read.toJSON(), doc.toJSON(), `seed ${seed}`);
      assert.ok(read.eq(doc) && view.state.doc.eq(doc), `seed ${seed}`);
    }
    view.destroy();
    await Promise.all([mine.close(), theirs.close()]);
  };
  await Promise.all(Array.from({ length: 8 }, (_, i) => writeInTurn(`exact ${i}`)));
});

/** Every letter that is typed is a different one, so each can be followed. */
class Letters {
  readonly typed = new Set<string>();
  readonly deleted = new Set<string>();
  #next = 0x4e00;

  word = () => String.fromCodePoint(this.#next++, this.#next++, this.#next++);

  /** The letters in a document's own text. Those inside an inline node are stored as one value with it. */
  static in(doc: Node): string[] {
    const letters: string[] = [];
    doc.descendants((node) => {
      letters.push(...(node.text?.match(/[\u4e00-\u9fff]/g) ?? []));
      return !node.isInline;
    });
    return letters;
  }

  /** Notes what the writer's own transactions add and remove, before the binding has seen them. */
  watch(editor: Editor) {
    editor.on("beforeTransaction", ({ transaction, nextState }) => {
      if (isRemote(transaction)) return;
      const now = new Set(Letters.in(nextState.doc));
      for (const letter of now) this.typed.add(letter);
      for (const letter of Letters.in(transaction.before)) if (!now.has(letter)) this.deleted.add(letter);
    });
  }

  missingFrom(doc: Node): string[] {
    const present = new Set(Letters.in(doc));
    return [...this.typed].filter((letter) => !this.deleted.has(letter) && !present.has(letter));
  }
}

async function openEditors(name: string, letters: Letters, schemas: Extensions[]) {
  const docs = await Promise.all(schemas.map((_, i) => laptops[i].stet.open(name)));
  const notices: Package.Notice[] = [];
  const editors = docs.map((manuscript, i) => {
    manuscript.on("notice", (notice) => notices.push(notice));
    const editor = new Editor({ extensions: [...schemas[i], StetExtension.configure({ manuscript })] });
    letters.watch(editor);
    return editor;
  });
  const close = async () => {
    for (const editor of editors) editor.destroy();
    await Promise.all(docs.map((doc) => doc.close()));
    await Promise.all(docs.map((_, i) => laptops[i].stet.leave(name)));
  };
  return { docs, editors, notices, close };
}

function fill(editor: Editor, generator: Generator) {
  const { tr, doc } = editor.state;
  editor.view.dispatch(tr.replaceWith(0, doc.content.size, generator.doc().content.append(generator.doc().content)));
}

test("concurrent commands, with absences and cuts, leave one valid document with all of its text", async (t) => {
  const counts = { histories: 0, commands: 0, offline: 0, cuts: 0, carried: 0 };
  for (const seed of seeds(5)) {
    const [random, letters, name] = [seeded(seed), new Letters(), `concurrent ${seed}`];
    const { docs, editors, notices, close } = await openEditors(name, letters, [everything, everything, everything]);
    const generators = editors.map(({ schema }) => new Generator(schema, random, letters.word, true));
    fill(editors[0], generators[0]);
    await settle(docs);
    await Promise.all(docs.map((doc) => doc.away()));

    const online = [true, true, true];
    for (let round = 0; round < 10; round++) {
      const traveller = random(3);
      laptops[traveller].network.online = online[traveller] = random(3) === 0;
      for (let n = 0; n < 12; n++) {
        const i = random(3);
        if (!editAtRandom(editors[i], generators[i])) continue;
        counts.commands++;
        if (!online[i]) counts.offline++;
        if (random(4) === 0) await sleep(random(10));
      }
      if (random(2)) await server.cut(name).then(() => counts.cuts++);
    }
    for (const { network } of laptops) network.online = true;
    await settle(docs);

    const check = () => {
      const { doc } = editors[0].state;
      doc.check();
      assert.ok(!fixTables(editors[0].state), `seed ${seed}: a table is not rectangular`);
      for (const other of editors) assert.deepEqual(other.state.doc.toJSON(), doc.toJSON(), `seed ${seed}`);
      assert.deepEqual(letters.missingFrom(doc), [], `seed ${seed}`);
      assert.deepEqual(notices, [], `seed ${seed}`);
    };
    check();

    // Nor does it lose anything to move the words that the absences have left behind.
    for (const doc of docs) {
      for (const { id } of (await doc.away()).strays) {
        const left = (await doc.away()).strays.find((stray) => stray.id === id && stray.kind === "stranded")?.left;
        if (!left) continue;
        await doc.move(left.from, left.to - left.from, random(doc.length));
        counts.carried++;
      }
      await settle(docs);
    }
    check();
    await close();
    counts.histories++;
  }
  t.diagnostic(JSON.stringify(counts));
});

/** What a manuscript has that the little schema lacks. This reads the Delta, and shares no code with the binding. */
function beyondLittle(delta: Delta) {
  const [nodes, containers, marks] = [[] as string[], new Set<string>(), new Map<string, string>()];
  for (const { insert, attributes = {} } of delta) {
    const only = (pattern: RegExp) => JSON.stringify(Object.entries(attributes).filter(([type]) => pattern.test(type)));
    for (const char of insert!) {
      if (char === "\ufffc" && attributes.atom) nodes.push(only(/^atom/));
      else if (char !== "\n") marks.set(char, only(/^(?!bold|comment|recovered)/));
      else {
        if (attributes.block) nodes.push(only(/^block/));
        for (const step of String(attributes.in ?? "").split("/")) {
          if (/^(?!blockquote|bulletList|listItem)./.test(step))
            containers.add(step + only(new RegExp(`^in.${step.split(":")[1]}\\.`)));
        }
      }
    }
  }
  return { nodes, containers, marks };
}

test("an editor with a smaller schema destroys nothing that it cannot show", async (t) => {
  let edits = 0;
  for (const seed of seeds(8)) {
    const [random, letters] = [seeded(seed), new Letters()];
    const { docs, editors, close } = await openEditors(`smaller ${seed}`, letters, [everything, little]);
    const [big, small] = editors;
    fill(big, new Generator(big.schema, random, letters.word, true));
    await settle(docs);
    assert.deepEqual(letters.missingFrom(small.state.doc), [], `seed ${seed}`);

    const generator = new Generator(small.schema, random, letters.word, true);
    const first = beyondLittle(docs[1].delta());
    for (let step = 0; step <= 40; step++, edits++) {
      const command = step < 40 ? editAtRandom(small, generator) : pick(random, ["nothing", "select all"]);
      if (command === "select all") small.chain().selectAll().insertContent("x").run();
      const now = beyondLittle(docs[1].delta());
      const where = `seed ${seed}, step ${step}, ${command}`;
      assert.deepEqual([now.nodes, now.containers], [first.nodes, first.containers], where);
      for (const letter of Letters.in(small.state.doc)) {
        if (first.marks.has(letter)) assert.equal(now.marks.get(letter), first.marks.get(letter), where);
      }
    }
    await settle(docs);
    await eventually(() => big.state.doc.check());
    assert.deepEqual(letters.missingFrom(big.state.doc), [], `seed ${seed}`);
    await close();
  }
  t.diagnostic(`${edits} edits`);
});

// Tracked changes, in editors on real laptops. `make suggestions` runs many more cases.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { Editor, type EditorEvents } from "@tiptap/core";
import { Image } from "@tiptap/extension-image";
import { joinBackward, splitBlock } from "prosemirror-commands";
import type { Node } from "prosemirror-model";
import { schema as basic } from "prosemirror-schema-basic";
import { EditorState, TextSelection } from "prosemirror-state";
import { Transform } from "prosemirror-transform";
import { EditorView } from "prosemirror-view";
import { content } from "../editor/content/content.js";
import { Reader, textOf } from "../src/delta.js";
import type * as Package from "../src/node.js";
import { isRemote, load, stetPlugin, suggestAs, suggestingAs } from "../src/prosemirror/index.js";
import { suggestingPlugin, withSuggestions } from "../src/prosemirror/index.js";
import { findSuggestions } from "../src/suggestions/find.js";
import { accept, reject, suggest, suggestionsIn } from "../src/suggestions/index.js";
import { splitAtMarkers, suggestionsOn } from "../src/suggestions/marks.js";
import { StetExtension } from "../src/tiptap.js";
import { eventually, Network, newDir, seeded, Server, sleep } from "./harness.js";
import { knownBug } from "./known-bug.js";
import { piecesTiedTo } from "./one-action.js";
import { editAtRandom, Generator, isRegular, pick, seeds, type Random } from "./random.js";
import { installDOM } from "./schemas.js";

const { connect }: typeof Package = await import(new URL("../lib/node.js", import.meta.url).href);

const names = ["Ann", "Ben", "Cy"];
let server: Server;
let laptops: { stet: Package.Stet; network: Network }[];

before(async () => {
  await installDOM();
  server = await new Server().start();
  const networks = await Promise.all(names.map(() => Network.to(server)));
  laptops = networks.map((network) => ({
    stet: connect({ url: network.url, token: server.admin, database: newDir() }),
    network,
  }));
});

after(async () => {
  await Promise.all(laptops.map(({ stet }) => stet.close()));
  await server.kill();
});

/** Some laptops with one manuscript open, each in Stet's own editor. */
class Team {
  private constructor(
    readonly name: string,
    readonly docs: Package.Manuscript[],
    readonly editors: Editor[],
  ) {}

  static async open(name: string, size: number, text?: string): Promise<Team> {
    const docs = await Promise.all(laptops.slice(0, size).map(({ stet }) => stet.open(name)));
    const editors = docs.map(
      (manuscript) => new Editor({ extensions: [...content(), StetExtension.configure({ manuscript })] }),
    );
    const team = new Team(name, docs, editors);
    if (text) await docs[0].insert(0, text);
    await team.meet();
    return team;
  }

  /** Brings everybody online, and waits until they have the same text. */
  async meet() {
    for (const { network } of laptops) network.online = true;
    const agree = (doc: Package.Manuscript) =>
      doc.status.state === "saved" && JSON.stringify(doc.delta()) === JSON.stringify(this.docs[0].delta());
    for (const end = Date.now() + 60_000; !this.docs.every(agree); await sleep(2)) {
      if (Date.now() > end)
        assert.fail(`${this.name}: they disagree: ${JSON.stringify(this.docs.map(({ status }) => status))}`);
    }
  }

  /** Cuts, and waits until those who are online have confirmed that. */
  async cut(present = this.docs) {
    await Promise.all(present.map((doc) => doc.saved()));
    await server.cut(this.name);
    const { cut } = JSON.parse(await server.api("GET", this.name, ""));
    for (const doc of present) {
      while ((await doc.storage()).pins.find((pin) => pin.mine)!.cut < cut) await sleep(2);
    }
  }

  /** Checks that no trace of a suggestion is left. A marker that was typed inside one has its mark, which means nothing there. */
  async checkClean() {
    await this.meet();
    const left = splitAtMarkers(this.docs[0].delta()).filter(
      (op) => suggestionsOn(op).length > 0 || op.attributes?.dropped,
    );
    assert.deepEqual(left, [], this.name);
  }

  /** What the editors show, which must also be what Go reads. */
  async reading(): Promise<string> {
    await this.meet();
    const { doc } = this.editors[0].state;
    doc.check();
    for (const other of this.editors) assert.deepEqual(other.state.doc.toJSON(), doc.toJSON(), this.name);
    const inGo = doc.type.schema.nodeFromJSON(
      JSON.parse(await server.api("GET", this.name, "/content?format=prosemirror")),
    );
    // An inline node in a code block is a node to Go, and U+FFFC to an editor.
    const [theirs, ours] = [inGo, doc].map(({ textContent }) => textContent.replaceAll("\ufffc", ""));
    assert.equal(theirs, ours, this.name);
    return shown(doc);
  }

  async close() {
    for (const editor of this.editors) editor.destroy();
    await Promise.all(this.docs.map((doc) => doc.close()));
    await Promise.all(this.docs.map((_, i) => laptops[i].stet.leave(this.name)));
  }
}

/** A document as `a [+very +]good[-ish-] day|next`. A suggested break is `|+` or `|-`. */
function shown(doc: Node): string {
  let out = "";
  doc.descendants((node) => {
    if (node.isTextblock) out += `|${node.attrs.insertion ? "+" : ""}${node.attrs.deletion ? "-" : ""}`;
    const signs = node.marks.map(({ type }) => ({ insertion: "+", deletion: "-" })[type.name] ?? "").join("");
    if (node.isText) out += signs ? `[${signs}${node.text}${signs}]` : node.text;
  });
  return out.slice(1);
}

const all = suggestionsIn;
const offline = (i: number) => (laptops[i].network.online = false);

test("keeping wins over dropping, whichever arrives first and however many cuts lie between", async () => {
  for (const [first, late] of [
    [accept, reject],
    [reject, accept],
  ]) {
    const team = await Team.open(`race ${first.name}`, 3, "a good day, all told");
    const [ann, ben, cy] = team.docs;
    await suggest(ann, [{ retain: 2 }, { insert: "very " }, { retain: 8 }, { delete: 10 }], "Ann");
    assert.equal(await team.reading(), "a [+very +]good day[-, all told-]");
    offline(1);
    offline(2);
    await first(ann, all(ann));
    assert.equal(shown(team.editors[0].state.doc), first === accept ? "a very good day" : "a good day, all told");
    for (let i = 0; i < 4; i++) await team.cut([ann]);
    for (const doc of [ben, cy]) await late(doc, all(doc));
    assert.equal(await team.reading(), "a very good day, all told");
    await team.checkClean();
    assert.equal(ann.text(), "a very good day, all told");
    await team.close();
  }
});

test("a verdict takes no words that its giver did not see", async () => {
  const team = await Team.open("unseen", 2, "Keep. Lose this.\nAnd this.");
  const [ann, ben] = team.docs;
  offline(1);
  await suggest(ann, [{ retain: 5 }, { delete: 21 }], "Ann");
  await accept(ann, all(ann));
  await team.cut([ann]);
  await ben.insert(11, "NOT ");
  assert.equal(await team.reading(), "Keep.[- Lose NOT this.-]");

  // Nor does a click on a list that is out of date.
  const listed = all(ann);
  await suggest(ben, [{ retain: 5 }, { retain: 15 }, { insert: "!" }], "Ann");
  await team.meet();
  await accept(ann, listed);
  assert.equal(await team.reading(), "Keep.[- Lose NOT this.-][+!+]");
  await team.close();
});

test("a verdict leaves a suggestion that somebody was typing in", async () => {
  const team = await Team.open("typed in", 2, "Keep. Lose this.");
  const [ann, ben] = team.docs;
  await suggest(ann, [{ retain: 5 }, { delete: 11 }], "Ann");
  await team.meet();
  offline(1);
  await accept(ann, all(ann));
  for (let i = 0; i < 5; i++) await team.cut([ann]);
  await ben.insert(11, "NOT ");
  assert.equal(await team.reading(), "Keep.[- Lose -]NOT [-this.-]");
  await team.close();
});

test("a verdict leaves no mark on a paragraph break that was typed into its suggestion meanwhile", async () => {
  const team = await Team.open("split meanwhile", 2, "Keep all this.");
  const [ann, ben] = team.docs;
  offline(1);
  await ben.insert(8, "\n");
  await suggest(ann, [{ retain: 4 }, { delete: 9 }], "Ann");
  await team.meet();
  await reject(ann, all(ann));
  assert.deepEqual(ann.delta(), [{ insert: "Keep all\n this." }]);
  await team.close();
});

test("a letter that is erased by hand at a suggested move's new place stays erased, whatever the verdict", async () => {
  for (const [verdict, expected] of [
    [accept, "Then night fell. Owls hooted. "],
    [reject, "Owls hooted. Then night fell. "],
  ] as const) {
    const team = await Team.open(`erased in a move ${verdict.name}`, 1, "Owls hooted!. Then night fell. ");
    const [ann] = team.docs;
    await suggest(ann, [{ delete: 14 }, { retain: 17 }, { insert: "Owls hooted!. " }], "Ann");
    await ann.delete(ann.text().lastIndexOf("!"), 1);
    await verdict(ann, all(ann));
    assert.equal(await team.reading(), expected);
    await team.close();
  }
});

test("a program reads a settled suggestion as the editor does", async () => {
  const team = await Team.open("read by a program", 2, "colour");
  const [ann, ben] = team.docs;
  await suggest(ann, [{ insert: "color" }, { delete: 6 }], "Ann");
  await accept(ann, all(ann));
  assert.deepEqual(ann.delta(), [{ insert: "color" }]);
  await team.meet();
  assert.equal(ben.text(), "color");
  await team.close();
});

test("a suggestion whose rejection was undone can still be undone by its author", async () => {
  const team = await Team.open("partly undone", 2, "a day");
  const [ann, ben] = team.docs;
  await suggest(ann, [{ retain: 2 }, { insert: "very " }], "Ann");
  await suggest(ann, [{ retain: 7 }, { insert: "good " }], "Ann");
  await ann.edit([{ insert: "O, " }], { undoable: false });
  await team.meet();
  await reject(ben, all(ben));
  await team.meet();
  await ben.undo();
  assert.equal(await team.reading(), "O, a [+very good +]day");
  await ann.undo();
  assert.equal(await team.reading(), "O, a [+very +]day");
  await team.close();
});

test("a verdict can be undone, and so can what came before it", async () => {
  const team = await Team.open("undo", 2, "one two");
  const [ann, ben] = team.docs;
  await ann.insert(7, " three");
  await suggest(ann, [{ insert: "ONE" }, { delete: 3 }], "Ann");
  await accept(ann, all(ann));
  await ann.undo();
  assert.equal(await team.reading(), "[-one-][+ONE+] two three");
  await reject(ann, all(ann));
  await team.checkClean();
  assert.equal(ben.text(), "one two three");
  for (const expected of ["[-one-][+ONE+] two three", "one two three", "one two"]) {
    await ann.undo();
    assert.equal(await team.reading(), expected);
  }
  await team.close();
});

test("a verdict that is undone offline brings its text back once", async () => {
  for (const cuts of [0, 1, 2, 3]) {
    const team = await Team.open(`undo after ${cuts}`, 2, "Keep. Lose this.");
    const [ann, ben] = team.docs;
    await suggest(ann, [{ retain: 5 }, { delete: 11 }], "Cy");
    await accept(ann, all(ann));
    await team.meet();
    for (let i = 0; i < cuts; i++) await team.cut(team.docs);
    await team.meet();
    offline(0);
    await ann.undo();
    for (let i = 0; i < 3; i++) await team.cut([ben]);
    assert.equal(await team.reading(), "Keep.[- Lose this.-]", `after ${cuts} cuts`);
    await team.close();
  }
});

/** Ann goes offline some cuts after Ben has accepted her deletion, and takes her suggestion back. Cuts go on. */
async function takeBackOffline(step: "undo" | "redo", cuts: number) {
  const team = await Team.open(`${step} under a verdict after ${cuts}`, 2, "He was not guilty.");
  const [ann, ben] = team.docs;
  await suggest(ann, [{ retain: 7 }, { delete: 4 }], "Ann");
  if (step === "redo") await reject(ann, all(ann)).then(() => ann.undo());
  await team.meet();
  await accept(ben, all(ben));
  await ben.saved();
  for (let i = 0; i < cuts; i++) await team.cut(team.docs);
  await team.meet();
  offline(0);
  await ann[step]();
  for (let i = 0; i < 3; i++) await team.cut([ben]);
  await team.meet();
  await team.checkClean();
  const text = ben.text();
  await team.close();
  assert.equal(text, "He was not guilty.");
}

for (const step of ["undo", "redo"] as const)
  for (const cuts of [0, 1, 2, 3])
    test(`taking a suggestion back by ${step}, ${cuts} cuts after a co-editor has accepted it, keeps its text`, () =>
      takeBackOffline(step, cuts));

/** Cy edits a sentence offline. Ann suggests deleting it, and Ben accepts. Two cuts later, one of them undoes that. */
async function undoBesideOfflineEdits(whose: "suggestion" | "verdict") {
  const team = await Team.open(`late undo of a ${whose}`, 3, "One. The fee is 100, not more. Two.");
  const [ann, ben, cy] = team.docs;
  await team.cut(team.docs);
  offline(2);
  await cy.edit([{ retain: 16 }, { insert: "250" }, { delete: 13 }]);
  await suggest(ann, [{ retain: 5 }, { delete: 26 }], "Ann");
  await eventually(() => assert.equal(all(ben).length, 1), 60_000);
  await accept(ben, all(ben));
  await ben.saved();
  for (let i = 0; i < 2; i++) await team.cut([ann, ben]);
  await (whose === "suggestion" ? ann : ben).undo();
  await team.meet();
  const text = cy.text();
  await team.close();
  assert.equal(text, "One. The fee is 250. Two.");
}

test("a late undo of an accepted suggestion keeps an offline co-editor's edits in its text", () =>
  undoBesideOfflineEdits("suggestion"));

test("a late undo of a verdict keeps an offline co-editor's edits in its text", () =>
  undoBesideOfflineEdits("verdict"));

test("a verdict that both have given and undone, or that is redone while another keeps, leaves the text once", async () => {
  const team = await Team.open("undone twice", 2, "a day");
  const [ann, ben] = team.docs;
  await suggest(ann, [{ retain: 2 }, { insert: "good " }], "Cy");
  await team.meet();
  offline(1);
  for (const doc of team.docs) await reject(doc, all(doc)).then(() => doc.undo());
  assert.equal(await team.reading(), "a [+good +]day");
  offline(1);
  await ann.redo();
  await accept(ben, all(ben));
  assert.equal(await team.reading(), "a good day");
  await team.close();
});

test("a table on an empty line is whole if one person rejects it and another accepts it", async () => {
  const team = await Team.open("table race", 2, "\nOne\n\nTwo");
  const [[ann, ben], [editor]] = [team.docs, team.editors];
  editor.chain().suggestAs("Ann").setTextSelection(6).insertTable({ rows: 1, cols: 2 }).run();
  editor.commands.insertContent("Cell");
  await team.meet();
  offline(1);
  await reject(ann, all(ann));
  await accept(ben, all(ben));
  await team.meet();
  assert.equal(editor.$node("table")!.node.textContent, "Cell");
  await team.close();
});

test("suggestions move with a passage that is cut and pasted, in either mode", async () => {
  for (const author of [undefined, "Ann"]) {
    for (const verdict of [accept, reject]) {
      const team = await Team.open(`moved ${author} ${verdict.name}`, 1, "\nShe was not glad. Yes.\nEnd. ");
      const [[doc], [editor]] = [team.docs, team.editors];
      await suggest(doc, [{ retain: 9 }, { insert: "very\n" }, { delete: 4 }], "Cy");
      editor.commands.suggestAs(author);
      editor.commands.setTextSelection({ from: 1, to: 25 });
      const html = editor.view.serializeForClipboard(editor.state.selection.content()).dom.innerHTML;
      editor.commands.deleteSelection();
      editor.commands.setTextSelection(editor.state.doc.content.size - 1);
      editor.view.pasteHTML(html);
      await verdict(doc, all(doc));
      const rejected = author ? "She was not glad. Yes.|End. " : "Yes.|End. She was not glad. ";
      assert.equal(await team.reading(), verdict === accept ? "Yes.|End. She was very|glad. " : rejected, team.name);
      await team.close();
    }
  }
});

test("changes from Word are settled in the editor, and the editor's go out to Word", async () => {
  const team = await Team.open("from word", 1);
  const who = (kind: string) => `data-stet-attrs='{"${kind}":{"author":"Eve"}}'`;
  const html = `<h1><del data-author="Eve">Title</del></h1><p ${who("deletion")}>Text <ins data-author="Eve">new</ins></p>
    <table><tr><td>stays<tr ${who("deletion")}><td><del data-author="Eve">goes</del></table><p>End</p>`;
  const throughWord = async (from: string, to: string) => {
    const url = (name: string) => `${server.url}/v1/manuscripts/${name}/content?format=docx`;
    const headers = { Authorization: `Bearer ${server.admin}` };
    const body = await (await fetch(url(from), { headers })).arrayBuffer();
    assert.ok((await fetch(`${url(to)}&force=true`, { method: "PUT", headers, body })).ok);
  };
  await server.api("PUT", "html", "/content?format=html", html);
  await throughWord("html", "from word");
  const [[doc], [editor]] = [team.docs, team.editors];
  while (all(doc).length === 0) await sleep(5);
  assert.equal(await team.reading(), "[-Title-]|-Text [+new+]|stays|[-goes-]|End");
  await accept(doc, all(doc));
  assert.equal(await team.reading(), "Text new|stays|End");
  assert.equal(editor.state.doc.firstChild!.type.name, "paragraph");

  editor.commands.suggestAs("Ann");
  editor.chain().setTextSelection({ from: 6, to: 9 }).insertContent("old").run();
  editor.commands.splitBlock();
  editor.commands.insertContent("More");
  editor
    .chain()
    .setTextSelection(editor.state.selection.head + 6)
    .addRowAfter()
    .run();
  assert.equal(await team.reading(), "Text [-new-][+old+]|+[+More+]|stays||End");
  await throughWord("from word", "back");
  const back = await Team.open("back", 1);
  assert.deepEqual(back.editors[0].getJSON(), editor.getJSON());
  await reject(back.docs[0], all(back.docs[0]));
  assert.equal(await back.reading(), "Text new|stays|End");
  await Promise.all([team.close(), back.close()]);
});

test("hidden text stays hidden through an import, and a version brings it back", async () => {
  const team = await Team.open("files", 2, "One two.\nThree.");
  const [ann, ben] = team.docs;
  await suggest(ann, [{ retain: 3 }, { delete: 4 }], "Ann");
  await team.meet();
  const { id } = JSON.parse(await server.api("POST", "files", "/versions", JSON.stringify({ name: "before" })));
  offline(1);
  await accept(ann, all(ann));
  await ann.saved();
  const file = await server.api("GET", "files", "/content?format=markdown&with_version=true");
  assert.match(file, /One\.\n\nThree\./);
  await server.api("PUT", "files", "/content?format=markdown", file.replace("Three", "Four"));
  await reject(ben, all(ben));
  await eventually(async () => assert.equal(await team.reading(), "One two.|Four."));

  await suggest(ann, [{ retain: 3 }, { delete: 4 }], "Ann");
  await accept(ann, all(ann));
  await team.meet();
  await server.api("POST", "files", `/versions/${id}/restore`, "{}");
  await eventually(async () => assert.equal(await team.reading(), "One[- two-].|Three."));
  await team.close();
});

test("what is typed over struck text is new, even if it is the same", async () => {
  const team = await Team.open("typed over", 1, "a cat");
  const [[doc], [editor]] = [team.docs, team.editors];
  const type = (text: string, from: number, to: number) =>
    editor.view.dispatch(editor.state.tr.insertText(text, from, to));
  await suggest(doc, [{ retain: 2 }, { delete: 3 }], "Ben");
  editor.commands.suggestAs("Ann");
  type("c", 3, 6);
  type("a", 4, 5);
  assert.equal(await team.reading(), "a [-ca-][+a+][-t-][+c+]");
  editor.commands.suggestAs();
  type("c", 3, 4);
  editor.chain().selectAll().unsetAllMarks().run();
  assert.equal(await team.reading(), "a c[-a-][+a+][-t-][+c+]");
  await team.close();
});

test("struck words stay struck when their paragraph is made a code block", async () => {
  const team = await Team.open("struck code", 1);
  const [[doc], [editor]] = [team.docs, team.editors];
  const mention = { insert: "\ufffc", attributes: { atom: "mention", "atom.id": "Cy" } };
  const bold = (insert: string) => ({ insert, attributes: { bold: true } });
  await doc.edit([{ insert: "\n" }, bold("ab"), mention, bold("cdef")]);
  editor.commands.suggestAs("Ann");
  editor.commands.deleteRange({ from: 1, to: 6 });
  editor.commands.toggleCodeBlock();
  await accept(doc, all(doc));
  assert.equal(await team.reading(), "ef");
  await team.close();
});

for (const joins of [false, true]) {
  const name = `accepted words stay if their author ${joins ? "joins them to a code block and " : ""}rejects them offline`;
  const body = async () => {
    const team = await Team.open(`retyped ${joins}`, 2);
    const [[ann, ben], [editor]] = [team.docs, team.editors];
    await ann.edit([{ insert: "\n", attributes: { block: "codeBlock" } }, { insert: "x\nday" }]);
    await suggest(ann, [{ retain: 3 }, { insert: "good ", attributes: { bold: true } }], "Ann");
    await team.meet();
    offline(0);
    await accept(ben, all(ben));
    editor.commands.suggestAs("Ann");
    editor.commands.setTextSelection(4);
    if (joins) editor.commands.joinBackward();
    await reject(ann, all(ann));
    const text = await team.reading();
    await team.close();
    assert.equal(text, "x|good day");
  };
  test(name, body);
}

for (const merges of [false, true]) {
  const name = `accepted words stay if their author ${merges ? "merges their cell and " : ""}rejects them in a table`;
  const body = async () => {
    const team = await Team.open(`merged cells ${merges}`, 2);
    const [[ann, ben], [editor]] = [team.docs, team.editors];
    editor.commands.setContent(
      "<table><tr><td>one</td><td>a rather longer cell of text</td></tr><tr><td>day</td><td>four</td></tr></table>",
    );
    const cells: number[] = [];
    editor.state.doc.descendants((node, at) => void (node.type.name === "tableCell" && cells.push(at)));
    editor.commands.suggestAs("Ann");
    editor.view.dispatch(editor.state.tr.insertText("good ", cells[2] + 2));
    await team.meet();
    offline(0);
    await accept(ben, all(ben));
    editor.commands.setCellSelection({ anchorCell: cells[0], headCell: cells[2] });
    if (merges) editor.commands.mergeCells();
    await reject(ann, all(ann));
    const text = await team.reading();
    await team.close();
    assert.match(text, /good day/);
  };
  test(name, body);
}

test("rejecting a paste over a selected block gives back its style, even if nothing else has changed", async () => {
  const team = await Team.open("pasted over", 1);
  const [doc] = team.docs;
  // Unlike Stet's images, Tiptap's are blocks.
  const extensions = [...content().filter(({ name }) => name !== "image"), Image];
  team.editors.pop()!.destroy();
  const editor = new Editor({ extensions: [...extensions, StetExtension.configure({ manuscript: doc })] });
  team.editors.push(editor);
  const image = { src: "https://example.org/a.png", alt: "old" };
  await doc.edit([
    { insert: "\n", attributes: { "block.textAlign": "center" } },
    { insert: "\n", attributes: { block: "image", "block.src": image.src, "block.alt": image.alt } },
    { insert: "\nEnd" },
  ]);
  await eventually(async () => assert.equal(editor.state.doc.maybeChild(1)?.type.name, "image"));
  const original = editor.state.doc;
  const { nodes } = editor.schema;
  editor.commands.suggestAs("Ann");
  for (const [pos, node, uiEvent] of [
    [0, nodes.paragraph.create(), undefined],
    [0, nodes.heading.create(), "paste"],
    [2, nodes.image.create({ ...image, alt: "new" }), "paste"],
  ] as const) {
    editor.commands.setNodeSelection(pos);
    editor.view.dispatch(editor.state.tr.replaceSelectionWith(node).setMeta("uiEvent", uiEvent));
    assert.equal(all(doc).length, 1, node.type.name);
    await reject(doc, all(doc));
    assertSame(editor.state.doc, original, node.type.name);
  }

  // To set an attribute is still a change of format, which is not tracked.
  editor.commands.setNodeSelection(2);
  editor.commands.updateAttributes("image", { alt: "set" });
  assert.equal(editor.state.doc.child(1).attrs.alt, "set");
  assert.deepEqual(all(doc), []);
  await team.close();
});

test("a destroyed editor leaves no listener on the page that would keep its manuscript in memory", async (t) => {
  const [added, removed] = [
    t.mock.method(document, "addEventListener"),
    t.mock.method(document, "removeEventListener"),
  ];
  const team = await Team.open("released", 1, "One");
  const [editor] = team.editors;
  editor.commands.setHorizontalRule();
  editor.commands.setNodeSelection(editor.$node("horizontalRule")!.pos);
  editor.view.focus();
  const listeners = ({ mock }: typeof added) => mock.calls.map((call) => call.arguments[1]);
  const left = () => listeners(added).filter((listener) => !listeners(removed).includes(listener));
  await team.close();
  assert.deepEqual(left(), []);
});

test("an editor without Tiptap suggests too", async () => {
  const doc = await laptops[0].stet.open("plain");
  await doc.insert(0, "ab\ncd");
  const state = EditorState.create({ schema: withSuggestions(basic), plugins: [stetPlugin(doc), suggestingPlugin()] });
  const view = new EditorView(document.createElement("div"), { state });
  load(view);
  const at = (pos: number) => view.dispatch(view.state.tr.setSelection(TextSelection.create(view.state.doc, pos)));
  suggestAs("Ann")(view.state, view.dispatch);
  at(5);
  joinBackward(view.state, view.dispatch);
  view.dispatch(view.state.tr.delete(view.state.selection.head - 1, view.state.selection.head));
  splitBlock(view.state, view.dispatch);
  view.dispatch(view.state.tr.insertText("x"));
  assert.equal(shown(view.state.doc), "a|+[+x+][-b-]|-cd");
  assert.equal(view.dom.querySelectorAll("ins, del, p[data-insertion=Ann], p[data-deletion=Ann]").length, 4);
  await accept(doc, all(doc));
  assert.equal(shown(view.state.doc), "a|xcd");
  view.destroy();
  await doc.close();
});

test("a note that has another within it goes with their references, and takes no other words", async () => {
  const team = await Team.open("nested notes", 1);
  const [editor] = team.editors;
  const paragraph = (text: string, ...ids: string[]) => ({
    type: "paragraph",
    content: [{ type: "text", text }, ...ids.map((id) => ({ type: "footnoteReference", attrs: { id } }))],
  });
  const note = (id: string, ...content: object[]) => ({ type: "footnote", attrs: { id }, content });
  editor.commands.setContent([
    paragraph("A", "a", "b"),
    note("a", paragraph("Outer"), note("b", paragraph("Inner"))),
    paragraph("The words after them."),
  ]);
  editor.commands.deleteRange({ from: 2, to: 4 });
  assert.equal(editor.state.doc.textContent, "AThe words after them.");
  await team.close();
});

/** Every letter that is typed is a different one, so each can be followed. */
function letterSource() {
  let next = 0x4e00;
  return () => String.fromCodePoint(next++, next++, next++);
}

const lettersOf = (text: string): string[] => text.match(/[\u4e00-\u9fff]/g) ?? [];

function unstruckLetters(node: Node): string[] {
  if (node.marks.some(({ type }) => type.name === "deletion")) return [];
  return node.isText ? lettersOf(node.text!) : node.children.flatMap(unstruckLetters);
}

function struckLetters(node: Node): string[] {
  if (!node.isText) return node.children.flatMap(struckLetters);
  return node.marks.some(({ type }) => type.name === "deletion") ? lettersOf(node.text!) : [];
}

/** The letters that are struck in one place, and stand in another. */
function movedLetters(doc: Node): string[] {
  const struck = struckLetters(doc);
  return unstruckLetters(doc).filter((letter) => struck.includes(letter));
}

/** It makes documents for Stet's own editor, with no suggestions in them. */
function generatorFor({ schema }: Editor, random: Random, word: () => string): Generator {
  const generator = new Generator(schema, random, word, true);
  generator.values = { ...generator.values, textAlign: ["center"], insertion: [null], deletion: [null] };
  generator.unusedMarks = ["insertion", "deletion"];
  return generator;
}

/** Makes a random edit, and waits for what follows from it: a note is struck out just after its last reference. */
async function editWholly(editor: Editor, generator: Generator): Promise<string | undefined> {
  const command = editAtRandom(editor, generator);
  await Promise.resolve();
  return command;
}

function fill(editor: Editor, generator: Generator) {
  const { tr, doc } = editor.state;
  editor.view.dispatch(tr.replaceWith(0, doc.content.size, generator.doc().content.append(generator.doc().content)));
}

/** Calls back with the letters that each of a writer's own transactions adds and removes. */
function watch(editor: Editor, listener: (added: string[], removed: string[], before: Node) => void) {
  editor.on("beforeTransaction", ({ transaction, nextState }) => {
    if (isRemote(transaction) || !transaction.docChanged) return;
    const [was, now] = [transaction.before, nextState.doc].map((doc) => lettersOf(doc.textContent));
    listener(
      now.filter((letter) => !was.includes(letter)),
      was.filter((letter) => !now.includes(letter)),
      transaction.before,
    );
  });
}

async function suggestAlone(chosen: number[]) {
  for (const seed of chosen) {
    const team = await Team.open(`alone ${seed} of ${chosen.length}`, 1);
    const [[doc], [editor]] = [team.docs, team.editors];
    const generator = generatorFor(editor, seeded(seed), letterSource());
    fill(editor, generator);
    const original = lettersOf(editor.state.doc.textContent);
    const wanted = new Set(original);
    watch(editor, (added, removed) => {
      for (const letter of added) wanted.add(letter);
      for (const letter of removed) wanted.delete(letter);
    });
    // Text that is suggested anew shows twice, once struck. To delete the other copy is to delete it.
    editor.on("beforeTransaction", ({ transaction, nextState }) => {
      if (isRemote(transaction) || !transaction.docChanged) return;
      const left = unstruckLetters(nextState.doc);
      const copies = ({ textContent }: Node, letter: string) => textContent.split(letter).length - 1;
      for (const letter of unstruckLetters(transaction.before)) {
        const isDeleted = copies(nextState.doc, letter) < copies(transaction.before, letter);
        if (isDeleted && !left.includes(letter)) wanted.delete(letter);
      }
    });
    editor.commands.suggestAs("Ann");
    for (let i = 0; i < 25; i++) await editWholly(editor, generator);
    const pending = editor.state.doc;

    await reject(doc, all(doc));
    assert.deepEqual(lettersOf(editor.state.doc.textContent), original, `seed ${seed}`);
    assert.deepEqual(all(doc), [], `seed ${seed}`);
    if (editor.state.doc !== pending) await doc.undo();
    assert.deepEqual(editor.state.doc.toJSON(), pending.toJSON(), `seed ${seed}`);
    await accept(doc, all(doc));
    assert.deepEqual(new Set(lettersOf(editor.state.doc.textContent)), wanted, `seed ${seed}`);
    assert.deepEqual(all(doc), [], `seed ${seed}`);
    await team.reading();
    await team.close();
  }
}

test("whatever is suggested, rejecting gives the old text and accepting the new", () => suggestAlone(seeds(10)));

test("a note that is put back revives no struck letter", () => suggestAlone([375]));

test("an undone rejection gives a merged cell its rows back", () => suggestAlone([245]));

knownBug.sometimes("EZ7", "seed 767", "a note that is brought back revives no words whose deletion was suggested", () =>
  suggestAlone([767]),
);

/** All of a document but how a line break is spelled: its blocks, their attributes, and its text with its marks. */
function whole(node: Node): string {
  const marks = node.marks.map(({ type }) => `<${type.name}>`).join("");
  const text = node.type.name === "hardBreak" ? "\n" : node.text;
  if (text) return [...text].map((letter) => marks + letter).join("");
  const attributes = JSON.stringify(node.attrs, (_, value) => value ?? undefined);
  return `${marks}${node.type.name}${attributes}(${node.children.map(whole).join("")})`;
}

/** Compares two documents, and shows only the part that differs. */
function assertSame(got: Node, wanted: Node, where: string) {
  const [a, b] = [whole(got), whole(wanted)];
  let from = 0;
  while (from < a.length && a[from] === b[from]) from++;
  const [shownA, shownB] = [a, b].map((all) => all.slice(Math.max(0, from - 200), from + 200));
  assert.ok(a === b, `${where}:\ngot    ${shownA}\nwanted ${shownB}`);
}

/** Makes one random edit, and returns the documents that the editor's own transactions led to. */
async function editAndWatch(editor: Editor, generator: Generator): Promise<{ command?: string; edited: Node[] }> {
  const edited: Node[] = [];
  const note = ({ transaction, nextState }: EditorEvents["beforeTransaction"]) => {
    if (transaction.docChanged && !isRemote(transaction)) edited.push(nextState.doc);
  };
  editor.on("beforeTransaction", note);
  const command = await editWholly(editor, generator);
  editor.off("beforeTransaction", note);
  return { command, edited };
}

/** A document less the marks that typing in suggesting mode has given it. */
function unsuggested(doc: Node): Node {
  return new Transform(doc).removeMark(0, doc.content.size, doc.type.schema.marks.insertion).doc;
}

test("one suggested edit is exact in blocks and marks too, whichever verdict is given, undone and redone", async (t) => {
  const counts: Record<string, number> = {};
  for (const seed of seeds(10)) {
    const team = await Team.open(`exact ${seed}`, 1);
    const [[doc], [editor]] = [team.docs, team.editors];
    const generator = generatorFor(editor, seeded(seed), letterSource());
    fill(editor, generator);
    editor.commands.suggestAs("Ann");
    for (let step = 0; step < 25; step++) {
      await Promise.resolve(); // each command is an event of its own
      const original = editor.state.doc;
      const { command, edited } = await editAndWatch(editor, generator);
      if (all(doc).length === 0) continue; // changes of format are not tracked
      const pending = editor.state.doc;
      const check = (what: string, wanted: Node) =>
        assertSame(editor.state.doc, wanted, `seed ${seed}, step ${step}, ${command}, ${what}`);

      await reject(doc, all(doc));
      check("rejected", original);
      await doc.undo();
      check("undone", pending);
      await doc.redo();
      check("redone", original);
      await doc.undo();
      await accept(doc, all(doc));
      assert.deepEqual(all(doc), []);
      // A command's second transaction starts from the struck text, and Tiptap can make tables that the reading repairs.
      if (edited.length === 1 && isRegular(edited[0])) check("accepted", unsuggested(edited[0]));
      counts[command ?? "failed"] = (counts[command ?? "failed"] ?? 0) + 1;
    }
    await team.reading();
    await team.close();
  }
  t.diagnostic(JSON.stringify(counts));
});

test("rejecting many suggested edits gives back the blocks and marks too", async () => {
  for (const seed of seeds(10)) {
    const team = await Team.open(`many ${seed}`, 1);
    const [[doc], [editor]] = [team.docs, team.editors];
    const generator = generatorFor(editor, seeded(seed), letterSource());
    generator.commands = /^(setHardBreak|setHorizontalRule|insertTable|setImage|deleteSelection|add|delete)/;
    fill(editor, generator);
    const original = editor.state.doc;
    editor.commands.suggestAs("Ann");
    const commands = [];
    for (let step = 0; step < 15; step++) {
      await Promise.resolve();
      commands.push(await editWholly(editor, generator));
      if (all(doc).length === 0) continue;
      await reject(doc, all(doc));
      assertSame(editor.state.doc, original, `seed ${seed}, ${commands}`);
      await doc.undo();
    }
    await team.close();
  }
});

/** Each letter that is in a note, with that note's id. */
function lettersInNotes(text: Package.Delta): { letter: string; note: unknown }[] {
  let notes: unknown[] = [];
  return splitAtMarkers(text).flatMap(({ insert, attributes = {} }) => {
    if (insert === "\n")
      notes = [...String(attributes.in).matchAll(/footnote:(\w+)/g)].map(([, id]) => attributes[`in.${id}.id`]);
    return notes.flatMap((note) => lettersOf(insert!).map((letter) => ({ letter, note })));
  });
}

/** Says which letters must be there in the end. A suggestion on a letter is known as "LETTER KIND AUTHOR". */
class Referee {
  readonly typed = new Set<string>();
  readonly erased = new Set<string>();
  /**
   * How often each letter has been inserted. Merging cells moves text, and a move is a deletion and an insertion. If it
   * is only suggested, or if somebody else keeps or moves the original meanwhile, both halves show.
   */
  readonly timesInserted = new Map<string, number>();
  /** Letters that an edit has inserted again without deleting or striking the original. There must be none. */
  readonly copied: string[] = [];
  readonly kept = new Set<string>();
  readonly dropped = new Set<string>();
  /** A deletion that is suggested a second time may be accepted after the first was rejected. */
  readonly #timesSuggested = new Map<string, number>();

  follow(doc: Package.Manuscript, editor: Editor, author: string) {
    let { lines } = doc;
    const seen = new Set<string>();
    doc.on("change", ({ patch, source }) => {
      for (const each of lettersInNotes(lines.slice())) seen.add(JSON.stringify(each));
      if (source === "local") this.#noteInsertions(patch, lines.slice(), doc.lines.slice(), seen);
      lines = doc.lines;
      this.#noteInherited(doc.delta());
    });
    watch(editor, (added, removed, before) => {
      const own = new Set<string>();
      before.descendants((node) => {
        const isOwn = node.marks.some(({ type, attrs }) => type.name === "insertion" && attrs.author === author);
        for (const letter of isOwn ? lettersOf(node.text ?? "") : []) own.add(letter);
      });
      for (const letter of added) this.typed.add(letter);
      for (const letter of removed) {
        const suggestion = `${letter} deletion ${author}`;
        if (suggestingAs(editor.state) === undefined || own.has(letter)) this.erased.add(letter);
        else this.#timesSuggested.set(suggestion, (this.#timesSuggested.get(suggestion) ?? 0) + 1);
      }
    });
    // A suggested move shows a letter twice. To erase it by hand at the new place is to erase it, since the move goes back with its edits.
    editor.on("beforeTransaction", ({ transaction, nextState }) => {
      if (isRemote(transaction) || !transaction.docChanged || suggestingAs(editor.state) !== undefined) return;
      const [moved, left] = [movedLetters(transaction.before), unstruckLetters(nextState.doc)];
      const copies = ({ textContent }: Node, letter: string) => textContent.split(letter).length - 1;
      for (const letter of moved)
        if (!left.includes(letter) && copies(nextState.doc, letter) < copies(transaction.before, letter))
          this.erased.add(letter);
    });
  }

  #noteInsertions(patch: Package.Delta, before: Package.Delta, after: Package.Delta, seen: Set<string>) {
    const reader = new Reader(before);
    const takenOut = patch.flatMap((op) => {
      const passed = reader.read(op.retain ?? op.delete ?? 0);
      return passed.filter((part) => op.delete || op.attributes?.deletion || part.attributes?.deletion);
    });
    const struckAfter = reader.read(Infinity).filter((part) => part.attributes?.deletion);
    const originals = textOf([...takenOut, ...struckAfter]);
    // A note that has gone comes back with a reference to it, with letters that this writer has seen in it.
    const cited = after.flatMap(({ attributes }) =>
      attributes?.atom === "footnoteReference" ? [attributes["atom.id"]] : [],
    );
    const revived = lettersInNotes(after).filter(
      (each) => cited.some((id) => id === each.note) && seen.has(JSON.stringify(each)),
    );
    const isBack = (letter: string) =>
      !textOf(before).includes(letter) && revived.some((each) => each.letter === letter);
    for (const letter of lettersOf(textOf(patch))) {
      const times = this.timesInserted.get(letter) ?? 0;
      if (times > 0 && !originals.includes(letter) && !isBack(letter)) this.copied.push(letter);
      this.timesInserted.set(letter, times + 1);
    }
  }

  /** What is typed inside a range that somebody strikes at the same time is struck too. That is its first suggestion. */
  #noteInherited(text: Package.Delta) {
    for (const op of text) {
      for (const { author } of suggestionsOn(op).filter(({ kind }) => kind === "deletion")) {
        for (const letter of lettersOf(op.insert!)) {
          const suggestion = `${letter} deletion ${author}`;
          if (!this.#timesSuggested.has(suggestion)) this.#timesSuggested.set(suggestion, 1);
        }
      }
    }
  }

  verdict(doc: Package.Manuscript, suggestions: ReturnType<typeof all>, drops: "insertion" | "deletion") {
    const pieces = piecesTiedTo(suggestions, findSuggestions(doc.lines));
    const goes = new Set(pieces.flatMap(({ mark, text }) => (mark.kind === drops ? lettersOf(text) : [])));
    for (const { mark, text } of pieces) {
      for (const letter of lettersOf(text)) {
        if (mark.kind === drops) this.dropped.add(`${letter} ${mark.kind} ${mark.author}`);
        else if (!goes.has(letter)) this.kept.add(`${letter} ${mark.kind} ${mark.author}`);
      }
    }
  }

  get overruled(): string[] {
    return [...this.dropped].filter((each) => this.kept.has(each) && (this.#timesSuggested.get(each) ?? 0) < 2);
  }

  get mustStay(): string[] {
    const overruled = new Set(this.overruled);
    const mayGo = new Set([...this.dropped].filter((each) => !overruled.has(each)).map((each) => each[0]));
    return [...this.typed].filter((letter) => !this.erased.has(letter) && !mayGo.has(letter));
  }
}

test("concurrent suggestions and verdicts, with absences and cuts, lose no text and leave no trace", async (t) => {
  const counts = {
    histories: 0,
    commands: 0,
    verdicts: 0,
    offline: 0,
    cuts: 0,
    lettersOverruled: 0,
    lettersMoved: 0,
  };
  for (const seed of seeds(2)) {
    const team = await Team.open(`together ${seed}`, 3);
    const { docs, editors } = team;
    const [random, word, referee] = [seeded(seed), letterSource(), new Referee()];
    const generators = editors.map((editor) => generatorFor(editor, random, word));
    editors.forEach((editor, i) => referee.follow(docs[i], editor, names[i]));
    fill(editors[0], generators[0]);
    await team.meet();

    const online = [true, true, true];
    for (let round = 0; round < 12; round++) {
      const traveller = random(3);
      laptops[traveller].network.online = online[traveller] = random(2) === 0;
      for (let n = 0; n < 12; n++) {
        const i = random(3);
        const open = all(docs[i]);
        if (open.length > 0 && random(3) === 0) {
          const [chosen, accepts] = [random(4) === 0 ? open : [pick(random, open)], random(2) === 0];
          referee.verdict(docs[i], chosen, accepts ? "deletion" : "insertion");
          void (accepts ? accept : reject)(docs[i], chosen);
          counts.verdicts++;
        } else {
          editors[i].commands.suggestAs(random(4) > 0 ? names[i] : undefined);
          editAtRandom(editors[i], generators[i]);
        }
        counts.commands++;
        if (!online[i]) counts.offline++;
        if (random(4) === 0) await sleep(random(10));
      }
      const present = docs.filter((_, i) => online[i]);
      for (let n = random(3); n > 0; n--, counts.cuts++) await team.cut(present);
    }

    const text = await team.reading();
    assert.deepEqual(referee.copied, [], `seed ${seed}: an edit has copied letters`);
    const timesShown = (letter: string) => text.split(letter).length - 1;
    const extra = lettersOf(text).filter((letter) => timesShown(letter) > (referee.timesInserted.get(letter) ?? 0));
    assert.deepEqual(extra, [], `seed ${seed}: a letter shows more often than it was inserted`);
    const lost = referee.mustStay.filter((letter) => !text.includes(letter));
    assert.deepEqual(lost, [], `seed ${seed}`);

    await pick(random, [accept, reject])(docs[0], all(docs[0]));
    const settled = await team.reading();
    await team.checkClean();
    assert.equal(await team.reading(), settled, `seed ${seed}`);
    await team.close();
    counts.lettersOverruled += referee.overruled.length;
    counts.lettersMoved += [...referee.timesInserted.values()].filter((times) => times > 1).length;
    counts.histories++;
  }
  t.diagnostic(JSON.stringify(counts));
});

// An action applies where the writer made it, whatever happens while it is under way.

import assert from "node:assert/strict";
import { test } from "node:test";
import { desksWith, meet, type Deed, type Desk } from "./desk.js";
import { eventually } from "./harness.js";
import { knownBug } from "./known-bug.js";
import { acknowledged, paste, shows } from "./page.js";

const dot = "iVBORw0KGgoAAAANSUhEUgAAAAEAAAABCAYAAAAfFcSJAAAADUlEQVR42mNk+M9QDwADhgGAWjR9awAAAABJRU5ErkJggg==";
const picture = `<img src="data:image/png;base64,${dot}">`;
const book = "<p>Owls called.</p><p>The mill stood idle.</p><p>Plates: end.</p>";

/** Pictures are stored only once the result has been called. */
async function slowDisk({ page }: Desk): Promise<() => Promise<void>> {
  const opened = await page.evaluateHandle(() => {
    const [add, gate] = [doc.addImage.bind(doc), new EventTarget()];
    const isOpen = new Promise((resolve) => gate.addEventListener("open", resolve));
    doc.addImage = (file) => isOpen.then(() => add(file)).finally(() => Object.assign(globalThis, { stored: true }));
    return gate;
  });
  return () => opened.evaluate((gate) => void gate.dispatchEvent(new Event("open")));
}

const pasteFiles = ({ page }: Desk, count: number) =>
  page.evaluate(
    ([dot, count]) => {
      const clipboardData = new DataTransfer();
      const bytes = Uint8Array.from(atob(dot), (c) => c.charCodeAt(0));
      for (let i = 0; i < count; i++) clipboardData.items.add(new File([bytes], `${i}.png`, { type: "image/png" }));
      editor.view.dom.dispatchEvent(new ClipboardEvent("paste", { clipboardData, bubbles: true, cancelable: true }));
    },
    [dot, count] as const,
  );

/** Each has what Ann or Ben does while her paste after "Plates:" waits, and the text once she has typed "!" after its arrival. */
const meanwhile: Record<string, [(a: Desk, b: Desk) => Promise<unknown>, string]> = {
  "she waits": [async () => {}, "Owls called./The mill stood idle./Plates:@! end."],
  "she selects a sentence": [(a) => a.select("Owls called."), "!/The mill stood idle./Plates:@ end."],
  "she types on": [(a) => a.type("see"), "Owls called./The mill stood idle./Plates:@see! end."],
  "she types elsewhere": [
    (a) => a.select("idle").then(() => a.type("still")),
    "Owls called./The mill stood still!./Plates:@ end.",
  ],
  "she pastes again": [(a) => paste(a.page, `2${picture}`), "Owls called./The mill stood idle./Plates:@2▣! end."],
  "he moves her paragraph": [
    async (a, b) => {
      await b.page.evaluate(() => doc.move(doc.text().indexOf("\nPlates"), "\nPlates: end.".length, 0));
      await a.waitsFor(/^Plates/);
    },
    "Plates:@! end./Owls called./The mill stood idle.",
  ],
};
const pastes: Record<string, [Deed, string]> = {
  "three pictures": [(a) => pasteFiles(a, 3), "▣▣▣"],
  "words with a picture": [(a) => paste(a.page, `A${picture}B`), "A▣B"],
};

for (const [what, [pasting, pasted]] of Object.entries(pastes))
  for (const [when, [deed, expected]] of Object.entries(meanwhile))
    test(`${what} arrive where they were pasted, if ${when}`, async () => {
      const [a, b] = await desksWith(book);
      const open = await slowDisk(a);
      await a.after("Plates:");
      await pasting(a);
      await deed(a, b);
      await open();
      await acknowledged(a.page);
      await a.type("!");
      await b.reads(expected.replace("@", pasted));
    });

test("a late picture replaces the words that were selected, unless somebody has typed in those", async () => {
  const [a, b] = await desksWith(book);
  const open = await slowDisk(a);
  for (const words of ["Owls", "mill stood"]) await a.select(words).then(() => pasteFiles(a, 1));
  await a.after("end.");
  await b.after("mill").then(() => b.type("s"));
  await a.waitsFor(/mills/);
  await open();
  await b.reads("▣ called./The ▣mills stood idle./Plates: end.");
});

test("a picture waits while she drags some words", async () => {
  const [a, b] = await desksWith(book);
  const open = await slowDisk(a);
  await a.after("Plates:");
  await pasteFiles(a, 1);
  await a.select("Owls");
  const drag = (type: string) => a.page.locator(".ProseMirror p").first().dispatchEvent(type, { dataTransfer });
  const dataTransfer = await a.page.evaluateHandle(() => new DataTransfer());
  await drag("dragstart");
  await open();
  await eventually(async () => assert.ok(await a.page.evaluate("globalThis.stored")));
  await drag("dragend");
  await b.reads("Owls called./The mill stood idle./Plates:▣ end.");
});

for (const [his, expected] of [
  ["End.", "[w▣|x|c][y|z|f][g|h|i]/End.!"],
  ["e", "[w▣|x][y|z]/[a|b|c][d|e!|f][g|h|i]/End."],
])
  test(`a late paste into selected cells replaces just those, and none of them once he has typed there (${his})`, async () => {
    const table = (...rows: string[]) =>
      `<table>${rows.map((row) => `<tr><td>${row.replaceAll(" ", "<td>")}`).join("")}</table>`;
    const [a, b] = await desksWith(`<p>Top.</p>${table("a b c", "d e f", "g h i")}<p>End.</p>`);
    const open = await slowDisk(a);
    await a.page.evaluate(() => {
      const cells: number[] = [];
      editor.state.doc.descendants((node, pos) => void (node.type.name === "tableCell" && cells.push(pos)));
      editor.commands.setCellSelection({ anchorCell: cells[0], headCell: cells[4] });
    });
    await paste(a.page, table("wPICTURE x", "y z").replace("PICTURE", picture));
    await b.after(his).then(() => b.type("!"));
    await a.waitsFor(/!/);
    await open();
    await b.reads(`Top./${expected}`);
  });

knownBug(
  "PW1",
  "his word is gone",
  "a table that arrives late at a cursor spares what he has typed beside it",
  async () => {
    const [a, b] = await desksWith("<table><tr><td>one<td>two</table><p>End.</p>");
    const open = await slowDisk(a);
    await a.after("one");
    await paste(a.page, `<table><tr><td>x${picture}<td>y</table>`);
    await b.after("two").then(() => b.type("his"));
    await a.waitsFor(/his/);
    await open();
    await a.waitsFor(/▣/);
    assert.match(await a.shown(), /his/, "his word is gone");
  },
);

test("a paste is suggested if Suggest was on when it was made", async () => {
  const [a, b] = await desksWith(book);
  const open = await slowDisk(a);
  await a.press("Suggest");
  await a.select("Owls");
  await paste(a.page, `A${picture}`);
  await a.press("Suggest");
  await open();
  await acknowledged(a.page);
  await a.after("end.").then(() => a.type("!"));
  await b.reads("[-Owls-][+A+][+▣+] called./The mill stood idle./Plates: end.!");
});

test("an undo just after a paste takes back that paste, and not the typing before it", async () => {
  const [a, b] = await desksWith(book);
  const open = await slowDisk(a);
  await a.after("called.").then(() => a.type("!"));
  await a.after("Plates:");
  await paste(a.page, `A${picture}`);
  await a.keys("Control+z");
  await open();
  await acknowledged(a.page);
  await b.reads("Owls called.!/The mill stood idle./Plates: end.");
  await a.keys("Control+Shift+z");
  await b.reads("Owls called.!/The mill stood idle./Plates:A▣ end.");
});

test("a rule stays selected while a picture arrives", async () => {
  const [a, b] = await desksWith("<p>Plates: one.</p><hr><p>Two.</p>");
  const open = await slowDisk(a);
  await a.after("Plates:");
  await pasteFiles(a, 1);
  await a.page.evaluate(() => void editor.commands.setNodeSelection(editor.state.doc.firstChild!.nodeSize));
  await open();
  await acknowledged(a.page);
  await a.keys("Backspace");
  await b.reads("Plates:▣ one./Two.");
});

test("pictures arrive in a book that she has left meanwhile", async () => {
  const [a, b] = await desksWith(book);
  const open = await slowDisk(a);
  await a.after("Plates:");
  await pasteFiles(a, 2);
  await a.page.evaluate(() => void (location.hash = location.hash.replace(/doc=[^&]*/, "doc=another")));
  await shows(a.page, "main", /another/);
  await open();
  await b.reads("Owls called./The mill stood idle./Plates:▣▣ end.");
});

test("a dragged picture that a co-editor's change has displaced moves none of her selected words", async () => {
  const [a, b] = await desksWith(book);
  await a.after("Plates:");
  await pasteFiles(a, 1);
  await a.page.locator(".image img").waitFor();
  await a.select("Owls");
  const drag = (type: string) =>
    a.page.evaluate((type) => {
      const target = document.querySelector(type === "drop" ? ".ProseMirror p:nth-child(2)" : ".image")!;
      const { left, top } = target.getBoundingClientRect();
      const dataTransfer = new DataTransfer();
      const at = { clientX: left, clientY: top };
      target.dispatchEvent(new DragEvent(type, { ...at, dataTransfer, bubbles: true, cancelable: true }));
    }, type);
  await drag("dragstart");
  await b.page.evaluate(() =>
    doc.edit([{ retain: doc.text().indexOf("mill") }, { insert: "old " }, { retain: 29 }, { insert: "!" }]),
  );
  await meet(a, b);
  await drag("drop");
  await shows(a.page, ".notice", /nothing was moved/i);
  await a.reads("Owls called./The old mill stood idle./Plates:▣ end!.");
});

async function inputMethod({ page }: Desk) {
  const session = await page.context().newCDPSession(page);
  return {
    session,
    compose: (text: string) =>
      session.send("Input.imeSetComposition", { text, selectionStart: text.length, selectionEnd: text.length }),
    confirm: (text: string) => session.send("Input.insertText", { text }),
  };
}

for (const alsoTypes of [false, true])
  test(`a co-editor's caret beside a composition does not end it${alsoTypes ? ", nor an edit that redraws it" : ""}`, async () => {
    const [a, b] = await desksWith("<p>It rained.</p><p>End.</p>");
    await b.after("End.");
    await a.before("It rained");
    const ime = await inputMethod(a);
    await ime.compose("ni");
    await b.waitsFor(/^ni/);
    await b.before("niIt");
    await eventually(async () => assert.equal(await a.page.evaluate(() => doc.peers.at(-1)?.selection?.[0]), 1));
    if (alsoTypes) {
      await b.page.evaluate(() => doc.insert(doc.length, " Yes."));
      await a.waitsFor(/Yes/);
    }
    await ime.compose("nihao");
    await ime.confirm("你好");
    await b.waitsFor(/^你好It rained\./);
    await a.page.locator("p:first-child .stet-caret").waitFor({ state: "attached" });
  });

test("Escape during a conversion in Find leaves the bar open, and the text alone", async () => {
  const [a] = await desksWith("<p>朝の橋を渡った。</p>");
  await a.before("朝");
  await a.keys("Control+f");
  await eventually(async () => assert.equal(await a.page.locator(".find input:focus").count(), 1));
  const ime = await inputMethod(a);
  await ime.compose("橋");
  await shows(a.page, ".find output", /^1 of 1$/);
  await ime.session.send("Input.dispatchKeyEvent", { type: "rawKeyDown", key: "Escape", windowsVirtualKeyCode: 229 });
  await ime.compose("箸");
  await ime.confirm("箸");
  await shows(a.page, ".find output", /None found/);
  assert.equal(await a.shown(), "朝の橋を渡った。");
});

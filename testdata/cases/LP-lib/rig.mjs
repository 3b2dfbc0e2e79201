// Stet's own editor, as `stet serve` serves it, in a Chromium for each person. Each has a line that can be cut.
import { execFileSync } from "node:child_process";
import net from "node:net";
import path from "node:path";
import { require, scratch, service, sleep } from "../lib.mjs";

export { sleep };
export const server = await service();
const executablePath = process.env.CHROMIUM ?? execFileSync("sh", ["-c", "command -v chromium || command -v chromium-browser || command -v google-chrome"], { encoding: "utf8" }).trim();
const args = ["--disable-gpu", "--disable-quic", "--disable-background-networking", "--disable-component-update", "--disable-sync"];
const people = {};
export const closeAll = () => Promise.all(Object.values(people).map(async (p) => (await p).context.close()));

async function person(who) {
  const sockets = new Set();
  let up = true;
  const proxy = net.createServer({ noDelay: true }, (near) => {
    if (!up) return void near.destroy();
    const far = net.connect({ port: Number(new URL(server.url).port), host: "127.0.0.1", noDelay: true });
    for (const [a, b] of [[near, far], [far, near]]) {
      sockets.add(a);
      a.on("error", () => {}).on("close", () => (sockets.delete(a), b.destroy())).pipe(b);
    }
  });
  await new Promise((done) => proxy.listen(0, "127.0.0.1", done));
  const context = await require("playwright-core").chromium.launchPersistentContext(path.join(scratch, `profile-${who}`), { executablePath, args, viewport: { width: 1500, height: 900 } });
  context.setDefaultTimeout(30000);
  await context.addInitScript(`Object.defineProperties(globalThis, {
    editor: { get: () => document.querySelector(".ProseMirror").editor },
    doc: { get: () => editor.extensionManager.extensions.find((e) => e.name === "stet").options.manuscript } });`);
  const line = (on) => (up = on) || sockets.forEach((s) => s.destroy());
  return { context, line, url: `http://127.0.0.1:${proxy.address().port}`, token: server.token(who) };
}

// Blocks are parted by " / ", cells by "|", rows are in [], a note is (N: words), a reference ^N, suggestions [+ +] and [- -].
function draw() {
  const ids = [];
  editor.state.doc.descendants((n) => void (n.type.name === "footnoteReference" && !ids.includes(n.attrs.id) && ids.push(n.attrs.id)));
  const number = (n) => ids.indexOf(n.attrs.id) + 1 || "?";
  const show = (n) => {
    const all = (by) => n.children.map(show).join(by);
    const name = n.type.name;
    if (n.isInline) {
      let s = n.isText ? n.text : name === "footnoteReference" ? `^${number(n)}` : `<${name}>`;
      for (const m of n.marks) s = { insertion: `[+${s}+]`, deletion: `[-${s}-]`, bold: `*${s}*`, comment: `{${s}}` }[m.type.name] ?? s;
      return s;
    }
    if (n.isTextblock) return (name === "heading" ? "# " : "") + all("").replaceAll("+][+", "").replaceAll("-][-", "");
    if (name === "table") return all("");
    if (name === "tableRow") return `[${all("|")}]`;
    if (name === "footnote") return `(${number(n)}: ${all(" / ")})`;
    if (name.endsWith("List")) return `<${all(" ")}>`;
    if (name.endsWith("Item")) return `• ${all(" / ")}`;
    return all(" / ");
  };
  return show(editor.state.doc);
}

export async function open(who, name) {
  const { context, line, url, token } = await (people[who] ??= person(who));
  line(true);
  const page = await context.newPage();
  await page.goto(`${url}/#${new URLSearchParams({ token, doc: name })}`);
  await page.waitForSelector(".ProseMirror");
  await page.evaluate(() => ((window.notices = []), doc.on("notice", (n) => notices.push(n.message)), doc.saved()));
  const settle = async () => (await sleep(80), page.waitForFunction(() => doc.status.state !== "writing", null, { polling: 30 }));
  /** Finds the nth place of some words. A reference is "^". */
  const find = (words, nth = 0) => page.evaluate(([words, nth]) => {
    const found = [];
    editor.state.doc.descendants((node, pos) => {
      const text = node.isTextblock ? node.textBetween(0, node.content.size, "", "^") : "";
      for (let i = -1; (i = text.indexOf(words, i + 1)) >= 0;) found.push(pos + 1 + i);
    });
    if (found.at(nth) === undefined) throw new Error(`no "${words}" in "${editor.state.doc.textContent}"`);
    return found.at(nth);
  }, [words, nth]);
  const range = async (from, to) => (await page.evaluate((r) => (editor.commands.setTextSelection(r), editor.view.focus()), { from, to }), sleep(80));
  const press = async (name) => (await page.getByRole("button", { name, exact: true }).first().click(), settle());
  const panel = async () => (await sleep(400), (await page.getByRole("button", { name: /^Accept all/ }).count()) || press("Suggestions"));
  const me = {
    page, find, range, press, settle, context, url,
    select: async (first, last = first, nth = 0) => range(await find(first, nth), (await find(last, nth)) + last.length),
    after: async (words, nth) => { const at = (await find(words, nth)) + words.length; await range(at, at); },
    before: async (words, nth) => { const at = await find(words, nth); await range(at, at); },
    /** Selects whole cells, as dragging across them does. */
    cells: async (first, last = first) => (await page.evaluate(([a, b]) => {
      const cell = (pos) => editor.state.doc.resolve(pos).before(-1);
      editor.view.focus();
      editor.commands.setCellSelection({ anchorCell: cell(a), headCell: cell(b) });
    }, [await find(first), await find(last)]), sleep(80)),
    cell: async (y, x) => { const at = await page.evaluate(([y, x]) => {
      const rows = [];
      editor.state.doc.descendants((n, pos) => void (n.type.name === "tableRow" ? rows.push([]) : /^table(Cell|Header)/.test(n.type.name) && rows.at(-1).push(pos + n.nodeSize - 2)));
      return rows[y][x];
    }, [y, x]); await range(at, at); },
    fill: async (y, x, words) => (await me.cell(y, x), me.type(words)),
    key: async (...keys) => { for (const key of keys) (await page.keyboard.press(key), await settle()); },
    type: async (words) => (await page.keyboard.type(words), settle()),
    cut: () => me.key("Control+x"), copy: () => me.key("Control+c"), paste: () => me.key("Control+v"),
    undo: () => me.key("Control+z"), redo: () => me.key("Control+y"),
    suggest: () => press("Suggest"),
    all: async (verdict) => (await panel(), press(new RegExp(`^${verdict} all`))),
    card: async (verdict, hasText) => (await panel(), await page.locator("article.suggestion", { hasText }).first().getByRole("button", { name: verdict }).click(), settle()),
    offline: async () => (line(false), page.waitForFunction(() => doc.status.state === "offline", null, { polling: 30 })),
    online: () => line(true),
    saved: () => page.evaluate(() => doc.saved()),
    shows: () => page.evaluate(draw),
    notices: () => page.evaluate(() => notices),
  };
  return me;
}

let books = 0;
/** Imports a book, and opens it for Ann and Ben. `sync` connects both, and gives what both show once all is saved. */
export async function begin(markdown) {
  const name = `book${++books}`;
  await server.put(name, markdown);
  const [ann, ben] = await Promise.all([open("ann", name), open("ben", name)]);
  const sync = async () => {
    for (const one of [ann, ben]) (one.online(), await one.saved());
    for (let i = 0; i < 200; i++, await sleep(50)) {
      const [a, b] = await Promise.all([ann, ben].map((one) => one.page.evaluate(() => doc.status.state === "saved" && JSON.stringify(doc.delta().map((op) => [op.insert, Object.entries(op.attributes ?? {}).sort()])))));
      if (a && a === b && (await ann.shows()) === (await ben.shows())) return ann.shows();
    }
    return `THEY DIFFER: ${await ann.shows()} ≠ ${await ben.shows()}`;
  };
  return { name, ann, ben, sync, exported: (format) => server.get(name, format), close: () => Promise.all([ann, ben].map((one) => one.page.close())) };
}

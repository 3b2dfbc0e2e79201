// The thing under test: one tab of the public JavaScript package, used directly or through Tiptap. The package tells
// neither stamps nor indexes, so a tab records characters, and tabs.go finds them on the wire.

import { Editor } from "@tiptap/core";
import StarterKit from "@tiptap/starter-kit";
import { connect } from "@stetsync/stet";
import { starterKit, StetExtension } from "@stetsync/stet/tiptap";
import { probes } from "./probes.js";

// Synchronous, so that an event is in the record before the tab does anything more, and outlives kill -9.
function ask(path, body) {
  const request = new XMLHttpRequest();
  request.open("POST", path, false);
  request.send(JSON.stringify(body));
  return JSON.parse(request.responseText);
}

const job = ask("/job" + location.search);
const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));
const marked = (c) => c.codePointAt(0) >= 0x20000;
const files = { workerUrl: "/worker.js" + location.search, wasmUrl: "/stet.wasm" };

let leaving = false; // a page that is being unloaded may not make requests
addEventListener("beforeunload", () => (leaving = true));
const say = (event) => ask("/say", { Run: job.Run, Doc: job.Doc, ...event });
const fail = (why) => leaving || /XMLHttpRequest/.test(why) || say({ What: "error", Text: String(why?.stack ?? why) });
addEventListener("error", (e) => fail(e.error ?? e.message));
addEventListener("unhandledrejection", (e) => fail(e.reason));

let seed = job.Seed * 100003 + job.Run;
function draw(n) {
  seed = (Math.imul(seed, 1103515245) + 12345) >>> 0;
  return Math.floor((seed / 2 ** 32) * n);
}

let letters = [];
function unique(n) {
  if (letters.length < n) letters = [...ask("/letters")];
  return letters.splice(0, n).join("");
}

const direct = (doc) => ({
  shows: () => doc.delta(),
  insert: (at, text) => doc.insert(at, text, draw(4) ? undefined : { bold: true }),
  delete: (at, n) => doc.delete(at, n),
  move: job.Moves && ((at, n, to) => doc.move(at, n, to)),
  format: (at, n, type, value, on) =>
    doc.format(at, n, { [type]: type === "comment" ? { [value]: on || null } : on ? value : null }),
});

function tiptap(doc) {
  const extensions = [
    StarterKit.configure({ ...starterKit, link: { autolink: false } }),
    StetExtension.configure({ manuscript: doc }),
  ];
  const editor = new Editor({ element: document.body, extensions });
  // A paragraph opens with a "\n", which the first may lack (docs/blocks.md). No caret can go before that one.
  const start = () => (doc.text().startsWith("\n") ? 1 : 0);
  // Each character of the editor's own document, with the position before it.
  function glyphs() {
    const all = [];
    editor.state.doc.forEach((paragraph, opens) => {
      if (opens > 0 || start() > 0) all.push({ insert: "\n", pos: opens - 1 });
      paragraph.forEach((node, offset) => {
        const attributes = {};
        for (const { type, attrs } of node.marks) {
          if (type.name === "comment") (attributes.comment ??= []).push(attrs.id);
          else attributes[type.name] = attrs.href ?? true;
        }
        let pos = opens + 1 + offset;
        for (const insert of node.text) (all.push({ insert, attributes, pos }), (pos += insert.length));
      });
    });
    return all;
  }
  const change = (at, n, f) => {
    const all = [...glyphs(), { pos: editor.state.doc.content.size - 1 }];
    editor.view.dispatch(f(editor.state.tr, all[at].pos, all[at + n].pos));
  };
  return {
    start,
    // An editor cannot show marks on a "\n".
    shows: () =>
      glyphs().map(({ insert, attributes }, i) => ({
        insert,
        attributes: insert === "\n" ? doc.delta(i, i + 1)[0]?.attributes : attributes,
      })),
    insert: (at, text) => change(at, 0, (tr, pos) => (text === "\n" ? tr.split(pos) : tr.insertText(text, pos))),
    delete: (at, n) => change(at, n, (tr, from, to) => tr.delete(from, to)),
    format(at, n, type, value, on) {
      const mark = editor.schema.mark(type, { href: value, id: value });
      change(at, n, (tr, from, to) =>
        on ? tr.addMark(from, to, mark) : tr.removeMark(from, to, type === "comment" ? mark : mark.type),
      );
    },
  };
}

async function write() {
  const stet = connect({ url: job.URL, token: job.Token, name: job.Name, ...files });
  const doc = await stet.open(job.Doc);
  if (job.First) await doc.saved(); // or it could be writing before its first sync
  const view = job.Editor ? tiptap(doc) : direct(doc);
  const text = () => [
    ...view
      .shows()
      .map((op) => op.insert)
      .join(""),
  ];

  let [made, acknowledged, saved, order] = [0, 0, 0, undefined];
  function told(n, m) {
    if (n <= acknowledged && m <= saved) return;
    [acknowledged, saved] = [Math.max(acknowledged, n), Math.max(saved, m)];
    say({ What: "status", N: acknowledged, Saved: saved });
  }
  doc.on("status", ({ state }) => {
    if (state === "writing") return;
    const isNews = made > (state === "saved" ? saved : acknowledged);
    told(made, state === "saved" ? made : 0);
    if (isNews && draw(3) === 0) queueMicrotask(glance); // once an editor has had the same news
  });
  doc.on("notice", ({ kind, message }) => say({ What: "told", Got: kind, Text: message }));
  const patched = [...doc.text()];
  doc.on("change", ({ patch }) => {
    let at = 0;
    for (const op of patch) {
      const typed = [...(op.insert ?? "")];
      patched.splice(at, op.delete ?? 0, ...typed);
      at += op.retain ?? typed.length;
    }
  });

  function read(Final, Got) {
    if (patched.join("") !== doc.text()) fail("the change events do not add up to the text");
    if (acknowledged === made) say({ What: "shown", N: made, Shows: view.shows(), Final, Got });
  }

  function glance() {
    read(false, doc.status.state === "saved" ? "" : "glance");
  }

  // A redo is answered together with the next update, and here there is nothing to redo.
  async function catchUp() {
    await doc.redo();
    await doc.redo();
    return true;
  }

  let caret = 0;
  function act() {
    const before = text();
    const [end, hadMarker] = [before.length, before[0] === "\n"];
    const at = Math.max(view.start?.() ?? 0, draw(3) ? Math.min(caret, end) : draw(end + 1));
    const roll = draw(100);
    let n = Math.min(1 + draw(1 + draw(12)), end - at);
    const chosen = before.slice(at, at + n).join("");
    const e = { What: "made", N: made + 1, Typed: "", Deleted: "" };
    let call, to;
    if (n > 0 && roll < 25) {
      const type = ["bold", "italic", "link", "comment"][draw(4)];
      const value = { link: `https://example.org/${job.Run}/${e.N}`, comment: "c" + draw(3) }[type] ?? true;
      const on = draw(3) > 0;
      if (type === "link" && on) [e.Text, e.Linked] = [value, chosen];
      call = () => view.format(at, n, type, value, on);
    } else if (n > 0 && roll >= 95 && view.move && n < end) {
      to = draw(end - n); // among the rest
      if (to >= at) to++; // a move to its own place is no edit, and resolves before earlier ones are on the disk
      [e.Moved, call] = [chosen, () => view.move(at, n, to > at ? to + n : to)];
    } else if (n > 0 && roll < 25 + Math.min(before.length / 15, 50)) {
      [e.Deleted, call] = [chosen, () => view.delete(at, n)];
    } else {
      e.Typed = draw(3) ? unique(1 + 2 * draw(2)) : ["a", " ", "é ", "the ", "\n"][draw(5)];
      [n, call] = [0, () => view.insert(at, e.Typed)];
    }
    [e.Left, e.Right] = [before.slice(0, at).findLast(marked), before.slice(at + n).find(marked)];
    say(e);
    call()?.then(() => (told(e.N, 0), draw(4) || glance()), fail);
    made++;
    caret = at + [...e.Typed].length;
    before.splice(at, [...e.Deleted].length, ...e.Typed);
    if (e.Moved) before.splice(to, 0, ...before.splice(at, n));
    const want = before.join("");
    const opened = job.Editor && !hadMarker ? "\n" + want : want; // an editor may give the first paragraph its marker
    if (doc.text() !== want && doc.text() !== opened) fail(`action ${e.N} does not show as it was made`);
  }

  read();
  say({ What: "opened" });
  for (let obeyed = 0; ; await sleep(100 + draw(300))) {
    order = ask("/order");
    if (order.N === 0) {
      // A failing disk answers nothing, and the typing must go on.
      if (draw(3) === 0 && (await Promise.race([catchUp(), sleep(1500)]))) read();
      for (let burst = 1 + draw(10); burst > 0; burst--) (act(), draw(4) && (await sleep(draw(40))));
      if (draw(10) === 0)
        ((n) =>
          doc.saved().then(
            () => told(n, n),
            () => {},
          ))(made);
    } else if (order.N > obeyed) {
      obeyed = order.N;
      await doc.saved();
      const final = order.Texts?.[job.Doc];
      for (let i = 0; i < 900 && final !== undefined && doc.text() !== final; i++) await sleep(100);
      told(made, made);
      read(final !== undefined);
      say({ What: "settled" });
    }
  }
}

if (job.Doc) void write();
else
  void probes({ ask, sleep, files }, (Text, got, Want) => say({ What: "probe", Text, Got: String(got), Want }))
    .catch(fail)
    .then(() => say({ What: "probed" }));

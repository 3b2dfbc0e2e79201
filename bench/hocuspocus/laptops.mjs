// One driver process. It plays every laptop of its share of the manuscripts, so one clock times each keystroke.
import { once } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";
import { HocuspocusProvider, HocuspocusProviderWebsocket } from "@hocuspocus/provider";
import WebSocket from "ws";
import * as Y from "yjs";

const manuscripts = new Map(); // name -> { url, copies: Map(laptop -> Copy), astral }
const sockets = new Map(); // laptop -> Map(url -> socket)
const away = new Set();
const cameBack = new Map(); // laptop -> when
const seen = [];
const late = [];
let edits = 0;
let announcements = 0; // of cursors that have moved
let measuredFrom = Infinity;

function socketOf(laptop, url) {
  if (!sockets.has(laptop)) sockets.set(laptop, new Map());
  const own = sockets.get(laptop);
  if (!own.has(url)) {
    const settings = { WebSocketPolyfill: WebSocket, autoConnect: !away.has(laptop) };
    own.set(url, new HocuspocusProviderWebsocket({ url, ...settings }));
  }
  return own.get(url);
}

// A Copy is one manuscript on one laptop.
class Copy {
  awaited = []; // co-editors' edits that it has not applied yet

  constructor(name, manuscript, laptop) {
    Object.assign(this, { manuscript, laptop, doc: new Y.Doc() });
    this.text = this.doc.getText();
    const websocketProvider = socketOf(laptop, manuscript.url);
    this.provider = new HocuspocusProvider({ name, document: this.doc, websocketProvider });
    this.provider.setAwarenessField("user", { name: laptop, color: "#3a7bd5" });
    this.provider.attach();
    this.doc.on("afterTransaction", () => this.awaited.length > 0 && this.notice());
  }

  notice() {
    const { store } = this.doc;
    const now = performance.now();
    this.awaited = this.awaited.filter((e) => {
      const gone = !e.deleted || (Y.getState(store, e.deleted.client) > e.deleted.clock && Y.getItem(store, e.deleted).deleted);
      if (!gone || Y.getState(store, e.client) < e.clock) return true;
      const back = (laptop) => cameBack.get(laptop) ?? 0;
      if (e.due >= measuredFrom && back(this.laptop) <= e.due) seen.push(now - Math.max(e.due, back(e.by)));
      return false;
    });
  }

  // range clamps a step, and turns its code points into UTF-16 units.
  range({ at = 0, len = 0 }) {
    if (!this.manuscript.astral) return [Math.min(at, this.text.length), Math.max(0, Math.min(len, this.text.length - at))];
    const points = [...this.text.toString()];
    return [points.slice(0, at).join("").length, points.slice(at, at + len).join("").length];
  }

  edit(step, due) {
    const [at, len] = this.range(step);
    if (step.op === "insert" ? !step.text : len === 0) return;
    const e = { by: this.laptop, client: this.doc.clientID, due };
    const before = Y.getState(this.doc.store, e.client);
    this.doc.transact((transaction) => {
      if (step.op === "insert") {
        this.manuscript.astral ||= /[\ud800-\udfff]/.test(step.text);
        this.text.insert(at, step.text);
      } else if (step.op === "delete") {
        this.text.delete(at, len);
      } else {
        const key = step.type === "comment" ? `comment:${step.value}` : step.type;
        this.text.format(at, len, { [key]: step.op === "unmark" ? null : step.type === "link" ? step.value : true });
      }
      const [client, spans] = transaction.deleteSet.clients.entries().next().value ?? [];
      e.deleted = spans && Y.createID(client, spans[0].clock);
      e.clock = Y.getState(this.doc.store, e.client);
    });
    if (due !== undefined) edits++;
    this.select(step.op === "insert" ? at + step.text.length : at, step.op.endsWith("mark") ? len : 0);
    if (e.clock === before && !e.deleted) return; // it was formatted so already, and Yjs sends nothing
    for (const other of this.manuscript.copies.values()) if (other !== this) other.awaited.push(e);
  }

  // select announces a selection as y-prosemirror does: only if its ends are now before other characters than they were.
  select(at, len) {
    const [anchor, head] = [at, at + len].map((i) => Y.createRelativePositionFromTypeIndex(this.text, i));
    if (Y.compareRelativePositions(anchor, this.cursor?.anchor ?? null) && Y.compareRelativePositions(head, this.cursor.head)) return;
    this.cursor = { anchor, head };
    this.provider.setAwarenessField("cursor", this.cursor);
    if (measuredFrom < Infinity) announcements++;
  }

  get settled() {
    if (away.has(this.laptop)) return true;
    this.notice();
    return this.provider.synced && this.awaited.every((e) => away.has(e.by));
  }
}

function copyOf({ doc, by }) {
  const manuscript = manuscripts.get(doc);
  if (!manuscript.copies.has(by)) manuscript.copies.set(by, new Copy(doc, manuscript, by));
  return manuscript.copies.get(by);
}

function connect(laptop, online) {
  if (online !== away.has(laptop)) return;
  away[online ? "delete" : "add"](laptop);
  if (online) cameBack.set(laptop, performance.now());
  for (const socket of sockets.get(laptop)?.values() ?? []) socket[online ? "connect" : "disconnect"]();
}

// A restart does nothing: these laptops have no disk, and are not charged for one.
function take(step, due) {
  const copy = manuscripts.has(step.doc) && copyOf(step);
  if (step.op === "online" || step.op === "offline") connect(step.by, step.op === "online");
  else if (step.op !== "restart") copy.edit(step, due);
}

const allCopies = () => [...manuscripts.values()].flatMap((m) => [...m.copies.values()]);

async function until(done, patience) {
  const deadline = performance.now() + patience;
  while (!done() && performance.now() < deadline) await sleep(5);
}

async function setStage(steps) {
  const settle = () => until(() => allCopies().every((c) => c.settled), Infinity);
  for (const [i, step] of steps.entries()) {
    if (i > 0 && step.t !== steps[i - 1].t) await settle();
    if (manuscripts.has(step.doc) && !manuscripts.get(step.doc).copies.has(step.by)) {
      const copy = copyOf(step);
      if (step.op !== "online") await until(() => copy.settled || copy.manuscript.copies.size === 1, Infinity);
    }
    take(step);
  }
  await settle();
}

async function play(steps, start) {
  for (const [i, step] of steps.entries()) {
    const due = start + step.t;
    while (performance.now() < due) await sleep(due - performance.now());
    if (due >= measuredFrom) late.push(performance.now() - due);
    take(step, due);
    if (i % 16 === 0) await new Promise(setImmediate); // keep receiving, even when behind
  }
}

const differs = ({ copies }) => new Set([...copies.values()].map((c) => JSON.stringify(c.text.toDelta()))).size > 1;

process.on("disconnect", () => process.exit());
const [{ urls, steps, patience, warmUp }] = await once(process, "message");
for (const [name, url] of urls) manuscripts.set(name, { url, copies: new Map() });
await setStage(steps.filter((s) => s.t <= 0));
process.send("staged");
const [start] = await once(process, "message");
measuredFrom = start - performance.timeOrigin + warmUp;
await play(steps.filter((s) => s.t > 0), start - performance.timeOrigin);
process.send("played");
await once(process, "message");
for (const laptop of away) connect(laptop, true);
await until(() => allCopies().every((c) => c.settled), patience);
const unseen = allCopies().reduce((n, c) => n + c.awaited.length, 0);
const diverged = () => [...manuscripts.values()].filter(differs).length;
if (unseen === 0) await until(() => diverged() === 0, patience); // Yjs tidies formatting with edits of its own
process.send({ edits, announcements, seen, late, unseen, wrong: unseen === 0 ? diverged() : 0 });

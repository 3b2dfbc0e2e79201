// Quill Deltas, as far as the page needs them. Every length and position counts Unicode code points.

export type Value = string | number | boolean;

/**
 * Marks by type. A type that can overlap itself is a sorted list of names on an insert (`comment: ["c1"]`), and an
 * object on a retain (`comment: {c1: true, c2: null}`). On a retain, null removes a mark. An insert has the object too
 * where a list would lose something: a value other than true, or the type's unnamed mark, whose name there is "".
 */
export type Attributes = { [type: string]: Value | null | string[] | { [name: string]: Value | null } };

/** Has one of insert, retain and delete. */
export interface Op {
  insert?: string;
  retain?: number;
  delete?: number;
  attributes?: Attributes;
}

/** A document, if it only inserts, or else a patch to one. */
export type Delta = Op[];

const pair = /[\ud800-\udbff][\udc00-\udfff]/g;

/** The length of a string in code points. */
export const count = (s: string): number => s.length - (s.match(pair)?.length ?? 0);

/** The UTF-16 index that lies n code points into a string. */
export function indexAt(s: string, n: number): number {
  let i = 0;
  for (; n > 0 && i < s.length; n--) i += s.codePointAt(i)! > 0xffff ? 2 : 1;
  return i;
}

export const opLength = (op: Op): number =>
  op.insert !== undefined ? count(op.insert) : (op.retain ?? op.delete ?? 0);
export const length = (delta: Delta): number => delta.reduce((n, op) => n + opLength(op), 0);
export const textOf = (delta: Delta): string => delta.map((op) => op.insert ?? "").join("");

// To work on attributes, they are spread out to one entry for each mark, with a separator between its type and its name.
// That has half of a surrogate pair, which no stored type can have.
const separator = "\0\udc00";
type Marks = Map<string, Value | null>;

function spread(attributes: Attributes = {}): Marks {
  const marks: Marks = new Map();
  for (const [type, value] of Object.entries(attributes)) {
    if (Array.isArray(value)) for (const name of value) marks.set(`${type}${separator}${name}`, true);
    else if (value && typeof value === "object")
      for (const name in value) marks.set(name ? `${type}${separator}${name}` : type, value[name]);
    else if (value !== undefined) marks.set(type, value);
  }
  return marks;
}

function gather(marks: Iterable<[string, Value | null]>, form: "insert" | "retain"): Attributes | undefined {
  const types = new Map<string, [name: string, Value | null][]>();
  for (const [key, value] of [...marks].sort(([a], [b]) => (a < b ? -1 : 1))) {
    if (form === "insert" && value === null) continue;
    const at = key.indexOf(separator);
    const type = at < 0 ? key : key.slice(0, at);
    if (!types.has(type)) types.set(type, []);
    types.get(type)!.push([at < 0 ? "" : key.slice(at + separator.length), value]);
  }
  if (types.size === 0) return undefined;
  return Object.fromEntries([...types].map(([type, same]) => [type, spellMarks(same, form)]));
}

/** @internal Spells the marks of one type, which are in the order of their names. */
export function spellMarks(same: [name: string, Value | null][], form: "insert" | "retain"): Attributes[string] {
  const [[name, value]] = same;
  if (same.length === 1 && name === "" && (value === null || typeof value !== "object")) return value;
  const isList = form === "insert" && same.every(([name, value]) => name !== "" && value === true);
  return isList ? same.map(([name]) => name) : Object.fromEntries(same);
}

/** Lists each mark by itself. The name of an unnamed one is "". */
export const marksIn = (attributes?: Attributes): { type: string; name: string; value: Value | null }[] =>
  [...spread(attributes)].map(([key, value]) => {
    const [type, name = ""] = key.split(separator);
    return { type, name, value };
  });

/** The names of one type's marks on an insert, with "" for the unnamed one. */
export function namesIn(value: Attributes[string] | undefined): string[] {
  if (Array.isArray(value)) return value;
  if (value && typeof value === "object") return Object.keys(value).sort();
  return value === undefined || value === null ? [] : [""];
}

/** Lays a change over the attributes of an insert or a retain. */
export function applyFormat(base: Attributes | undefined, change: Attributes | undefined, form: "insert" | "retain") {
  return change ? gather(new Map([...spread(base), ...spread(change)]), form) : base;
}

/** The change that turns one format into another, if they differ. */
export function diffFormat(from?: Attributes, to?: Attributes): Attributes | undefined {
  if (sameFormat(from, to)) return undefined;
  const [a, b] = [spread(from), spread(to)];
  const removed = [...a.keys()].filter((key) => !b.has(key)).map((key): [string, null] => [key, null]);
  return gather([...removed, ...[...b].filter(([key, value]) => a.get(key) !== value)], "retain");
}

/** The marks that two formats share. */
export function commonFormat(a?: Attributes, b?: Attributes): Attributes | undefined {
  const other = spread(b);
  return gather(
    [...spread(a)].filter(([key, value]) => other.get(key) === value),
    "insert",
  );
}

export function sameFormat(a: Attributes = {}, b: Attributes = {}): boolean {
  for (const type in b) if (!(type in a)) return false;
  for (const type in a) {
    const [x, y] = [a[type], b[type]];
    if (
      x !== y &&
      !(x && y && typeof x === "object" && typeof y === "object" && sameFormat(x as Attributes, y as Attributes))
    )
      return false;
  }
  return true;
}

/** Makes a Delta in its shortest form. */
export class Builder {
  #ops: Delta = [];

  push(op: Op): this {
    if (!op.insert && !op.retain && !op.delete) return this;
    const ops = this.#ops;
    const at = ops.length - (op.insert && ops.at(-1)?.delete ? 1 : 0); // an insert goes before a delete
    const last = ops[at - 1] ?? {};
    if (op.delete && last.delete) last.delete += op.delete;
    else if (op.insert && last.insert && sameFormat(last.attributes, op.attributes)) last.insert += op.insert;
    else if (op.retain && last.retain && sameFormat(last.attributes, op.attributes)) last.retain += op.retain;
    else {
      const copy: Op = op.insert ? { insert: op.insert } : op.retain ? { retain: op.retain } : { delete: op.delete };
      if (op.attributes && !op.delete) copy.attributes = op.attributes;
      ops.splice(at, 0, copy);
    }
    return this;
  }

  concat(delta: Delta): this {
    for (const op of delta) this.push(op);
    return this;
  }

  /** Returns what was built, less a last retain that changes nothing. */
  done(): Delta {
    const last = this.#ops.at(-1);
    return last?.retain && !last.attributes ? this.#ops.slice(0, -1) : this.#ops;
  }
}

/** Hands out a Delta in pieces. Past the end it reads as an endless retain. */
export class Reader {
  op: Op = {};
  /** How much of `op` is left; Infinity at the end. */
  left = 0;
  #delta: Delta;
  #next = 0;

  constructor(delta: Delta) {
    this.#delta = delta;
    this.#advance();
  }

  get done(): boolean {
    return this.left === Infinity;
  }

  /** Takes the next n characters, or the rest of the op if that is less. */
  take(n = this.left): Op {
    const { insert, attributes } = this.op;
    n = Math.min(n, this.left);
    let piece: Op = this.op.delete ? { delete: n } : { retain: n, attributes };
    if (insert) {
      const end = n === this.left ? insert.length : indexAt(insert, n);
      piece = { insert: insert.slice(0, end), attributes };
      this.op = { insert: insert.slice(end), attributes };
    }
    if (!this.done) this.left -= n;
    this.#advance();
    return piece;
  }

  /** Takes up to n characters. */
  read(n: number): Delta {
    const ops = [];
    while (n > 0 && !this.done) {
      const k = Math.min(n, this.left);
      ops.push(this.take(k));
      n -= k;
    }
    return ops;
  }

  #advance() {
    while (this.left === 0) {
      this.op = this.#delta[this.#next++] ?? { retain: Infinity };
      this.left = opLength(this.op);
    }
  }
}

/** The one delta that does a and then b. */
export function compose(a: Delta, b: Delta): Delta {
  const [x, y, out] = [new Reader(a), new Reader(b), new Builder()];
  while (!x.done || !y.done) {
    if (y.op.insert) out.push(y.take());
    else if (x.op.delete) out.push(x.take());
    else {
      const n = Math.min(x.left, y.left);
      const [p, q] = [x.take(n), y.take(n)];
      if (q.delete) out.push({ delete: p.retain });
      else out.push({ ...p, attributes: applyFormat(p.attributes, q.attributes, p.insert ? "insert" : "retain") });
    }
  }
  return out.done();
}

/** Takes two patches to one document, and returns b as it applies after a. It must agree with delta.Transform in Go. */
export function transform(a: Delta, b: Delta, aWins: boolean): Delta {
  const [x, y, out] = [new Reader(a), new Reader(b), new Builder()];
  while (!y.done) {
    if (x.op.insert && (aWins || !y.op.insert)) out.push({ retain: opLength(x.take()) });
    else if (y.op.insert) out.push(y.take());
    else {
      const n = Math.min(x.left, y.left);
      const [p, q] = [x.take(n), y.take(n)];
      if (aWins && p.attributes && q.attributes) {
        const taken = spread(p.attributes);
        q.attributes = gather(
          [...spread(q.attributes)].filter(([key]) => !taken.has(key)),
          "retain",
        );
      }
      if (!p.delete) out.push(q);
    }
  }
  return out.done();
}

/** Where a position is after a patch. If `stay` is set, text that is inserted just there goes after it. */
export function transformPosition(patch: Delta, position: number, stay: boolean): number {
  let at = 0;
  for (const op of patch) {
    if (at > position) break;
    const n = opLength(op);
    if (op.delete) position -= Math.min(n, position - at);
    else {
      if (op.insert && (at < position || !stay)) position += n;
      at += n;
    }
  }
  return position;
}

/** Returns a patch in the form that the engine gives it, or throws if it does not fit a document of this length. */
export function normalize(patch: Delta, size: number): Delta {
  const out = new Builder();
  for (const op of patch) {
    const n = op.retain ?? op.delete ?? 0;
    const kinds = [op.insert, op.retain, op.delete].filter((field) => field !== undefined).length;
    if (kinds !== 1 || typeof (op.insert ?? "") !== "string" || !Number.isInteger(n) || n < 0) {
      throw new TypeError(
        `stet: an op must insert a string, or retain or delete a whole number: ${JSON.stringify(op)}`,
      );
    }
    if ((size -= n) < 0) throw new RangeError("stet: the patch runs past the end of the manuscript");
    const attributes = applyFormat(undefined, op.attributes, op.insert ? "insert" : "retain");
    out.push({ ...op, insert: op.insert?.toWellFormed(), attributes });
  }
  return out.done();
}

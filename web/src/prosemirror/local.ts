// From a change in the editor to a patch for the manuscript.

import { Fragment, type Node } from "prosemirror-model";
import type { StepMap } from "prosemirror-transform";
import {
  applyFormat,
  Builder,
  commonFormat,
  diffFormat,
  opLength,
  Reader,
  sameFormat,
  textOf,
  type Attributes,
  type Delta,
} from "../delta.js";
import type { Lines } from "../lines.js";
import { blockTypes, type Format } from "./format.js";

/** Returns the patch for one step. Its map says which text is new; without one, that is found by comparing. */
export function patchFor(format: Format, before: Node, after: Node, map?: StepMap): Delta {
  const [a, b] = [before.children, after.children];
  let [head, tail, start, skipped] = [0, 0, 0, 0];
  const shorter = Math.min(a.length, b.length);
  for (; head < shorter && a[head] === b[head]; head++) {
    start += a[head].nodeSize;
    skipped += format.length(a[head]);
  }
  while (head + tail < shorter && a[a.length - 1 - tail] === b[b.length - 1 - tail]) tail++;
  const [was, now] = [a, b].map((nodes) => {
    const changed = nodes.slice(head, nodes.length - tail);
    const reader = new Reader(changed.flatMap((node) => format.flatten(node).ops));
    const content = Fragment.from(changed);
    let done = 0;
    return (pos: number) => {
      const n = Math.max(0, format.toOffset(content, pos - start) - done);
      done += n;
      return reader.read(n);
    };
  });
  const out = new Builder().push({ retain: skipped });
  map?.forEach((oldStart, oldEnd, newStart, newEnd) => {
    compare(out, was(oldStart), now(newStart));
    compare(out, was(oldEnd), now(newEnd));
  });
  compare(out, was(Infinity), now(Infinity));
  return out.done();
}

/** Writes the patch from a to b, keeping the text that they share at either end. */
function compare(out: Builder, a: Delta, b: Delta) {
  const [s, t] = [[...textOf(a)], [...textOf(b)]];
  const shorter = Math.min(s.length, t.length);
  let [head, tail] = [0, 0];
  while (head < shorter && s[head] === t[head]) head++;
  while (head + tail < shorter && s[s.length - 1 - tail] === t[t.length - 1 - tail]) tail++;
  const [x, y] = [new Reader(a), new Reader(b)];
  const keep = (left: number) => {
    while (left > 0) {
      const n = Math.min(left, x.left, y.left);
      const [p, q] = [x.take(n), y.take(n)];
      let attributes = diffFormat(p.attributes, q.attributes);
      // A paragraph may have styles that the editor could not show together. Restyling it replaces them all.
      if (attributes && blockTypes.some((type) => type in attributes!)) {
        attributes = {
          ...attributes,
          ...Object.fromEntries(blockTypes.map((type) => [type, q.attributes?.[type] ?? null])),
        };
      }
      out.push({ retain: n, attributes });
      left -= n;
    }
  };
  keep(head);
  out.concat(y.read(t.length - head - tail)).push({ delete: s.length - head - tail });
  x.read(s.length - head - tail);
  keep(tail);
}

/**
 * Fits the editor's patch to the manuscript. The editor has no marks on a "\n", and none that its schema lacks, but it
 * must not punch holes in them: each hole would cost a mark, and keep a co-editor's text out of the range.
 */
export function fit(format: Format, lines: Lines, patch: Delta): Delta {
  const charAt = (at: number) => lines.slice(at, at + 1)[0];
  const inline = (attributes: Attributes | undefined, keep: (type: string) => boolean) =>
    applyFormat(
      undefined,
      Object.fromEntries(Object.entries(attributes ?? {}).filter(([t]) => !blockTypes.includes(t) && keep(t))),
      "retain",
    );
  const out = new Builder();
  let at = 0;
  patch.forEach((op, i) => {
    if (op.insert) {
      const around = at > 0 ? commonFormat(charAt(at - 1)?.attributes, charAt(at)?.attributes) : undefined;
      for (const insert of around ? op.insert.split(/(\n+)/) : [op.insert]) {
        const hidden = inline(around, (type) => insert[0] === "\n" || !format.shows(type));
        out.push({ insert, attributes: applyFormat(op.attributes, hidden, "insert") });
      }
      return;
    }
    const change = patch[i - 1]?.retain ? inline(patch[i - 1].attributes, () => true) : undefined;
    const between =
      change &&
      op.retain &&
      op.retain < 8 &&
      !op.attributes &&
      patch[i + 1]?.retain &&
      sameFormat(change, patch[i + 1].attributes);
    out.push(between && /^\n+$/.test(textOf(lines.slice(at, at + op.retain!))) ? { ...op, attributes: change } : op);
    at += opLength(op);
  });
  return out.done();
}

/** The editor shows a last "\n" that the manuscript may lack. This patch makes it real. */
export const missingEnd = (lines: Lines): Delta =>
  lines.all.at(-1)?.style ? [] : new Builder().push({ retain: lines.length }).push({ insert: "\n" }).done();

// An inline node's content is stored as one value. So that two can be merged, an edit says in it which letter is which.
// blocks/inline.go describes the ids, and merges by them.

import { marker, compare, type Span } from "./compare.js";

type Id = [author: number, serial: number];

interface Ids {
  root: number;
  seen: Record<number, number>;
  runs: [...Id, length: number][];
}

interface Child {
  text?: string;
  $ids?: Ids;
}

/** One editor. */
export class Typist {
  readonly id = 1 + Math.floor(Math.random() * 2 ** 40);
  typed = 0;
}

/** Returns the JSON of some children with ids for their letters, given the stored JSON that they were edited from. */
export function withIds(stored: unknown, now: Child[], typist: Typist): Child[] {
  const was: Child[] = Array.isArray(stored) && stored.every((child) => child?.type) ? stored : [];
  const others: string[] = [];
  const codeOf = (json: string) => -1 - (others.includes(json) ? others.indexOf(json) : others.push(json) - 1);
  const [a, b] = [was, now].map((children) =>
    children.flatMap((child) =>
      typeof child.text === "string"
        ? Array.from(child.text, (char) => (char === " " ? marker : char.codePointAt(0)! + marker + 1))
        : codeOf(JSON.stringify({ ...child, $ids: undefined, marks: undefined })),
    ),
  );
  const root = a.reduce((hash, code) => Math.imul(hash ^ code, 0x01000193), 0x1b873593);
  const old: Ids = fits(was[0]?.$ids, a.length)
    ? was[0].$ids!
    : { root, seen: { 0: a.length }, runs: [[0, 0, a.length]] };
  const oldIds = old.runs.flatMap(([by, first, length]) => Array.from({ length }, (_, i): Id => [by, first + i]));

  const [common, ids]: [Span[], Id[]] = [[], []];
  compare(a, [0, a.length], b, [0, b.length], common);
  for (const { was, now, length } of common) for (let i = 0; i < length; i++) ids[now + i] = oldIds[was + i];
  const runs: Ids["runs"] = [];
  const seen = { ...old.seen };
  // Until it is merged, a co-editor's value may lack this editor's last letters. To count on would pass for deleting them.
  if (seen[typist.id] !== typist.typed) Object.assign(typist, new Typist());
  for (const i of b.keys()) {
    const [by, number] = ids[i] ?? [typist.id, (seen[typist.id] = ++typist.typed) - 1];
    const last = runs.at(-1);
    if (last?.[0] === by && last[1] + last[2] === number) last[2]++;
    else runs.push([by, number, 1]);
  }
  return now.with(0, { ...now[0], $ids: { root: old.root, seen, runs } });
}

/** A co-editor can store anything. */
function fits(ids: Ids | undefined, length: number): boolean {
  const isRun = (run: unknown) =>
    Array.isArray(run) && run.length === 3 && run.every((n) => Number.isSafeInteger(n) && n >= 0);
  return Array.isArray(ids?.runs) && ids.runs.every(isRun) && ids.runs.reduce((n, run) => n + run[2], 0) === length;
}

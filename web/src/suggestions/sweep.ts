// Deletes dropped text once no laptop can still disagree, so that a settled suggestion costs nothing.
//
// A laptop confirms a cut only after it has sent all that it wrote before. So once every pin is beyond the cut in which
// a verdict was seen, all that was written without knowing of it has arrived. That is the first round. Meanwhile the
// text may have shown again for a while (somebody typed in it, and then took that back), and a writer who saw it then
// may have kept it. The second round waits for them in the same way.
//
// A laptop that left before any of the text was typed cannot disagree, so neither round waits for it. If it returns
// meanwhile, it is granted a newer cut before it reads anything. From then on its old pin counts too, since the edits that
// it has yet to send may make the text show for it.
//
// A round's start is noted in the text, as the name `ID@ROUND.CUT` in `dropped`, so any editor can finish it.

import { Builder, compose, type Attributes, type Delta } from "../delta.js";
import type { Lines } from "../lines.js";
import type { Manuscript } from "../manuscript.js";
import type { DroppedAges } from "../messages.js";
import { blocksOf, type Block } from "../prosemirror/blocks.js";
import { remember } from "../prosemirror/remember.js";
import { lengthOf, runsIn, type Gap, type Run } from "./dropped.js";
import { kinds, namesOf } from "./marks.js";

const rounds = 2;

/** What a laptop that has caught up, and has nothing unsent, knows. */
export interface Progress extends DroppedAges {
  cut: number;
}

const idOf = (run: Run) => run.name.split(/[:@]/)[0];

/** The progress at which a block last had nothing to do. It may wait like that for days. */
const idle = new WeakMap<Block, string>();

/** Returns the patch that takes the next step for each dropped run. Without `progress`, it only clears dead marks. */
export function sweeping(lines: Lines, progress?: Progress): Delta {
  const out = new Builder();
  const situation = JSON.stringify([progress?.cut, progress?.pins]); // the ages change only with the cut
  for (const block of blocksOf(lines.all)) {
    const mayHaveWork = needsSweeping(block) && idle.get(block) !== situation;
    const patch = mayHaveWork ? sweepBlock(block, progress) : [];
    if (mayHaveWork && patch.length === 0) idle.set(block, situation);
    out.concat(patch).push({ retain: lengthOf(block) - patch.reduce((n, op) => n + (op.retain ?? op.delete!), 0) });
  }
  return out.done();
}

const needsSweeping = (block: Block) => runsIn(block).length > 0 || strayMarks(block) !== undefined;

function sweepBlock(block: Block, progress?: Progress): Delta {
  let patch: Delta = strayMarks(block) ? [{ retain: 1, attributes: strayMarks(block) }] : [];
  const name = ({ from, to }: Gap, name: string, value: true | null) => {
    patch = compose(patch, [{ retain: from }, { retain: to - from, attributes: { dropped: { [name]: value } } }]);
  };
  const runs = runsIn(block);
  const hiding = runs.filter((run) => run.hides);
  for (const run of runs) {
    const isInUse = run.hides || hiding.some((other) => run.name.startsWith(`${idOf(other)}@`));
    if (!isInUse) name(run, run.name, null);
  }
  if (!progress) return patch;

  const due: Gap[] = [];
  for (const run of hiding) {
    const starts = (round: number) => {
      const prefix = `${idOf(run)}@${round}.`;
      return runs.filter(({ name }) => name.startsWith(prefix)).map(({ name }) => Number(name.slice(prefix.length)));
    };
    const mayHaveSeen = progress.pins.filter(([, newest]) => newest >= (progress.oldest[run.name] ?? 0));
    const oldestPin = Math.min(progress.cut, ...mayHaveSeen.map(([oldest]) => oldest));
    let round = 1;
    while (round <= rounds && starts(round).some((cut) => cut < oldestPin)) round++;
    if (round > rounds) due.push(run);
    else if (starts(round).length === 0) name(run, `${idOf(run)}@${round}.${progress.cut}`, true);
  }
  // Where the runs of two verdicts overlap, deleting one would spoil the other's fingerprint. So they go together.
  for (const { from, to } of joinOverlapping(hiding).toReversed()) {
    const isDue = hiding.every((run) => run.to <= from || to <= run.from || due.includes(run));
    if (isDue) patch = compose(patch, [{ retain: from }, { delete: to - from }]);
  }
  return patch;
}

/** Takes runs in the order of their starts. Those that only touch stay apart, so that neither waits for the other. */
function joinOverlapping(runs: Run[]): Gap[] {
  const gaps: Gap[] = [];
  for (const { from, to } of runs) {
    const last = gaps.at(-1);
    if (last && from < last.to) last.to = Math.max(last.to, to);
    else gaps.push({ from, to });
  }
  return gaps;
}

const strays = new WeakMap<Block, Attributes | undefined>();

/** The mark of suggested text means nothing on a marker. It gets there when a co-editor splits the paragraph. */
function strayMarks(block: Block): Attributes | undefined {
  return remember(strays, block, () => {
    const removals = kinds
      .filter((kind) => namesOf(block.marker, kind).length > 0)
      .map((kind) => [kind, Object.fromEntries(namesOf(block.marker, kind).map((name) => [name, null]))]);
    return removals.length > 0 ? Object.fromEntries(removals) : undefined;
  });
}

/** Clears the marks of verdicts that have lapsed. An editor does so before it changes text, so that none can revive. */
export function clearLapsed(manuscript: Manuscript): void {
  const patch = sweeping(manuscript.lines);
  if (patch.length > 0) void manuscript.edit(patch, { undoable: false });
}

/** Takes one step, if there is any to take. It resolves with whether dropped text is left. */
export async function sweep(manuscript: Manuscript): Promise<boolean> {
  const isDirty = () => blocksOf(manuscript.lines.all).some(needsSweeping);
  if (!isDirty()) return false;
  const ages = await manuscript.droppedAges();
  const { state, cut, pinExpires } = manuscript.status;
  // An edit would make permanent the pin of somebody who is only looking.
  if (!manuscript.editable || pinExpires) return true;
  const patch = sweeping(manuscript.lines, state === "saved" && ages ? { cut, ...ages } : undefined);
  if (patch.length > 0) await manuscript.edit(patch, { undoable: false });
  return isDirty();
}

const sweepEvery = 1000;

/** Sweeps a manuscript until the returned function is called. While nothing is dropped, typing does not wake it. */
export function keepSwept(manuscript: Manuscript): () => void {
  let timer: ReturnType<typeof setTimeout> | undefined;
  let stopped = false;
  const wake = () => {
    if (stopped || timer) return;
    timer = setTimeout(() => {
      timer = undefined;
      sweep(manuscript).then((isLeft) => isLeft && wake(), wake);
    }, sweepEvery);
  };
  const stop = manuscript.on("change", ({ patch }) => {
    const mayLeaveWork = ({ insert, attributes = {} }: Delta[number]) =>
      "dropped" in attributes || (insert?.includes("\n") !== false && kinds.some((kind) => kind in attributes));
    if (patch.some(mayLeaveWork)) wake();
  });
  wake();
  return () => {
    stopped = true;
    clearTimeout(timer);
    stop();
  };
}

// What a returning writer is told. The engine works it out: see ../internal/away.

/** What happened to a manuscript while its writer was offline or had it closed. It is kept until it is dismissed. */
export interface AwayReport {
  /** What others changed, in the order of the text. */
  changes: Passage[];
  strays: Stray[];
  /** Whether there were too many to list them all. */
  moreChanges: boolean;
  moreStrays: boolean;
}

/** Some changes in their surroundings. `from` and `to` say where they were when the report was asked for. */
export interface Passage {
  from: number;
  to: number;
  parts: Part[];
}

/** A stretch of a passage. The middle of a long one is left out. */
export interface Part {
  kind: "same" | "added" | "removed" | "formatted";
  text: string;
}

/** Edits to a passage that somebody else deleted or moved meanwhile. What they typed is still where the passage was. */
export interface Stray {
  id: number;
  /** Whether the edits are this writer's. If not, this writer is the one who deleted or moved the passage. */
  mine: boolean;
  /** The edits in their old surroundings. */
  was: Part[];
  /** Where the typed text is now, unless the edits only deleted or formatted. */
  left?: { from: number; to: number };
  /** The passage in its new place, if it was moved, with what `carry` would do to it. */
  moved?: Passage;
}

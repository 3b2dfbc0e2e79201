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
  /** `restored` is deleted text that shows again. `moved` text is quoted in its new place. */
  kind: "same" | "added" | "removed" | "restored" | "formatted" | "moved";
  text: string;
}

/** A merge that is exact, but that a writer may not have meant. */
export interface Stray {
  id: number;
  /**
   * - `stranded`: words were typed into a passage that another writer deleted. They stand where that was.
   * - `returned`: words were deleted, and another writer's move or verdict has kept them.
   * - `vanished`: a passage was moved, and another writer deleted it.
   * - `joined`: a block was moved, or parted from the one before it, and another writer joined it to that one.
   * - `doubled`: words were corrected, and another writer corrected them too. Both corrections stand.
   * - `overtaken`: a passage was put before another, and another writer's move has left it after that one.
   */
  kind: "stranded" | "returned" | "vanished" | "joined" | "doubled" | "overtaken";
  /** Whether the first of those two acts is this writer's. If not, the second is. */
  mine: boolean;
  /** The first act, in its surroundings. */
  was: Part[];
  /** Where the words are now, or would have been. */
  left: { from: number; to: number };
}

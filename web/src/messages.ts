// What a page and the engine say to each other, as JSON. The other end is ../internal/engine.
//
// A session is one open Manuscript. The page edits its own copy without waiting, and the engine reads each edit against what
// the page had then (../../internal/view). The engine acknowledges an edit only when it is on disk, and holds back all later
// events. So the edits that an update knows nothing of are just those that are still unacknowledged when it arrives.
// The page gets one update at a time, and answers whether it has taken it.

import type { Delta } from "./delta.js";
import type { Line } from "./lines.js";
import type { Move } from "./moves.js";

/** Numbers these messages. A page and an engine that differ in it refuse each other, as they may during an upgrade. */
export const protocol = 3;

export type Request =
  | ({ op: "open"; session: string; page: string; name: string; protocol: number } & Opening & Partial<Resumption>)
  | {
      op: "edit";
      session: string;
      patch: Delta;
      moves?: Move[];
      group: boolean;
      irreversible: boolean;
      cut?: boolean;
      paste?: boolean;
      verdict?: boolean;
      /** The text that the patch deletes or formats. The engine may no longer have that. */
      touched?: string;
      /** The content that the page showed, for each op that sets that of one inline node. */
      replaced?: string[];
      types?: Record<string, MarkType>;
    }
  // These two are acknowledged as an edit is.
  | { op: "details"; session: string; details: Partial<Details> }
  | { op: "anchors"; session: string; anchor?: { id: string; at: number; quote: string }; drop?: string[] }
  | { op: "anchors"; session: string; unhighlight: string }
  | Answer
  // `call` counts the selects.
  | { op: "select"; session: string; call: number; selection: [number, number] }
  | { op: "announce"; session: string; state: unknown }
  | { op: "ready" | "undo" | "redo" | "close"; session: string }
  // The status answers this.
  | { op: "saved"; session: string; call: number }
  // See ../internal/engine/queries.go.
  | { op: "query"; session: string; call: number; query: object }
  | { op: "heard"; session: string; notice: Notice }
  | { op: "dismiss"; session: string; changes: boolean; strays: number[] }
  | { op: "storage" | "copies" | "keepOffline" | "catchUp" | "away"; call: number; name: string }
  | { op: "leave"; call: number; name: string; discard: boolean }
  | { op: "list"; call: number; name?: string }
  | { op: "images"; call: number; round: object }
  | { op: "tree"; call: number; tree: { text: Delta; changed?: string; origins?: number[] } }
  | { op: "resumed" }
  | { op: "retry" }
  | { op: "tokens"; tokens: string[] };

interface Opening {
  /** The page can read packed.ts. */
  packed?: true;
}

/** What a page has done with an update. */
export interface Answer {
  op: "answer";
  session: string;
  /** How many edits, undos and redos it had sent. */
  edits: number;
  taken: boolean;
  /** The lengths that it gave the update's retains, if its edits had crossed that. */
  retains?: number[];
  /** What it has left out of the update's other ops, having deleted that meanwhile. */
  erasures?: { op: number; offset: number; n: number }[];
  /** It wants no update until it says `ready`. */
  later?: boolean;
}

export interface Update {
  type: "update";
  patch: Delta;
  moves?: Move[];
  /** It has the result of the page's undo or redo. */
  undo?: boolean;
  /** Where that ends, or else where the text that the page's cursor was in at the last of its `selects` has come back. */
  caret?: number;
  selects: number;
  /** The page has dropped the last, and may take this one with erasures. */
  again?: boolean;
}

/** Where a page stands after a change of engine. `page` is the id of its first session. */
export interface Resumption {
  /** How many updates it has answered, and the last answer. */
  answered: number;
  answer?: Answer;
  /** How many acknowledgements it has had, and the requests that are still to be acknowledged. */
  acknowledged: number;
  again: Request[];
  /** In case its session was not stored: what it shows, that without the edits in `again`, and their patches to that. */
  shown: Delta;
  base?: Delta;
  pending: Delta[];
  /** The laptop that had some of that text yet to send, if any. One with another id has lost those edits. */
  unsentOn?: string;
}

export type Event =
  | { type: "loaded"; protocol?: number; doc: Delta }
  | Update
  | { type: "ack"; error?: string }
  | ({ type: "details" } & Details)
  | { type: "peers"; peers: Peer[] }
  | { type: "notice"; notice: Notice }
  | { type: "failed"; error: string };

export type Reply =
  | { session: string; events: Event[]; status: SessionStatus }
  /** Some of the text, which comes before the `doc` of the session's "loaded". */
  | { session: string; part: Delta }
  /** The same for a long one, which is not JSON on the way: see packed.ts. */
  | { session: string; lines: Line[] }
  | { call: number; value?: unknown; error?: string }
  | { unsent: Summary[]; needsToken: boolean }
  /** A manuscript that no page has open has caught up with the service. */
  | { caughtUp: string };

export interface SessionStatus extends EngineStatus {
  /** The last `saved` call for which the service has the laptop's earlier edits, and all of this session's. */
  savedCall?: number;
  /** Whether the page has put off a change that it still lacks. */
  behind?: boolean;
  /** The id of the laptop that has edits to send, if the page's text has any. */
  unsentOn?: string;
}

export interface EngineStatus {
  /** @deprecated It is never set, since no manuscript opens before the engine. */
  opening?: boolean;
  /** Whether the service is reachable, and has accepted the token for this manuscript. */
  connected: boolean;
  /** Whether this laptop has all that the service has. */
  caughtUp: boolean;
  /** Edits that the service has not yet saved. */
  waiting: number;
  /** Whether some of those are not on this laptop's disk yet, whichever tab made them. */
  unwritten?: boolean;
  readOnly: boolean;
  /** Whether the service takes only the marks that anchor comments, such as `{comment: {c1: true}}`. */
  commentOnly: boolean;
  /**
   * Whether the manuscript is empty only because this laptop has never been able to fetch it. Say so, and do not show a
   * blank page, unless the writer means to make a new one. What is written now is added to whatever the service has.
   */
  missing: boolean;
  /**
   * Whether the first sync waits, since the service has been restored and lacks what this laptop wrote before it left the
   * manuscript. That lasts until its co-editors are back, or an operator ends the recovery. Tell the writer.
   */
  awaitsOwnEdits?: boolean;
  /** Whether the service may stop keeping history for this laptop's sake; see `pinExpiryDays` in the options. */
  pinExpires: boolean;
  /** Whether `markLimit` in the options has kept some marks from showing. Tell the writer. */
  marksHidden: boolean;
  canUndo: boolean;
  canRedo: boolean;
  /** The newest cut that this laptop has. */
  cut: number;
  /** A number that changes whenever `away()` has more or less to tell. */
  away: number;
  /** Why the manuscript is not syncing, if the service gave a reason. */
  error?: string;
}

export interface Details {
  /** It is empty if there is none. */
  title: string;
  metadata: Readonly<Record<string, string>>;
}

/** Some of a manuscript's text. */
export interface Range {
  at: number;
  length: number;
}

/** Where an anchor's words are. */
export interface Anchored {
  /**
   * `intact`: its one range has just the words that it was made on. `edited`: its ranges are what is left of them, with
   * whatever a co-editor typed among them at the same time. `gone`: none of them shows, or the anchor has been dropped.
   */
  state: "intact" | "edited" | "gone";
  ranges: Range[];
}

/** Somebody else who has the manuscript open. */
export interface Peer {
  id: string;
  /** Both are from their token, so the service vouches for them. Only the subject is certain to be unique. */
  subject: string;
  name: string;
  selection?: [anchor: number, head: number];
  /** What their application last gave `setPresence`. Nobody vouches for it. */
  state?: unknown;
}

/** A document, a block or a piece of text, as in ProseMirror's JSON. docs/blocks.md lists the well-known types. */
export interface TreeNode {
  type: string;
  attrs?: Record<string, unknown>;
  content?: TreeNode[];
  text?: string;
  marks?: { type: string; attrs?: Record<string, unknown>; value?: unknown; overlaps?: boolean }[];
  /** Says that a type which is not well known stands within a block. */
  inline?: boolean;
}

/** Something that the writer should be told. */
export interface Notice {
  /**
   * `fallback`: edits could not be placed exactly, and were merged by paragraphs. `findRecovered` lists the conflicts.
   * `alarm`: this laptop and the service disagreed, or the disk failed. `refused`: an edit was taken back.
   * `dropped`: some of an edit or a paste could not be kept.
   */
  kind: "fallback" | "alarm" | "refused" | "dropped";
  message: string;
}

/** What this laptop showed just before a fallback. */
export interface Copy {
  /** Unix milliseconds. */
  time: number;
  delta: Delta;
}

/** How a type of mark behaves. One that is not declared overlaps if it has names, and otherwise grows within its block. */
export interface MarkType {
  /** Text that a co-editor types at its end at the same time joins it, as with bold. */
  grows?: boolean;
  /** Several can cover the same text, each with its own name, as with comments. */
  overlaps?: boolean;
  /** It does not grow at the end of a block, where a co-editor may be starting the next one. */
  inBlock?: boolean;
}

/** What the service stores for a manuscript, as far as this laptop has heard. Times are Unix seconds. */
export interface Storage {
  cut: number;
  /** At some of the cuts: the bytes stored, and those that the whole history would have taken. */
  samples: { time: number; stored: number; uncompacted: number }[];
  /** The laptops that may still write under a cut, and when each was last granted one. */
  pins: { id: string; name: string; cut: number; since: number; mine: boolean }[];
}

/** A manuscript that this laptop holds. */
export interface Summary {
  name: string;
  title?: string;
  /** Edits that the service has not saved. */
  waiting: number;
  /** Set if it has been opened, but never fetched or written. */
  missing?: boolean;
  /** Why it is not syncing, if the service gave a reason. */
  error?: string;
  /** Set while the disk is failing, and lacks some of those edits. */
  unwritten?: boolean;
  /** @internal The stored images that it shows, if `list` has named it. */
  images?: string[];
}

/** The first message to a worker. */
export interface Setup {
  /** The database's name, or its directory. */
  database: string;
  url: string;
  tokens: string[];
  name: string;
  types?: Record<string, MarkType>;
  pinExpiryDays?: number;
  markLimit?: number;
  wasm: string;
  /** Under Node: the worker only reads the proofs, or its engine is held offline until it is told otherwise. */
  mode?: "proofs" | "held";
  /** In a browser, the id of the worker's own tab. */
  tab?: string;
}

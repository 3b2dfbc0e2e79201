// What a manuscript takes with an edit, and what it tells its listeners.

import type { Delta } from "./delta.js";
import type { Details, EngineStatus, MarkType, Notice, Peer } from "./messages.js";
import type { Move } from "./moves.js";

export interface Change {
  patch: Delta;
  /** `undo` is for a redo too. `remote` includes other tabs. */
  source: "local" | "undo" | "remote";
  /** Which of the text that the patch inserts is text that it deletes. `followPosition` takes a cursor along. */
  moves?: Move[];
  /** Where to put the cursor: at the end of an undo, or in text that a co-editor has cut from under it and pasted. */
  caret?: number;
}

export interface EditOptions {
  /** It is undone together with the edit before it. */
  group?: boolean;
  /** If false, it is never undone. */
  undoable?: boolean;
  /** Which of the text that the patch inserts is text that it deletes. That is moved, and is not typed again. */
  moves?: Move[];
  /** If a `paste` inserts what this object's last `cut` deleted, the two together are a move. Markers may differ. */
  clipboard?: "cut" | "paste";
  /** @internal What it deletes is dropped by a verdict, and so stays if a co-editor keeps it meanwhile. */
  verdict?: boolean;
  /** Declares types of mark, as the option of `connect` does. */
  types?: Record<string, MarkType>;
}

export interface Status extends EngineStatus {
  /**
   * Where the work is.
   * - `writing`: the newest edits are on their way to this laptop's disk.
   * - `offline`: everything is on that disk, and `waiting` edits will be sent later.
   * - `syncing`: everything is on that disk, and is being sent, or this laptop is catching up.
   * - `saved`: the service has everything.
   */
  state: "writing" | "offline" | "syncing" | "saved";
  /** How many of those `waiting` are images. */
  images: number;
}

export interface Events {
  change: Change;
  status: Status;
  peers: Peer[];
  details: Details;
  notice: Notice;
  /** A change or new cursors are about to be applied. An editor that buffers input should hand it over now. */
  incoming: void;
}

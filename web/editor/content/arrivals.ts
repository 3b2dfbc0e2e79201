// A picture takes a moment to store, and the writer goes on meanwhile. What she has asked for happens where she asked for it.

import { Plugin, TextSelection, type Selection } from "prosemirror-state";
import type { EditorView } from "prosemirror-view";
import type { Manuscript } from "../../src/browser.js";
import { followPosition } from "../../src/moves.js";
import { offsetAt, positionAt } from "../../src/prosemirror/index.js";

/** Set while a command runs at a place. */
let arriving: { isAtCursor: boolean } | undefined;

/** A selection, as offsets that follow the manuscript's changes. */
class Place {
  readonly forget: () => void;
  readonly #selection: Selection;
  readonly #selected: string;
  #anchor: number;
  #head: number;

  constructor(
    readonly view: EditorView,
    readonly manuscript: Manuscript,
  ) {
    this.#selection = view.state.selection;
    [this.#anchor, this.#head] = [offsetAt(view, this.#selection.anchor), offsetAt(view, this.#selection.head)];
    this.#selected = this.#words;
    this.forget = manuscript.on("change", (change) => {
      // A point stays before what is typed there later, and goes after what was asked for earlier. A range takes in neither.
      const follow = (end: number, other: number) =>
        followPosition(change, end, end === other ? !arriving : end > other);
      [this.#anchor, this.#head] = [follow(this.#anchor, this.#head), follow(this.#head, this.#anchor)];
    });
  }

  get #words(): string {
    return this.manuscript.text(Math.min(this.#anchor, this.#head), Math.max(this.#anchor, this.#head));
  }

  /** The same selection in today's document. If its words have changed, it is only their start. */
  get selection(): Selection {
    const { doc } = this.view.state;
    const was = this.#selection;
    if (was.$anchor.doc === doc) return was;
    const ends = this.#words === this.#selected ? [this.#anchor, this.#head] : [Math.min(this.#anchor, this.#head)];
    const [$anchor, $head = $anchor] = ends.map((offset) => doc.resolve(positionAt(this.view, offset)));
    return TextSelection.between($anchor, $head);
  }
}

/** Runs a command with the selection at a place, and gives the writer's own back. It returns the place after what it inserted. */
function runAt(place: Place, command: () => void): Place {
  const { view, manuscript } = place;
  const [wanted, { selection, storedMarks }] = [place.selection, view.state];
  const hers = selection.eq(wanted) ? undefined : new Place(view, manuscript);
  arriving = { isAtCursor: !hers };
  try {
    if (hers) view.dispatch(view.state.tr.setSelection(wanted));
    command();
    return new Place(view, manuscript);
  } finally {
    if (hers) view.dispatch(view.state.tr.setSelection(hers.selection).setStoredMarks(storedMarks));
    arriving = undefined;
    hers?.forget();
    place.forget();
  }
}

/** What arrives away from the cursor does not scroll the page. */
export const arrivalsPlugin = () =>
  new Plugin({ props: { handleScrollToSelection: () => arriving?.isAtCursor === false } });

const underWay = new WeakMap<Manuscript, Promise<void>>();

/** Resolves once nothing is on its way to a manuscript. Neither that nor its editor may be closed before. */
export const allArrived = (manuscript: Manuscript): Promise<void> => underWay.get(manuscript) ?? Promise.resolve();

/**
 * Notes the selection, and starts some work after all that was asked for earlier. Each command that the work gives to `put` runs
 * at that selection, or after what the last one inserted.
 */
export function arrive(
  view: EditorView,
  manuscript: Manuscript,
  work: (put: (command: () => void) => Promise<void>) => Promise<void>,
): void {
  let place = new Place(view, manuscript);
  const put = async (command: () => void) => {
    while (view.composing && view.dom.isConnected) await new Promise((resolve) => setTimeout(resolve, 100));
    if (view.editable) place = runAt(place, command);
    else manuscript.report("a picture was left out, since the manuscript can no longer be edited");
  };
  const holdPage = (event: Event) => event.preventDefault();
  addEventListener("beforeunload", holdPage);
  const done = allArrived(manuscript)
    .then(() => work(put))
    .catch((error) => manuscript.report(`a picture was left out: ${error}`))
    .finally(() => {
      place.forget();
      removeEventListener("beforeunload", holdPage);
    });
  underWay.set(manuscript, done);
}

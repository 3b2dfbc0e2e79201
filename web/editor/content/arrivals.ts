// A picture takes a moment to store, and the writer goes on meanwhile. What she has asked for happens where she asked for it.

import { cellAround, CellSelection, inSameTable } from "@tiptap/pm/tables";
import type { ResolvedPos } from "prosemirror-model";
import { NodeSelection, Plugin, Selection, TextSelection } from "prosemirror-state";
import type { EditorView } from "prosemirror-view";
import type { Manuscript } from "../../src/browser.js";
import { followPosition } from "../../src/moves.js";
import { bindings } from "../../src/prosemirror/binding.js";
import { offsetAt, positionAt, suggestAs, suggestingAs } from "../../src/prosemirror/index.js";
import { isOfCells, outsideTable } from "../../src/prosemirror/selected-cells.js";

/** Set while a command runs at a place. */
let arriving: { isAtCursor: boolean } | undefined;

type Stretch = [from: number, to: number];

/** A selection, as offsets that follow the manuscript's changes. */
class Place {
  readonly forget: () => void;
  readonly #selection: Selection;
  readonly #selected: string;
  /** One for each of its ranges. Only a selection of cells has several. */
  #stretches: Stretch[];

  constructor(
    readonly view: EditorView,
    readonly manuscript: Manuscript,
  ) {
    const selection = (this.#selection = view.state.selection);
    const inText = ($pos: ResolvedPos, way: number) =>
      isOfCells(selection) ? Selection.near($pos, way).head : $pos.pos;
    this.#stretches = selection.ranges.map(({ $from, $to }) => [
      offsetAt(view, inText($from, 1)),
      offsetAt(view, inText($to, -1)),
    ]);
    this.#selected = this.#words;
    const isOfBlock = selection instanceof NodeSelection && selection.node.isBlock;
    this.forget = manuscript.on("change", (change) => {
      // A point stays before what is typed there later, and goes after what was asked for earlier. A range takes in neither, but a cell does.
      this.#stretches = this.#stretches.map(([from, to]) => {
        const point = !arriving || isOfBlock;
        const stays = isOfCells(selection) ? [true, false] : from === to || isOfBlock ? [point, point] : [false, true];
        const start = followPosition(change, from, stays[0]);
        return [start, Math.max(start, followPosition(change, to, stays[1]))];
      });
    });
  }

  get #words(): string {
    return JSON.stringify(this.#stretches.map((stretch) => this.manuscript.text(...stretch)));
  }

  /** The same selection in today's document. If its words have changed, it is a cursor at which nothing is replaced. */
  get selection(): Selection {
    const [was, { doc }] = [this.#selection, this.view.state];
    if (was.$anchor.doc === doc) return was;
    const resolve = (offset: number) => doc.resolve(positionAt(this.view, offset));
    const [[$from, $to], isSame] = [this.#stretches[0].map(resolve), this.#words === this.#selected];
    // A block without text, such as a rule, is at the offset after its marker.
    const $node = was instanceof NodeSelection && [$from, $to].find(({ nodeAfter }) => nodeAfter?.eq(was.node));
    if ($node && isSame) return new NodeSelection($node);
    if (!isOfCells(was)) {
      if (!isSame) return TextSelection.between($from, $from);
      return was.anchor > was.head ? TextSelection.between($to, $from) : TextSelection.between($from, $to);
    }
    const cells = this.#stretches.map(([from]) => cellAround(resolve(from)));
    const [$anchor, $head] = [was.$anchorCell, was.$headCell].map(
      ({ pos }) => cells[was.ranges.findIndex(({ $from }) => $from.before() === pos)],
    );
    const again = isSame && $anchor && $head && inSameTable($anchor, $head) && new CellSelection($anchor, $head);
    return again && again.ranges.length === cells.length ? again : outsideTable(Selection.near($from));
  }
}

/**
 * Runs a command with the selection at a place, and with Suggest as it was then, and gives the writer's own back.
 * It returns the place after what it inserted.
 */
function runAt(place: Place, author: string | undefined, command: () => void): Place {
  const { view, manuscript } = place;
  const [wanted, { selection, storedMarks }, herName] = [place.selection, view.state, suggestingAs(view.state)];
  const hers = selection.eq(wanted) ? undefined : new Place(view, manuscript);
  const suggest = (name?: string) => author !== herName && suggestAs(name)(view.state, view.dispatch);
  arriving = { isAtCursor: !hers };
  try {
    if (hers) view.dispatch(view.state.tr.setSelection(wanted));
    if (!view.state.selection.eq(wanted)) throw new Error("its place could not be selected");
    suggest(author);
    command();
    return new Place(view, manuscript);
  } finally {
    suggest(herName);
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
  const author = suggestingAs(view.state);
  const isBusy = () => view.composing || bindings.get(view)?.isDragging;
  const put = async (command: () => void) => {
    while (isBusy() && view.dom.isConnected) await new Promise((resolve) => setTimeout(resolve, 100));
    if (view.editable) place = runAt(place, author, command);
    else manuscript.report("a picture was left out, since the manuscript can no longer be edited");
  };
  const done = allArrived(manuscript)
    .then(() => work(put))
    .catch((error) => manuscript.report(`a picture was left out: ${error}`))
    .finally(() => place.forget());
  underWay.set(manuscript, manuscript.awaitEdit(done));
}

// A book with a mark on every other word is half a million DOM nodes, and the browser visits every paragraph's box in
// every frame, even if `content-visibility` hides it. So a paragraph far from the screen and the selection sleeps, and
// sleeping neighbours are folded into one box: their plain text, hidden in the way that the browser's find still
// searches, with a guess at their height.

import { DOMSerializer, type Node } from "prosemirror-model";
import { Plugin, PluginKey, Selection, TextSelection } from "prosemirror-state";
import { Decoration, DecorationSet, type EditorView, type NodeViewConstructor } from "prosemirror-view";

/** A manuscript shorter than this is drawn in full. */
const longEnough = 50_000;

/** Roughly how many characters a fold holds. */
const foldSize = 4000;

/** Text this many pixels from the screen is awake. */
const near = 200;

type Range = [from: number, to: number];

/** The state is the range of positions that is near the screen. */
const key = new PluginKey<Range>("stet-long-text");

/** The top-level blocks that are within so many pixels of the screen. */
export function visibleBlocks(view: EditorView, margin: number): Element[] {
  const blocks = view.dom.children;
  const folded = (i: number) => sleepers.get(blocks[i])?.folded;
  let [low, high] = [0, blocks.length];
  while (low < high) {
    const middle = (low + high) >> 1;
    let shown = middle;
    while (shown > 0 && folded(shown)) shown--;
    if (blocks[shown].getBoundingClientRect().bottom < -margin) low = middle + 1;
    else high = middle;
  }
  const found = [];
  for (let i = low; i < blocks.length && found.length < 300; i++) {
    if (folded(i)) continue;
    if (blocks[i].getBoundingClientRect().top >= innerHeight + margin) break;
    found.push(blocks[i]);
  }
  return found;
}

/** The position at which a block starts or, in a fold, a guess at the one that is at a height on the screen. */
function positionAt(view: EditorView, block: Element, y: number): number {
  const { top, height } = block.getBoundingClientRect();
  const share = Math.min(Math.max((y - top) / height || 0, 0), 1);
  return view.posAtDOM(block, 0) + Math.round(share * (sleepers.get(block)?.size ?? 0));
}

/** The browser reports a moved cursor late. A transaction made before then would put it back. */
export const readSelection = (view: EditorView) =>
  view.hasFocus() && view.dom.ownerDocument.dispatchEvent(new Event("selectionchange"));

const isAwake = (decorations: readonly Decoration[]) => decorations.some((decoration) => decoration.spec.awake);

const sleepers = new WeakMap<Element, Sleeper>();

/** A sleeping paragraph. The first of a fold stands for all of it, and the others are not displayed. */
class Sleeper {
  /** The paragraphs that it stands for. */
  fold: Node[] = [];
  folded = false;

  constructor(
    readonly dom: HTMLElement,
    public node: Node,
  ) {
    sleepers.set(dom, this);
    this.#hide();
  }

  get size() {
    return this.fold.reduce((n, node) => n + node.nodeSize, 0);
  }

  #hide() {
    this.dom.style.display = "none";
    this.folded = true;
  }

  standFor(fold: Node[]) {
    if (fold.length === this.fold.length && fold.every((node, i) => node === this.fold[i])) return;
    this.fold = fold;
    this.dom.replaceChildren(
      ...fold.map((node) =>
        Object.assign(document.createElement("p"), { textContent: node.textBetween(0, node.content.size, "", "\n") }),
      ),
    );
    if (fold.length === 0) return this.#hide();
    const lines = fold.reduce((n, node) => n + Math.ceil((node.content.size + 1) / 72) + 0.5, -0.5);
    this.folded = false;
    this.dom.setAttribute("hidden", "until-found");
    this.dom.style.cssText = `display:block;contain-intrinsic-height:${lines}lh`;
  }
}

/** Groups the sleeping paragraphs. A fold keeps its start if it can, so that one change does not redraw them all. */
function refold(view: EditorView) {
  let first: Sleeper | undefined;
  let [fold, size] = [[] as Node[], 0];
  for (let block = view.dom.firstElementChild; block; block = block.nextElementSibling) {
    const sleeper = sleepers.get(block);
    if (!first || !sleeper || size > (sleeper.folded ? foldSize : foldSize / 2)) {
      first?.standFor(fold);
      [first, fold, size] = [sleeper, [], 0];
    } else sleeper.standFor([]);
    if (!sleeper) continue;
    fold.push(sleeper.node);
    size += sleeper.node.nodeSize;
  }
  first?.standFor(fold);
}

/**
 * Speeds up very long manuscripts. It takes over the drawing of paragraphs.
 *
 * It is off unless you add it. Do so for book-length text. The price is that, over 50,000 characters, a screen reader
 * sees only what is near the screen and the cursor. Its folding alone took a key's p99 in a full-size book from 26 to
 * 41 ms down to 18 to 32; the plugin as a whole was not measured against none. See journal/browser-speed.md.
 */
export function longTextPlugin(): Plugin {
  let [size, asleep, changed] = [0, 0, false];
  const sleeps = (node: Node, view: EditorView, decorations: readonly Decoration[]) =>
    size > longEnough && !isAwake(decorations) && isTopLevel(view.state.doc, node);

  const paragraph: NodeViewConstructor = (node, view, _getPos, decorations) => {
    const { dom, contentDOM } = DOMSerializer.renderSpec(document, node.type.spec.toDOM!(node));
    if (!sleeps(node, view, decorations)) {
      return {
        dom: dom as HTMLElement,
        contentDOM,
        update: (next, decorations) => next.sameMarkup(node) && !sleeps(next, view, decorations),
      };
    }
    const sleeper = new Sleeper(dom as HTMLElement, node);
    [asleep, changed] = [asleep + 1, true];
    return {
      dom: sleeper.dom,
      update(next, decorations) {
        if (!next.sameMarkup(node) || isAwake(decorations)) return false;
        [sleeper.node, changed] = [next, true];
        return true;
      },
      destroy: () => void ([asleep, changed] = [asleep - 1, true]),
    };
  };

  return new Plugin<Range>({
    key,
    state: {
      init: () => [0, 4000],
      apply(tr, [from, to]) {
        // Only the start is mapped, or one large change would stretch the range over all of it.
        const start = tr.mapping.map(from, -1);
        return tr.getMeta(key) ?? [start, start + to - from];
      },
    },
    props: {
      nodeViews: { paragraph },
      attributes: ({ doc }): Record<string, string> => (doc.content.size > longEnough ? { class: "stet-long" } : {}),
      // The browser will not take the cursor past hidden text to either end.
      handleKeyDown(view, { key: name, ctrlKey, metaKey, shiftKey }) {
        const toStart = (ctrlKey && name === "Home") || (metaKey && name === "ArrowUp");
        const toEnd = (ctrlKey && name === "End") || (metaKey && name === "ArrowDown");
        if (size <= longEnough || !(toStart || toEnd)) return false;
        const { doc, selection, tr } = view.state;
        const edge = toStart ? Selection.atStart(doc) : Selection.atEnd(doc);
        view.dispatch(
          tr.setSelection(shiftKey ? TextSelection.between(selection.$anchor, edge.$head) : edge).scrollIntoView(),
        );
        return true;
      },
      decorations(state) {
        const { doc, selection } = state;
        if ((size = doc.content.size) <= longEnough && asleep === 0) return null;
        // The arrow keys can take the cursor just past its own paragraph.
        const ranges = [
          // The browser's own "Select all" selects nothing if the text starts or ends in a fold.
          [0, 0],
          [size, size],
          size > longEnough ? key.getState(state)! : [0, size],
          ...[selection.anchor, selection.head].map((pos) => [pos - 1000, pos + 1000]),
        ];
        const awake: Decoration[] = [];
        doc.forEach((node, pos) => {
          const end = pos + node.nodeSize;
          if (ranges.some(([from, to]) => pos <= to && from <= end))
            awake.push(
              Decoration.node(pos, end, pos < selection.head && selection.head < end ? current : {}, awakeSpec),
            );
        });
        return DecorationSet.create(doc, awake);
      },
    },
    view(view) {
      let frame = 0;
      const look = () => {
        frame = 0;
        const blocks = size > longEnough ? visibleBlocks(view, near) : [];
        if (blocks.length === 0) return;
        const [from, to] = [positionAt(view, blocks[0], -near), positionAt(view, blocks.at(-1)!, innerHeight + near)];
        const [start, end] = key.getState(view.state)!;
        if (start <= from && to <= end) return;
        readSelection(view);
        view.dispatch(view.state.tr.setMeta(key, [Math.max(0, from - 500), to + 500]));
      };
      const schedule = () => void (frame ||= requestAnimationFrame(look));
      addEventListener("scroll", schedule, { capture: true, passive: true });
      addEventListener("resize", schedule);
      const print = () => view.dispatch(view.state.tr.setMeta(key, [0, size]));
      const printed = () => view.dispatch(view.state.tr.setMeta(key, [0, 0]));
      addEventListener("beforeprint", print);
      addEventListener("afterprint", printed);
      refold(view);
      return {
        update(_, previous) {
          // If the guesses were too tall, waking has brought more into view.
          if (changed || previous.doc !== view.state.doc) schedule();
          if (changed || previous.doc.childCount !== view.state.doc.childCount) refold(view);
          changed = false;
        },
        destroy() {
          removeEventListener("scroll", schedule, { capture: true });
          removeEventListener("resize", schedule);
          removeEventListener("beforeprint", print);
          removeEventListener("afterprint", printed);
          cancelAnimationFrame(frame);
        },
      };
    },
  });
}

const awakeSpec = { awake: true };

/** Marks the block with the cursor, which a style sheet must not let `content-visibility: auto` skip. */
const current = { class: "stet-current" };

let topLevel: { doc: Node; nodes: Set<Node> } | undefined;

function isTopLevel(doc: Node, node: Node): boolean {
  if (topLevel?.doc !== doc) topLevel = { doc, nodes: new Set(doc.children) };
  return topLevel.nodes.has(node);
}

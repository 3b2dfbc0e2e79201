// A book with a mark on every other word is half a million DOM nodes, and even `content-visibility: auto` checks every
// paragraph in every frame. So a paragraph far from the screen and the selection sleeps: it is plain text, hidden in the
// way that the browser's find still searches, with a guess at its height.

import { DOMSerializer, type Node } from "prosemirror-model";
import { Plugin, PluginKey, Selection, TextSelection } from "prosemirror-state";
import { Decoration, DecorationSet, type EditorView, type NodeViewConstructor } from "prosemirror-view";

/** A manuscript shorter than this is drawn in full. */
const longEnough = 50_000;

type Range = [from: number, to: number];

/** The state is the range of positions that is near the screen. */
const key = new PluginKey<Range>("stet-long-text");

/** The top-level blocks that are within so many pixels of the screen. */
export function visibleBlocks(view: EditorView, margin: number): Element[] {
  const blocks = view.dom.children;
  let [low, high] = [0, blocks.length];
  while (low < high) {
    const middle = (low + high) >> 1;
    if (blocks[middle].getBoundingClientRect().bottom < -margin) low = middle + 1;
    else high = middle;
  }
  const found = [];
  for (
    let i = low;
    i < blocks.length && found.length < 300 && blocks[i].getBoundingClientRect().top < innerHeight + margin;
    i++
  )
    found.push(blocks[i]);
  return found;
}

/** The browser reports a moved cursor late. A transaction made before then would put it back. */
export const readSelection = (view: EditorView) =>
  view.hasFocus() && view.dom.ownerDocument.dispatchEvent(new Event("selectionchange"));

const isAwake = (decorations: readonly Decoration[]) => decorations.some((decoration) => decoration.spec.awake);

/** Speeds up very long manuscripts. It takes over the drawing of paragraphs. */
export function longTextPlugin(): Plugin {
  let size = 0;
  const sleeps = (node: Node, view: EditorView, decorations: readonly Decoration[]) =>
    size > longEnough && !isAwake(decorations) && isTopLevel(view.state.doc, node);

  const paragraph: NodeViewConstructor = (node, view, _getPos, decorations) => {
    const { dom, contentDOM } = DOMSerializer.renderSpec(document, node.type.spec.toDOM!(node));
    const asleep = sleeps(node, view, decorations);
    if (asleep) {
      contentDOM!.textContent = node.textBetween(0, node.content.size, "", "\n");
      contentDOM!.setAttribute("hidden", "until-found");
      contentDOM!.style.cssText = `display:block;contain-intrinsic-height:${Math.ceil((node.content.size + 1) / 72)}lh`;
    }
    return {
      dom: dom as HTMLElement,
      contentDOM: asleep ? null : contentDOM,
      // A paragraph that has been woken stays awake, so that it keeps its height.
      update: (next, nextDecorations) => (asleep ? next === node && !isAwake(nextDecorations) : next.sameMarkup(node)),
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
        if ((size = doc.content.size) <= longEnough) return null;
        // The arrow keys can take the cursor just past its own paragraph.
        const ranges = [
          key.getState(state)!,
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
        const blocks = size > longEnough ? visibleBlocks(view, 300) : [];
        if (!blocks.some((block) => block.getAttribute("contenteditable") === "false" && block.tagName === "P")) return;
        const [from, to] = [blocks[0], blocks.at(-1)!].map((block) => view.posAtDOM(block, 0));
        const range = [Math.max(0, from - 1000), to + 1000];
        if (String(range) === String(key.getState(view.state))) return;
        readSelection(view);
        view.dispatch(view.state.tr.setMeta(key, range));
        schedule(); // if the guesses were too tall, more has come into view
      };
      const schedule = () => void (frame ||= requestAnimationFrame(look));
      addEventListener("scroll", schedule, { capture: true, passive: true });
      addEventListener("resize", schedule);
      const print = () => view.dispatch(view.state.tr.setMeta(key, [0, size]));
      addEventListener("beforeprint", print);
      return {
        update: (_, previous) => void (previous.doc !== view.state.doc && schedule()),
        destroy() {
          removeEventListener("scroll", schedule, { capture: true });
          removeEventListener("resize", schedule);
          removeEventListener("beforeprint", print);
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

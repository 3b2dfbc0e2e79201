import type { Editor } from "@tiptap/core";
import { TextSelection } from "prosemirror-state";

/** On a narrow screen a panel must close before the text can be seen. */
export const panelCoversText = () => matchMedia("(width < 720px)").matches;

/**
 * Selects a range and scrolls to it. ProseMirror would scroll only if it had the focus, and only just far enough.
 * `height` is where on the screen the range should be, from 0 at the top to 1 at the bottom.
 */
export function reveal(editor: Editor, from: number, to = from, height = 0.35) {
  const { view, state } = editor;
  const selection = TextSelection.between(state.doc.resolve(from), state.doc.resolve(to));
  view.dispatch(state.tr.setSelection(selection));
  scrollTo(editor, selection.from, height);
}

/** Scrolls to a position unless it is on the screen, and leaves the selection alone. */
export function bringIntoView(editor: Editor, position: number) {
  const screen = editor.view.dom.closest(".scroller")!.getBoundingClientRect();
  const { top, bottom } = editor.view.coordsAtPos(position);
  if (top < screen.top || bottom > screen.bottom) scrollTo(editor, position, 0.35);
}

function scrollTo(editor: Editor, position: number, height: number) {
  const { view, state } = editor;
  const scroller = view.dom.closest(".scroller")!;
  // In a long text the heights of far paragraphs are guesses, which are corrected over the next few frames.
  const scroll = (framesLeft: number) => {
    if (editor.isDestroyed || !editor.state.selection.eq(state.selection)) return;
    const screen = scroller.getBoundingClientRect();
    scroller.scrollTop += view.coordsAtPos(position).top - screen.top - height * screen.height;
    if (framesLeft > 0) requestAnimationFrame(() => scroll(framesLeft - 1));
  };
  scroll(4);
}

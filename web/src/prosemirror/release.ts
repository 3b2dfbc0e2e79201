import type { EditorView } from "prosemirror-view";

/**
 * Lets a view that is being destroyed be collected. Once a node has been selected, prosemirror-view 1.46 leaves a
 * listener on the document for good, which holds the view and so its manuscript.
 */
export function releaseOnceDestroyed(view: EditorView) {
  // Plugins are destroyed before their view, and also when it only gets new ones.
  queueMicrotask(() => {
    const guard = (view as { input?: { hideSelectionGuard?: () => void } }).input?.hideSelectionGuard;
    if (guard && view.isDestroyed) view.dom.ownerDocument.removeEventListener("selectionchange", guard);
  });
}

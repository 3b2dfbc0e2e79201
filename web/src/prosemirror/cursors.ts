// Co-editors' cursors and selections.

import { Selection } from "prosemirror-state";
import { Decoration, DecorationSet } from "prosemirror-view";
import type { Peer } from "../messages.js";
import type { Layout } from "./layout.js";

export function drawCursors(layout: Layout, peers: readonly Peer[]): DecorationSet {
  const { doc } = layout;
  const decorations = peers.flatMap((peer) => {
    if (!peer.selection) return [];
    const [anchor, head] = peer.selection.map((at) => Selection.near(doc.resolve(layout.toPosition(at)), -1).head);
    const caret = Decoration.widget(head, () => drawCaret(peer), {
      key: `${peer.id} ${peer.name}`,
      side: 1,
    });
    const style = `background: color-mix(in srgb, ${colorOf(peer)} 18%, transparent)`;
    return anchor === head
      ? [caret]
      : [caret, Decoration.inline(Math.min(anchor, head), Math.max(anchor, head), { style })];
  });
  return DecorationSet.create(doc, decorations);
}

/** The colour of a co-editor's cursor. It follows from the name, so it is the same for everybody. */
export function colorOf(peer: { name: string }): string {
  const hue = [...peer.name].reduce((h, c) => (h * 131 + c.codePointAt(0)!) % 360, 7);
  return `oklch(0.55 0.13 ${hue})`;
}

function drawCaret(peer: Peer): HTMLElement {
  const [caret, label] = [document.createElement("span"), document.createElement("span")];
  caret.className = "stet-caret";
  caret.style.cssText = `position:relative;margin:0 -1px;border-left:2px solid ${colorOf(peer)};pointer-events:none`;
  label.style.cssText = `position:absolute;left:-2px;bottom:100%;padding:0 4px;border-radius:3px 3px 3px 0;color:#fff;
    background:${colorOf(peer)};font:500 11px/15px system-ui,sans-serif;white-space:nowrap;user-select:none`;
  label.textContent = peer.name.slice(0, 40);
  caret.append("\u2060", label);
  return caret;
}

// Keeps a long manuscript's preview up to date.

import type { Editor } from "@tiptap/core";
import { DOMSerializer, Fragment, type Node } from "prosemirror-model";
import type { Manuscript } from "../../src/browser.js";
import { bindings } from "../../src/prosemirror/binding.js";
import { offsetAt } from "../../src/prosemirror/index.js";
import { isSignedIn } from "./cover.js";

/** A shorter manuscript opens in little more time than its preview would take. */
const longEnough = 50_000;

/** A preview has whole blocks: enough for a tall screen, and none that would take it past the most. */
const [enough, most] = [3000, 12_000];

/** Milliseconds without a change. */
const pause = 1000;

function firstBlocks(doc: Node): Node[] {
  const blocks: Node[] = [];
  for (let size = 0; size < enough && blocks.length < doc.childCount;) {
    const block = doc.child(blocks.length);
    if ((size += block.nodeSize) > most) break;
    blocks.push(block);
  }
  return blocks;
}

/** It ends before the first picture, whose height is not known. */
function draw(editor: Editor, blocks: Node[]): string {
  const inert = document.implementation.createHTMLDocument();
  for (const block of blocks) {
    const drawn = DOMSerializer.fromSchema(editor.schema).serializeNode(block, { document: inert }) as Element;
    if (drawn.matches("img") || drawn.querySelector("img")) break;
    inert.body.append(drawn);
  }
  for (const empty of inert.querySelectorAll("p:empty")) empty.append(inert.createElement("br"));
  return inert.body.innerHTML;
}

/** Returns a function that stops it. */
export function keepPreview(editor: Editor, doc: Manuscript, subject: string): () => void {
  /** Where the preview's text ends, while there is one. */
  let end = Infinity;
  const keep = () => {
    const { view } = editor;
    if (doc.length < longEnough || !isSignedIn(subject) || !bindings.get(view)?.showsAll) return;
    const blocks = firstBlocks(view.state.doc);
    if (blocks.length === 0) return;
    // The next block's marker belongs to it too, since that says where the last one ends.
    end = offsetAt(view, Fragment.from(blocks).size) + 1;
    doc.keepPreview(end, draw(editor, blocks));
  };
  let timer = setTimeout(keep, pause);
  const stop = doc.on("change", ({ patch: [first] }) => {
    if ((first.retain ?? 0) >= end && !first.attributes) return;
    end = Infinity;
    clearTimeout(timer);
    timer = setTimeout(keep, pause);
  });
  return () => (clearTimeout(timer), stop());
}

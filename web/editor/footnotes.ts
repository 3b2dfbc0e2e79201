// A footnote is a reference in the text, and a container with the same id. Its text is ordinary text, so it merges as any does.

import { Node, type Editor } from "@tiptap/core";
import { Fragment, Slice, type Node as DocNode } from "prosemirror-model";
import { Plugin, TextSelection, type Transaction } from "prosemirror-state";
import { Mapping } from "prosemirror-transform";
import { Decoration, DecorationSet } from "prosemirror-view";
import { newId } from "./threads.js";

const idAttribute = (name: string) => ({
  id: {
    validate: "string|number|null",
    parseHTML: (dom: HTMLElement) => dom.getAttribute(name),
    renderHTML: ({ id }: Record<string, unknown>) => ({ [name]: id }),
  },
});

export const FootnoteReference = Node.create({
  name: "footnoteReference",
  group: "inline",
  inline: true,
  atom: true,
  addAttributes: () => idAttribute("data-footnote-id"),
  parseHTML: () => [{ tag: "[data-footnote-id]", priority: 100 }],
  renderHTML: ({ HTMLAttributes }) => ["sup", HTMLAttributes],
});

export const Footnote = Node.create({
  name: "footnote",
  group: "block",
  content: "block+",
  defining: true,
  addAttributes: () => idAttribute("data-footnote-text"),
  parseHTML: () => [{ tag: "[data-footnote-text]", priority: 100 }],
  renderHTML: ({ HTMLAttributes }) => ["aside", HTMLAttributes, 0],
  addKeyboardShortcuts: () => ({ "Mod-Alt-f": ({ editor }) => addFootnote(editor) }),
  addProseMirrorPlugins: () => [
    new Plugin<DecorationSet>({
      state: {
        init: (_, { doc }) => numbers(doc),
        apply: (tr, old) => (tr.docChanged ? numbers(tr.doc) : old),
      },
      appendTransaction: (transactions, _old, state) => renameCopies(transactions, state.tr),
      props: {
        transformPasted: (slice, view) => withNeededNotes(slice, view.state.doc, !!view.dragging?.move),
        decorations(state) {
          return this.getState(state);
        },
        // A click on a reference goes to its note.
        handleClickOn(view, _pos, node, _nodePos, _event, isDirect) {
          if (!isDirect || node.type.name !== "footnoteReference") return false;
          const { doc, tr } = view.state;
          const note = partsOf(doc).find((part) => part.node.isBlock && part.node.attrs.id === node.attrs.id);
          if (note) view.dispatch(tr.setSelection(TextSelection.near(doc.resolve(note.pos + 1))).scrollIntoView());
          return !!note;
        },
      },
    }),
  ],
});

/** Adds a reference at the cursor, and puts the cursor in its note. That follows the block and its earlier notes. */
export function addFootnote(editor: Editor): boolean {
  const { tr, schema, selection } = editor.state;
  const { $to } = selection;
  const { footnote, footnoteReference } = schema.nodes;
  if (!$to.parent.canReplaceWith($to.index(), $to.index(), footnoteReference)) return false;
  const earlier = partsOf(tr.doc).filter(({ node, pos }) => node.isInline && pos < $to.pos);
  const isEarlierNote = (node: DocNode | null) =>
    node?.type === footnote && earlier.some((part) => part.node.attrs.id === node.attrs.id);
  let at = $to.after(1);
  while (isEarlierNote(tr.doc.nodeAt(at))) at += tr.doc.nodeAt(at)!.nodeSize;

  const id = newId();
  tr.insert(at, footnote.createAndFill({ id })!);
  tr.setSelection(TextSelection.create(tr.doc, at + 2));
  tr.insert($to.pos, footnoteReference.create({ id }));
  editor.view.dispatch(tr.scrollIntoView());
  editor.view.focus();
  return true;
}

/**
 * A pasted note stays one only if a reference needs it: one that comes with it, or one in the book that has lost its note.
 * It is then closed, so that it takes in nothing around the cursor. Of any other note, only the content is pasted.
 */
function withNeededNotes(slice: Slice, doc: DocNode, isMoved: boolean): Slice {
  const idsOf = (parts: Part[], isBlock: boolean) =>
    parts.filter(({ node }) => node.isBlock === isBlock).map(({ node }) => node.attrs.id);
  const parts = partsOf(doc);
  const present = new Set(idsOf(parts, true));
  const needed = new Set(idsOf(parts, false).filter((id) => !present.has(id)));
  for (const id of idsOf(partsOf(doc.copy(slice.content)), false)) needed.add(id);

  let { openStart, openEnd } = slice;
  const nodes = slice.content.content.flatMap((node, i) => {
    if (node.type.name !== "footnote") return node;
    const isOpenAtStart = i === 0 && slice.openStart > 0;
    const isOpenAtEnd = i === slice.content.childCount - 1 && slice.openEnd > 0;
    const stays = needed.has(node.attrs.id) || (isMoved && !isOpenAtStart && !isOpenAtEnd);
    if (isOpenAtStart) openStart = stays ? 0 : openStart - 1;
    if (isOpenAtEnd) openEnd = stays ? 0 : openEnd - 1;
    return stays ? node : node.children;
  });
  return new Slice(Fragment.from(nodes), openStart, openEnd);
}

/** Gives a new id to each pasted or dropped note whose id another note has, and to the references that came with it. */
function renameCopies(transactions: readonly Transaction[], tr: Transaction): Transaction | null {
  if (!transactions.some((made) => ["paste", "drop"].includes(made.getMeta("uiEvent")))) return null;
  const back = new Mapping(transactions.flatMap((made) => made.mapping.maps)).invert();
  const isNew = ({ pos }: Part) => back.mapResult(pos, 1).deletedAfter;
  const parts = partsOf(tr.doc);
  const taken = new Set(parts.filter((part) => part.node.isBlock && !isNew(part)).map(({ node }) => node.attrs.id));
  const added = parts.filter(isNew);
  const copies = added.filter(({ node }) => node.isBlock && taken.has(node.attrs.id));
  const ids = new Map(copies.map(({ node }) => [node.attrs.id, newId()]));
  for (const { node, pos } of added) {
    if (ids.has(node.attrs.id)) tr.setNodeAttribute(pos, "id", ids.get(node.attrs.id));
  }
  return tr.docChanged ? tr : null;
}

interface Part {
  node: DocNode;
  pos: number;
}

/** For a top-level block, the references and notes that it has. A keystroke then searches only the block that it changed. */
const partsInBlock = new WeakMap<DocNode, Part[]>();

function partsOf(doc: DocNode): Part[] {
  const all: Part[] = [];
  doc.forEach((block, start) => {
    let parts = partsInBlock.get(block);
    if (!parts) {
      partsInBlock.set(block, (parts = []));
      if (block.type.name === "footnote") parts.push({ node: block, pos: 0 });
      block.descendants((node, pos) => {
        if (!node.isText && node.type.name.startsWith("footnote")) parts!.push({ node, pos: pos + 1 });
      });
    }
    for (const { node, pos } of parts) all.push({ node, pos: start + pos });
  });
  return all;
}

/** Numbers the references in order, and gives each note its reference's number. */
function numbers(doc: DocNode): DecorationSet {
  const parts = partsOf(doc);
  const byId = new Map<unknown, number>();
  for (const { node } of parts) {
    if (node.isInline && !byId.has(node.attrs.id)) byId.set(node.attrs.id, byId.size + 1);
  }
  const decorations = parts.map(({ node, pos }) =>
    Decoration.node(pos, pos + node.nodeSize, { "data-number": String(byId.get(node.attrs.id) ?? "?") }),
  );
  return DecorationSet.create(doc, decorations);
}

// The schemas that the binding is tested with, and a DOM for their editors to run in under Node.

import { getSchema, Mark, Node, type Extensions } from "@tiptap/core";
import { Audio } from "@tiptap/extension-audio";
import { Details, DetailsContent, DetailsSummary } from "@tiptap/extension-details";
import { Emoji } from "@tiptap/extension-emoji";
import { Highlight } from "@tiptap/extension-highlight";
import { Image } from "@tiptap/extension-image";
import { TaskItem, TaskList } from "@tiptap/extension-list";
import { BlockMath, InlineMath } from "@tiptap/extension-mathematics";
import { Mention } from "@tiptap/extension-mention";
import { Subscript } from "@tiptap/extension-subscript";
import { Superscript } from "@tiptap/extension-superscript";
import { TableKit } from "@tiptap/extension-table";
import { TextAlign } from "@tiptap/extension-text-align";
import { TextStyleKit } from "@tiptap/extension-text-style";
import { Twitch } from "@tiptap/extension-twitch";
import { Youtube } from "@tiptap/extension-youtube";
import { StarterKit } from "@tiptap/starter-kit";
import { Comment, starterKit } from "../src/tiptap.js";

const Callout = Node.create({
  name: "call-out",
  group: "block",
  content: "block+",
  defining: true,
  addAttributes: () => ({ tone: { default: "note" }, meta: { default: null, rendered: false } }),
  renderHTML: ({ HTMLAttributes }) => ["aside", HTMLAttributes, 0],
});

const Citation = Node.create({
  name: "citation",
  group: "inline",
  inline: true,
  atom: true,
  content: "text*",
  addAttributes: () => ({ pages: { default: [], rendered: false } }),
  renderHTML: () => ["cite", 0],
});

/** It overlaps itself, and has a name that markers use too. */
const Review = Mark.create({
  name: "in",
  excludes: "",
  inclusive: false,
  addAttributes: () => ({ by: { default: null }, remark: { default: null } }),
  renderHTML: ({ HTMLAttributes }) => ["ins", HTMLAttributes, 0],
});

/** Every free extension of Tiptap's that adds to the schema, and a block, an inline node and a mark of our own. */
export const everything: Extensions = [
  StarterKit.configure(starterKit),
  ...[Audio, Details, DetailsContent, DetailsSummary, Emoji, Highlight.configure({ multicolor: true }), Image],
  ...[TaskList, TaskItem.configure({ nested: true }), BlockMath, InlineMath, Mention, Subscript, Superscript, TableKit],
  ...[TextAlign.configure({ types: ["heading", "paragraph"] }), TextStyleKit, Twitch, Youtube],
  ...[Callout, Citation, Review],
];

/** Paragraphs, quotations, bulleted lists and bold. */
export const little: Extensions = [
  StarterKit.configure({
    ...starterKit,
    ...{ heading: false, codeBlock: false, horizontalRule: false, orderedList: false, hardBreak: false },
    ...{ italic: false, strike: false, code: false, link: false, underline: false },
  }),
];

export const fullSchema = getSchema([...everything, Comment]);

export async function installDOM() {
  const { Window } = await import("happy-dom");
  const window = new Window({ settings: { navigation: { disableChildFrameNavigation: true } } });
  const names = ["document", "navigator", "Node", "Element", "HTMLElement", "DOMParser", "MutationObserver"];
  const events = ["KeyboardEvent", "ClipboardEvent", "DragEvent", "DataTransfer"];
  const functions = ["getComputedStyle", "requestAnimationFrame", "cancelAnimationFrame"];
  const globals = window as unknown as Record<string, any>;
  for (const name of [...names, ...events, "window"]) {
    Object.defineProperty(globalThis, name, { value: globals[name], configurable: true });
  }
  for (const name of functions) Object.assign(globalThis, { [name]: globals[name].bind(window) });
  Object.assign(window.document, { compatMode: "CSS1Compat" }); // or KaTeX refuses to run
}

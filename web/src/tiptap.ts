/**
 * Binds a Tiptap editor to a manuscript.
 *
 *     new Editor({ element, extensions: [StarterKit.configure(starterKit), StetExtension.configure({ manuscript })] });
 *
 * @module
 */

import { commands, Extension, getMarkType, Mark } from "@tiptap/core";
import { AddMarkStep, RemoveMarkStep } from "prosemirror-transform";
import type { Manuscript } from "./manuscript.js";
import { admitAnnotations } from "./prosemirror/annotations.js";
import { load, longTextPlugin, redo, stetPlugin, undo } from "./prosemirror/index.js";
import {
  suggestionAttributes,
  suggestionMarks,
  suggestionOn,
  suggestAs,
  suggestingPlugin,
} from "./prosemirror/suggesting.js";

/** Options for StarterKit. Stet has its own undo, and a trailing paragraph would be added once by every co-editor. */
export const starterKit = { undoRedo: false, trailingNode: false } as const;

/** Shows comments, as `<span data-comment="ID">`. They may overlap, and do not grow at their edges. */
export const Comment = Mark.create({
  name: "comment",
  excludes: "",
  inclusive: false,
  addAttributes: () => ({
    id: { parseHTML: (dom) => dom.getAttribute("data-comment"), rendered: false, validate: "string|number|null" },
  }),
  parseHTML: () => [{ tag: "span[data-comment]" }],
  renderHTML: ({ mark }) => ["span", { "data-comment": mark.attrs.id }, 0],
});

/** Shows text that the paragraph fallback has recovered, as `<span class="stet-recovered">`. A pasted copy is ordinary text. */
export const Recovered = Mark.create({
  name: "recovered",
  inclusive: false,
  keepOnSplit: false,
  renderHTML: () => ["span", { class: "stet-recovered" }, 0],
});

/** Syncs the editor's content and co-editors' cursors, and provides the commands undo and redo. */
export const StetExtension = Extension.create<{ manuscript: Manuscript }>({
  name: "stet",
  priority: 1000,
  addExtensions: () => [Comment, Recovered],
  onBeforeCreate() {
    admitAnnotations(this.editor.schema);
    this.editor.on("mount", ({ editor }) => load(editor.view));
  },
  addProseMirrorPlugins() {
    if (!this.options.manuscript) throw new Error("stet: use StetExtension.configure({ manuscript })");
    return [stetPlugin(this.options.manuscript)];
  },
  addKeyboardShortcuts: () => ({
    // Tiptap's own Enter can throw on a selection that runs from one kind of block into another, so it gets an empty one.
    Enter({ editor }) {
      const { $from, $to } = editor.state.selection;
      if ($from.parent.isTextblock && !$from.sameParent($to)) editor.commands.deleteSelection();
      return false;
    },
  }),
  addCommands() {
    return {
      undo:
        () =>
        ({ editor, dispatch }) =>
          undo(editor.state, dispatch),
      redo:
        () =>
        ({ editor, dispatch }) =>
          redo(editor.state, dispatch),
    };
  },
});

/**
 * Shows tracked changes, and provides the command `suggestAs(author)`. With no author it goes back to plain editing.
 * `types` are the blocks that show a suggested paragraph break.
 */
export const Suggestions = Extension.create<{ types: string[] }>({
  name: "stetSuggestions",
  priority: 1000, // it sees what is typed before the input rules do
  addOptions: () => ({ types: ["paragraph", "heading", "codeBlock", "horizontalRule", "tableRow"] }),
  addExtensions: () =>
    Object.entries(suggestionMarks).map(([name, spec]) =>
      Mark.create({
        name,
        excludes: "",
        inclusive: false,
        addAttributes: () => ({
          author: { default: null, rendered: false, parseHTML: (dom) => dom.getAttribute("data-author") },
          time: { default: null, rendered: false, parseHTML: (dom) => dom.getAttribute("datetime") },
        }),
        parseHTML: () => spec.parseDOM,
        renderHTML: ({ mark }) => spec.toDOM!(mark, true),
      }),
    ),
  addGlobalAttributes() {
    const attribute = (kind: string) => ({
      default: null,
      keepOnSplit: false,
      parseHTML: (dom: HTMLElement) => suggestionOn(dom, kind),
      renderHTML: (attrs: Record<string, unknown>) => suggestionAttributes(kind, attrs[kind]),
    });
    return [
      { types: this.options.types, attributes: { insertion: attribute("insertion"), deletion: attribute("deletion") } },
    ];
  },
  addProseMirrorPlugins: () => [suggestingPlugin()],
  addCommands: () => ({
    suggestAs:
      (author) =>
      ({ state, dispatch }) =>
        suggestAs(author)(state, dispatch),
  }),
});

/**
 * Speeds up very long manuscripts, by not drawing paragraphs that are far from the screen.
 *
 * It is off unless you add it; `longTextPlugin` says what it gains and costs.
 */
export const LongText = Extension.create({
  name: "stetLongText",
  addProseMirrorPlugins: () => [longTextPlugin()],
  // Tiptap formats a selection with a step for every run of text, and each step copies the list of paragraphs.
  addCommands: () => ({
    setMark: (name, attributes) => (props) => {
      const { from, to } = props.tr.selection;
      if (to - from < longSelection) return commands.setMark(name, attributes)(props);
      const mark = getMarkType(name, props.state.schema).create(attributes);
      if (props.dispatch) props.tr.step(new AddMarkStep(from, to, mark)).setMeta("preventAutolink", true);
      return true;
    },
    unsetMark: (name, options) => (props) => {
      const { from, to } = props.tr.selection;
      const type = getMarkType(name, props.state.schema);
      if (to - from < longSelection || type.spec.attrs) return commands.unsetMark(name, options)(props);
      if (props.dispatch) props.tr.step(new RemoveMarkStep(from, to, type.create())).setMeta("preventAutolink", true);
      return true;
    },
  }),
});

const longSelection = 20_000;

declare module "@tiptap/core" {
  interface Commands<ReturnType> {
    stet: { undo: () => ReturnType; redo: () => ReturnType };
    stetSuggestions: { suggestAs: (author?: string) => ReturnType };
  }
}

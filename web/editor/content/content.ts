// What the editor's manuscripts can contain. docs/blocks.md lists the names.

import { Extension, Mark, markInputRule, mergeAttributes, Node, wrappingInputRule } from "@tiptap/core";
import type { Attribute, Extensions } from "@tiptap/core";
import { Code } from "@tiptap/extension-code";
import { CodeBlock } from "@tiptap/extension-code-block";
import { Link } from "@tiptap/extension-link";
import { ListItem, OrderedList, TaskItem, TaskList } from "@tiptap/extension-list";
import { Subscript } from "@tiptap/extension-subscript";
import { Superscript } from "@tiptap/extension-superscript";
import { Table, TableCell, TableHeader, TableRow } from "@tiptap/extension-table";
import { TextAlign } from "@tiptap/extension-text-align";
import { StarterKit } from "@tiptap/starter-kit";
import type { Manuscript } from "../../src/browser.js";
import { isRemote, isSafeLink } from "../../src/prosemirror/index.js";
import { lettersOf } from "../../src/prosemirror/lazy.js";
import { starterKit, Suggestions } from "../../src/tiptap.js";
import { Footnote, FootnoteReference } from "./footnotes.js";
import { StoredImage } from "./images.js";
import { LinePastes } from "./line-pastes.js";

/** Some attributes end up in a style or a class, and a co-editor can set any value. The binding ignores one that fails. */
function checked(attribute: Attribute | undefined, isAllowed: (value: unknown) => boolean): Attribute {
  return {
    ...attribute,
    validate(value) {
      if (value !== null && !isAllowed(value)) throw new RangeError(`${JSON.stringify(value)} is not allowed here`);
    },
  };
}

const plainValue = "string|number|null";

const isAlignment = (value: unknown) => ["left", "center", "right", "justify"].includes(value as string);

const Alignment = TextAlign.extend({
  addGlobalAttributes() {
    const [{ types, attributes }] = this.parent!();
    return [{ types, attributes: { textAlign: checked(attributes.textAlign, isAlignment) } }];
  },
}).configure({ types: ["heading", "paragraph"] });

/** The name of a paragraph's style in Word. It shows nothing here, but must follow a paragraph that is split or pasted. */
const WordStyle = Extension.create({
  name: "wordStyle",
  addGlobalAttributes: () => [
    {
      types: ["heading", "paragraph"],
      attributes: {
        wordStyle: {
          validate: plainValue,
          keepOnSplit: false,
          parseHTML: (dom) => dom.getAttribute("data-word-style"),
          renderHTML: ({ wordStyle }) => (wordStyle ? { "data-word-style": wordStyle } : {}),
        },
      },
    },
  ],
});

const withCheckedWidths = (cell: typeof TableCell) =>
  cell.extend({
    addAttributes() {
      const attributes = this.parent!() as Record<string, Attribute>;
      const areWidths = (value: unknown) => Array.isArray(value) && value.every((width) => typeof width === "number");
      return { ...attributes, colwidth: checked(attributes.colwidth, areWidths) };
    },
  });

/** Its plugin looks for broken tables in every run of new text. The binding has repaired those of a long text's first reading. */
const QuickTable = Table.extend({
  addProseMirrorPlugins() {
    const plugins = this.parent!();
    for (const { spec } of plugins) {
      const append = spec.appendTransaction;
      if (!append) continue;
      spec.appendTransaction = (all, old, state) => {
        const isFirstReading = old.doc.content.size <= 2 && all.every(isRemote);
        return isFirstReading && state.doc.children.some(lettersOf) ? null : append(all, old, state);
      };
    }
    return plugins;
  },
});

const CheckedCodeBlock = CodeBlock.extend({
  addAttributes() {
    const { language } = this.parent!() as Record<string, Attribute>;
    return { language: checked(language, (value) => typeof value === "string" && !/\s/.test(value)) };
  },
});

const PlainLink = Link.extend({
  addAttributes: () => ({
    href: { default: null, parseHTML: (dom) => dom.getAttribute("href") },
    title: { validate: plainValue },
  }),
}).configure({ openOnClick: false, isAllowedUri: isSafeLink, defaultProtocol: "https", linkOnPaste: true });

const SmallCaps = Mark.create({
  name: "smallCaps",
  parseHTML: () =>
    ["font-variant", "font-variant-caps"].map((style) => ({
      style,
      getAttrs: (value) => value.includes("small-caps") && null,
    })),
  renderHTML: () => ["span", { style: "font-variant: small-caps" }, 0],
});

const Mention = Node.create({
  name: "mention",
  group: "inline",
  inline: true,
  atom: true,
  addAttributes: () => ({
    id: {
      validate: plainValue,
      parseHTML: (dom) => dom.getAttribute("data-id"),
      renderHTML: ({ id }) => ({ "data-id": id }),
    },
    label: {
      validate: plainValue,
      parseHTML: (dom) => dom.getAttribute("data-label") ?? dom.textContent.replace(/^@/, ""),
      renderHTML: ({ label }) => ({ "data-label": label }),
    },
  }),
  parseHTML: () => [{ tag: 'span[data-type="mention"]' }],
  renderText: ({ node }) => `@${node.attrs.label ?? node.attrs.id}`,
  renderHTML: ({ node, HTMLAttributes }) => [
    "span",
    mergeAttributes({ "data-type": "mention" }, HTMLAttributes),
    `@${node.attrs.label ?? node.attrs.id}`,
  ],
});

/** Tiptap's own version turns a pasted line that starts with any number or letter and a full stop into a list. */
const NumberedList = OrderedList.extend({ addProseMirrorPlugins: () => [] });

/**
 * Markdown's shortcuts, but only those that prose does not trip by accident. Tiptap's own would make a list of
 * "1984. That was the year" and of "* * *", and take the asterisks out of "5 * 3 * 2".
 */
const Shortcuts = Extension.create({
  name: "shortcuts",
  addInputRules() {
    const { nodes, marks } = this.editor.schema;
    return [
      wrappingInputRule({ find: /^1\. $/, type: nodes.orderedList, joinPredicate: () => false }),
      wrappingInputRule({ find: /^- $/, type: nodes.bulletList }),
      markInputRule({ find: /(?:^|\s)(\*\*([^*\s](?:[^*]*[^*\s])?)\*\*)$/, type: marks.bold }),
      markInputRule({ find: /(?:^|\s)(\*([^*\s](?:[^*]*[^*\s])?)\*)$/, type: marks.italic }),
      markInputRule({ find: /(?:^|\s)(`([^`\s](?:[^`]*[^`\s])?)`)$/, type: marks.code }),
    ];
  },
});

/** Options for the editor. What is pasted is never taken for Markdown. */
export const rules = {
  enableInputRules: ["shortcuts", "heading", "blockquote", "codeBlock", "horizontalRule", "taskItem"],
  enablePasteRules: ["link"],
};

export function content(manuscript?: Manuscript): Extensions {
  return [
    StarterKit.configure({
      ...starterKit,
      link: false,
      code: false,
      codeBlock: false,
      orderedList: false,
      listItem: false,
    }),
    ...[PlainLink, Code.extend({ excludes: "" }), SmallCaps],
    ...[
      Superscript.extend({ excludes: "superscript subscript" }),
      Subscript.extend({ excludes: "superscript subscript" }),
    ],
    ...[CheckedCodeBlock, NumberedList, TaskList, Alignment, WordStyle, Shortcuts, LinePastes],
    // An item may start with any block, so that one writer's heading and another's list can both show.
    ...[ListItem, TaskItem.configure({ nested: true })].map((item) => item.extend({ content: "block+" })),
    ...[QuickTable, TableRow, withCheckedWidths(TableCell), withCheckedWidths(TableHeader)],
    ...[StoredImage.configure({ manuscript }), Mention, FootnoteReference, Footnote.configure({ manuscript })],
    Suggestions,
  ];
}

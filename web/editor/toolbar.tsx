import type { ChainedCommands, Editor } from "@tiptap/core";
import {
  ALargeSmall,
  AlignCenter,
  AlignJustify,
  AlignLeft,
  AlignRight,
  Asterisk,
  Bold,
  Code,
  Ellipsis,
  ExternalLink,
  Heading1,
  Heading2,
  Heading3,
  ImagePlus,
  Italic,
  Link,
  List,
  ListOrdered,
  ListTodo,
  MessageSquarePlus,
  Redo2,
  Strikethrough,
  Subscript,
  Superscript,
  Table,
  TextQuote,
  Underline,
  Undo2,
  type IconNode,
} from "lucide";
import type { ComponentChildren } from "preact";
import { useLayoutEffect, useState } from "preact/hooks";
import { NodeSelection } from "prosemirror-state";
import type { Manuscript } from "../src/browser.js";
import { isSafeLink } from "../src/prosemirror/index.js";
import { shortcutLetter } from "../src/prosemirror/keys.js";
import { addFootnote } from "./content/footnotes.js";
import { chooseImages } from "./content/images.js";
import { TableBar } from "./table-bar.js";
import { Icon, listen, Prompt, Tool, useRefresh } from "./ui.js";

type Toggle = [
  icon: IconNode,
  label: string,
  keys: string,
  type: string,
  run: (chain: ChainedCommands) => ChainedCommands,
  attrs?: object,
];

const heading = (icon: IconNode, level: 1 | 2 | 3): Toggle => [
  icon,
  `Heading ${level}`,
  `Alt+${level}`,
  "heading",
  (c) => c.toggleHeading({ level }),
  { level },
];

const groups: Toggle[][] = [
  [
    [Bold, "Bold", "B", "bold", (c) => c.toggleBold()],
    [Italic, "Italic", "I", "italic", (c) => c.toggleItalic()],
    [Underline, "Underline", "U", "underline", (c) => c.toggleUnderline()],
    [Strikethrough, "Strike through", "Shift+S", "strike", (c) => c.toggleStrike()],
    [Code, "Code", "E", "code", (c) => c.toggleCode()],
    [Superscript, "Superscript", ".", "superscript", (c) => c.toggleSuperscript()],
    [Subscript, "Subscript", ",", "subscript", (c) => c.toggleSubscript()],
    [ALargeSmall, "Small capitals", "", "smallCaps", (c) => c.toggleMark("smallCaps")],
  ],
  [heading(Heading1, 1), heading(Heading2, 2), heading(Heading3, 3)],
  [
    [List, "Bulleted list", "Shift+8", "bulletList", (c) => c.toggleBulletList()],
    [ListOrdered, "Numbered list", "Shift+7", "orderedList", (c) => c.toggleOrderedList()],
    [ListTodo, "Task list", "Shift+9", "taskList", (c) => c.toggleTaskList()],
    [TextQuote, "Quotation", "Shift+B", "blockquote", (c) => c.toggleBlockquote()],
  ],
];

const alignments: [icon: IconNode, label: string, keys: string, value: string | null][] = [
  [AlignLeft, "Align left", "Shift+L", null],
  [AlignCenter, "Centre", "Shift+E", "center"],
  [AlignRight, "Align right", "Shift+R", "right"],
  [AlignJustify, "Justify", "Shift+J", "justify"],
];

export function onEditor(editor: Editor, listener: () => void): () => void {
  editor.on("transaction", listener);
  return () => void editor.off("transaction", listener);
}

/** Text that cannot be edited never has the focus, so the keys for it come to the page, unless a field or dialog has them. */
const isForText = ({ target }: KeyboardEvent) =>
  !(target instanceof Element && target.closest("input, textarea, select, dialog, .comparison"));

/** Undoes or redoes, if a key asks for that and nothing has answered it yet. */
export function undoByKey(doc: Manuscript, event: KeyboardEvent): boolean {
  const letter = event.altKey || event.defaultPrevented ? "" : shortcutLetter(event);
  if (letter !== "z" && letter !== "y") return false;
  event.preventDefault();
  void (letter === "y" || event.shiftKey ? doc.redo() : doc.undo());
  return true;
}

/** What people mean by an address that they type without its scheme. */
function addressFor(typed: string): string {
  if (/^([a-z][a-z0-9+.-]*:(?!\d)|(mailto|tel):|[#/]|$)/i.test(typed)) return typed;
  if (/^[^\s/:@]+@[^\s/:@]+$/.test(typed)) return `mailto:${typed}`;
  return /^\+[\d ()-]{6,}$/.test(typed) ? `tel:${typed.replace(/[ ()]/g, "")}` : `https://${typed}`;
}

interface Props {
  editor: Editor;
  doc: Manuscript;
  onComment(): void;
  /** They come first, for those who may edit. */
  children: ComponentChildren;
}

export function Toolbar({ editor, doc, onComment, children }: Props) {
  useRefresh((refresh) => [onEditor(editor, refresh), doc.on("status", refresh)], [editor], 150);
  const [linking, setLinking] = useState(false);
  const [unfolded, setUnfolded] = useState(false);
  const [describing, setDescribing] = useState(false);
  useLayoutEffect(
    () =>
      listen(window, "keydown", (event: KeyboardEvent) => {
        if (doc.readOnly || !isForText(event) || undoByKey(doc, event)) return;
        const letter = shortcutLetter(event);
        if (letter === "k" && !event.altKey && doc.editable) setLinking(true);
        else if (letter === "m" && event.altKey) onComment();
        else if (letter !== "s") return; // there is nothing to save, and no need for the browser's dialog
        event.preventDefault();
      }),
    [editor, onComment],
  );
  if (doc.readOnly) return null;
  const commentTool = (
    <Tool
      icon={MessageSquarePlus}
      label="Comment"
      keys="Alt+M"
      disabled={editor.state.selection.empty}
      onClick={onComment}
    />
  );
  if (!doc.editable)
    return (
      <div class="toolbar" role="toolbar" aria-label="Commenting">
        {commentTool}
      </div>
    );

  const { empty, from, to } = editor.state.selection;
  const small = to - from < 20_000; // looking through a whole selected book would take too long
  const href = small ? editor.getAttributes("link").href : undefined;
  const alignment = editor.state.selection.$head.parent.attrs.textAlign;
  const image = editor.state.selection instanceof NodeSelection && editor.isActive("image");
  const setLink = (typed: string) => {
    const url = addressFor(typed);
    if (url && !isSafeLink(url)) return "A link must start with https:, http:, mailto: or tel:.";
    const chain = editor.chain().focus();
    if (!url) chain.unsetLink().run();
    else if (empty && !href)
      chain.insertContent({ type: "text", text: typed, marks: [{ type: "link", attrs: { href: url } }] }).run();
    else chain.extendMarkRange("link").setLink({ href: url }).run();
  };
  return (
    <div class={`toolbar ${unfolded ? "unfolded" : ""}`} role="toolbar" aria-label="Formatting">
      {children}
      <hr />
      <Tool icon={Undo2} label="Undo" keys="Z" disabled={!doc.status.canUndo} onClick={() => doc.undo()} />
      <Tool icon={Redo2} label="Redo" keys="Shift+Z" disabled={!doc.status.canRedo} onClick={() => doc.redo()} />
      <hr />
      <Tool icon={Link} label="Link" keys="K" on={!!href} onClick={() => setLinking(true)} />
      {commentTool}
      {groups.map((group) => (
        <>
          <hr />
          {group.map(([icon, label, keys, type, run, attrs]) => (
            <Tool
              icon={icon}
              label={label}
              keys={keys}
              on={small && editor.isActive(type, attrs)}
              onClick={() => run(editor.chain().focus()).run()}
            />
          ))}
        </>
      ))}
      <hr />
      {alignments.map(([icon, label, keys, value]) => (
        <Tool
          icon={icon}
          label={label}
          keys={keys}
          on={value !== null && value === alignment}
          onClick={() => (value ? editor.chain().setTextAlign(value) : editor.chain().unsetTextAlign()).focus().run()}
        />
      ))}
      <hr />
      <Tool icon={Table} label="Table" onClick={() => editor.chain().focus().insertTable().run()} />
      <Tool icon={ImagePlus} label="Image" onClick={() => chooseImages(editor, doc)} />
      <Tool icon={Asterisk} label="Footnote" keys="Alt+F" onClick={() => addFootnote(editor)} />
      <Tool icon={Ellipsis} label="All tools" class="more" on={unfolded} onClick={() => setUnfolded(!unfolded)} />
      {/* These float over the page, so that the text does not move when they appear. */}
      <div class="floating">
        {isSafeLink(href) && (
          <a class="follow" href={href} target="_blank" rel="noopener noreferrer">
            <span>{href}</span> <Icon of={ExternalLink} />
          </a>
        )}
        {image ? (
          <div class="actions">
            <button onClick={() => setDescribing(true)}>Describe this image</button>
          </div>
        ) : (
          small && editor.isActive("table") && <TableBar editor={editor} />
        )}
      </div>
      {describing && (
        <Prompt
          title="Image"
          label="What it shows, for those who cannot see it"
          value={editor.getAttributes("image").alt ?? ""}
          action="Apply"
          onSubmit={(alt) =>
            void editor
              .chain()
              .focus()
              .updateAttributes("image", { alt: alt || null })
              .run()
          }
          onClose={() => setDescribing(false)}
        />
      )}
      {linking && (
        <Prompt
          title="Link"
          label="Address (leave it empty to remove the link)"
          value={href}
          action="Apply"
          onSubmit={setLink}
          onClose={() => setLinking(false)}
        />
      )}
    </div>
  );
}

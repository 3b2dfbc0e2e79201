// Pairs of edits that two writers make while apart, and what they would expect to find when they meet.

import { joinBackward, setBlockType, splitBlock, toggleMark, wrapIn } from "prosemirror-commands";
import { liftListItem, sinkListItem, splitListItem, wrapInList } from "prosemirror-schema-list";
import { TextSelection } from "prosemirror-state";
import { addColumnAfter, addRowAfter, deleteColumn, deleteRow, goToNextCell } from "prosemirror-tables";
import { CellSelection, mergeCells, moveTableColumn, moveTableRow } from "prosemirror-tables";

/** Documents are written as `h1(Title) ul(li(p(one)))`, with bold as `*word*`. */
const tags = {
  ...{ p: "paragraph", h1: "heading", quote: "blockquote", ul: "bullet_list", ol: "ordered_list", li: "list_item" },
  ...{ table: "table", tr: "table_row", td: "table_cell" },
};

export function parse(schema, source) {
  const open = [[]];
  for (const [, tag, text, close] of source.matchAll(/(\w+)\((?:(?<=\b(?:p|h1)\()([^)]*))?|(\))/g)) {
    if (!close) open.push([tag, ...(text ? [schema.text(text)] : [])]);
    else {
      const [tag, ...content] = open.pop();
      open.at(-1).push(schema.node(tags[tag], null, content));
    }
  }
  return schema.node("doc", null, open[0]);
}

export function print(node) {
  if (node.isText) return node.marks.length > 0 ? `*${node.text}*` : node.text;
  const content = node.children.map(print).join(node.isTextblock ? "" : " ");
  const tag = Object.keys(tags).find((tag) => tags[tag] === node.type.name) ?? node.type.name;
  return node.type.name === "doc" ? content : `${tag}(${content})`;
}

function find(doc, words) {
  let found;
  doc.descendants((node, pos) => {
    if (node.isTextblock && node.textContent.includes(words)) found ??= pos + 1 + node.textContent.indexOf(words);
  });
  return found;
}

const selecting = (words, from, to) => (view) => {
  const { doc, tr } = view.state;
  view.dispatch(tr.setSelection(TextSelection.create(doc, find(doc, words) + from, find(doc, words) + to)));
};
const before = (words) => selecting(words, 0, 0);
const after = (words) => selecting(words, words.length, words.length);
const select = (words) => selecting(words, 0, words.length);

const type = (text) => Object.assign((view) => view.dispatch(view.state.tr.insertText(text)), { typed: text.trim() });

const command = (make) => (view) => {
  if (!make({ ...view.state.schema.nodes, ...view.state.schema.marks })(view.state, view.dispatch)) {
    throw new Error("a command did not apply");
  }
};
const enter = command(() => splitBlock);
const backspace = command(() => joinBackward);
const heading = command((types) => setBlockType(types.heading, { level: 1 }));
const paragraph = command((types) => setBlockType(types.paragraph));
const quote = command((types) => wrapIn(types.blockquote));
const bullets = command((types) => wrapInList(types.bullet_list));
const newItem = command((types) => splitListItem(types.list_item));
const indent = command((types) => sinkListItem(types.list_item));
const outdent = command((types) => liftListItem(types.list_item));
const bold = command((types) => toggleMark(types.strong));
const [addRow, addColumn, removeRow, removeColumn] = [addRowAfter, addColumnAfter, deleteRow, deleteColumn].map(
  (each) => command(() => each),
);
const nextCell = command(() => goToNextCell(1));

/** Deletes the node so many levels above the cursor's block. */
const remove = (levels) => (view) => {
  const { $from } = view.state.selection;
  view.dispatch(view.state.tr.delete($from.before($from.depth - levels), $from.after($from.depth - levels)));
};

// The clipboard and the mouse, as the transactions that prosemirror-view makes of them.
let clipboard;
const cut = (view) => {
  clipboard = view.state.selection.content();
  view.dispatch(view.state.tr.deleteSelection().setMeta("uiEvent", "cut"));
};
const paste = (view) => view.dispatch(view.state.tr.replaceSelection(clipboard).setMeta("uiEvent", "paste"));
const dragAfter = (words) => (view) => {
  const { doc, selection, tr } = view.state;
  const to = tr.deleteSelection().mapping.map(find(doc, words) + words.length);
  view.dispatch(tr.replaceRange(to, to, selection.content()).setMeta("uiEvent", "drop"));
};

/** Selects from the start of some words to the start of others. */
const from = (first, next) => (view) => {
  const { doc, tr } = view.state;
  view.dispatch(tr.setSelection(TextSelection.create(doc, find(doc, first), find(doc, next))));
};
const [moveRow, moveColumn] = [moveTableRow, moveTableColumn].map((move) => command(() => move({ from: 0, to: 1 })));
const merge = (first, last) => (view) => {
  const { doc, tr } = view.state;
  view.dispatch(tr.setSelection(CellSelection.create(doc, find(doc, first) - 2, find(doc, last) - 2)));
  command(() => mergeCells)(view);
};
const erase = (view) => view.dispatch(view.state.tr.deleteSelection());

/** Each binding's own; see systems.mjs. */
const undo = (view) => view.props.undo(view.state, view.dispatch);

const three = "p(One) p(Two) p(Three) p(End)";
const two = "p(Title) p(Body)";
const list = "ul(li(p(one)) li(p(two)) li(p(three)))";
const row = (...cells) => `tr(${cells.map((text) => `td(p(${text}))`).join(" ")})`;
const table = (...rows) => `table(${rows.map((cells) => row(...cells)).join(" ")})`;
const grid = table(["a1", "b1"], ["a2", "b2"]);

/** Each is: a name, the start, Ann's edits, Ben's edits, and the right results. With none, any that keeps the typing is right. */
export const cases = [
  [
    "heading / Enter at its end, type",
    two,
    [after("Title"), heading],
    [after("Title"), enter, type("BEN")],
    "h1(Title) p(BEN) p(Body)",
  ],
  [
    "heading / Enter at its start, type above",
    two,
    [after("Body"), heading],
    [before("Body"), enter, selecting("Body", -2, -2), type("BEN")],
    "p(Title) p(BEN) h1(Body)",
  ],
  ["heading / type in it", two, [after("Title"), heading], [after("Ti"), type("BEN")], "h1(TiBENtle) p(Body)"],
  [
    "heading / split it",
    two,
    [after("Title"), heading],
    [after("Ti"), enter],
    "h1(Ti) p(tle) p(Body)",
    "h1(Ti) h1(tle) p(Body)",
  ],
  ["heading / quote it", two, [after("Title"), heading], [after("Title"), quote], "quote(h1(Title)) p(Body)"],
  ["heading / heading", two, [after("Title"), heading], [after("Title"), heading], "h1(Title) p(Body)"],
  [
    "heading to paragraph / type in it",
    "h1(Title) p(Body)",
    [after("Title"), paragraph],
    [after("Title"), type(" BEN")],
    "p(Title BEN) p(Body)",
  ],
  [
    "bold a paragraph / Enter at its end, type",
    two,
    [select("Title"), bold],
    [after("Title"), enter, type("BEN")],
    "p(*Title*) p(BEN) p(Body)",
  ],
  [
    "bold two paragraphs / new paragraph between",
    two,
    [selecting("Title", 0, 11), bold],
    [after("Title"), enter, type("BEN")],
    "p(*Title*) p(BEN) p(*Body*)",
  ],
  [
    "split / type in the second half",
    "p(one two)",
    [after("one"), enter],
    [after("tw"), type("BEN")],
    "p(one) p( twBENo)",
  ],
  [
    "split / split elsewhere",
    "p(one two three)",
    [after("one"), enter],
    [after("two"), enter],
    "p(one) p( two) p( three)",
  ],
  ["split / bold across it", "p(one two)", [after("one"), enter], [select("ne tw"), bold], "p(o*ne*) p(* tw*o)"],
  ["join / type in the second", two, [before("Body"), backspace], [after("Bo"), type("BEN")], "p(TitleBoBENdy)"],
  ["join / join", two, [before("Body"), backspace], [before("Body"), backspace], "p(TitleBody)"],
  [
    "new paragraph / new paragraph",
    two,
    [after("Title"), enter, type("ANN")],
    [after("Title"), enter, heading, type("BEN")],
    "p(Title) p(ANN) h1(BEN) p(Body)",
    "p(Title) h1(BEN) p(ANN) p(Body)",
  ],
  [
    "type at the end / new paragraph there",
    two,
    [after("Title"), type(" ANN")],
    [after("Title"), enter, type("BEN")],
    "p(Title ANN) p(BEN) p(Body)",
  ],
  ["delete a paragraph / type in it", two, [after("Body"), remove(0)], [after("Bo"), type("BEN")]],
  ["quote / type in it", two, [after("Body"), quote], [after("Bo"), type("BEN")], "p(Title) quote(p(BoBENdy))"],
  [
    "make a list / type in it",
    two,
    [after("Body"), bullets],
    [after("Bo"), type("BEN")],
    "p(Title) ul(li(p(BoBENdy)))",
  ],
  [
    "make a list / Enter at its end, type",
    two,
    [after("Title"), bullets],
    [after("Title"), enter, type("BEN")],
    "ul(li(p(Title))) p(BEN) p(Body)",
  ],
  [
    "indent an item / type in it",
    list,
    [after("two"), indent],
    [after("tw"), type("BEN")],
    "ul(li(p(one) ul(li(p(twBENo)))) li(p(three)))",
  ],
  [
    "lift an item out / type in the next",
    list,
    [after("two"), outdent],
    [after("thr"), type("BEN")],
    "ul(li(p(one))) p(two) ul(li(p(thrBENee)))",
  ],
  [
    "new item / new item",
    list,
    [after("one"), newItem, type("ANN")],
    [after("two"), newItem, type("BEN")],
    "ul(li(p(one)) li(p(ANN)) li(p(two)) li(p(BEN)) li(p(three)))",
  ],
  ["delete an item / type in it", list, [after("two"), remove(1)], [after("tw"), type("BEN")]],
  [
    "add a row / type in the cell before it",
    grid,
    [after("b1"), addRow],
    [after("b1"), type("BEN")],
    table(["a1", "b1BEN"], ["", ""], ["a2", "b2"]),
  ],
  [
    "add a column / type in the cell before it",
    grid,
    [after("a1"), addColumn],
    [after("a1"), type("BEN")],
    table(["a1BEN", "", "b1"], ["a2", "", "b2"]),
  ],
  [
    "add a column / add and fill a row",
    grid,
    [after("a1"), addColumn],
    [after("b1"), addRow, nextCell, type("X"), nextCell, type("Y")],
    table(["a1", "", "b1"], ["X", "", "Y"], ["a2", "", "b2"]),
  ],
  ["delete a row / type in it", grid, [after("a2"), removeRow], [after("a2"), type("BEN")]],
  ["delete a column / type in it", grid, [after("b1"), removeColumn], [after("b2"), type("BEN")]],
  [
    "cut and paste a paragraph / type in it",
    three,
    [from("One", "Two"), cut, before("End"), paste],
    [after("On"), type("BEN")],
    "p(Two) p(Three) p(OnBENe) p(End)",
  ],
  [
    "drag words / type in them",
    "p(Red green blue)",
    [select("Red "), dragAfter("green ")],
    [after("Re"), type("BEN")],
    "p(green ReBENd blue)",
  ],
  [
    "move a row / type in it",
    grid,
    [after("a1"), moveRow],
    [after("b1"), type("BEN")],
    table(["a2", "b2"], ["a1", "b1BEN"]),
  ],
  [
    "move a column / type in it",
    grid,
    [after("a1"), moveColumn],
    [after("a2"), type("BEN")],
    table(["b1", "a1"], ["b2", "a2BEN"]),
  ],
  [
    "merge cells / type in the second",
    grid,
    [merge("a1", "a2")],
    [after("a2"), type("BEN")],
    `table(tr(td(p(a1) p(a2BEN)) td(p(b1))) ${row("b2")})`,
  ],
  [
    "delete a paragraph and undo / type in it",
    three,
    [from("Two", "Three"), erase, undo],
    [after("Tw"), type("BEN")],
    "p(One) p(TwBENo) p(Three) p(End)",
  ],
];

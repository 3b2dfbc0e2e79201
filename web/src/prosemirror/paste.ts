// ProseMirror silently drops whatever a paste has and the schema lacks. This finds out what that will be.

import { DOMParser as SchemaParser, type Schema, type TagParseRule } from "prosemirror-model";
import type { Transaction } from "prosemirror-state";

/** Elements that mean something to a reader. The rest, such as `div` and `span`, only arrange their content. */
const meaningful: [selector: string, what: string][] = [
  ["img, picture:not(:has(img))", "images"],
  ["svg, canvas", "drawings"],
  ["video, audio", "video or sound"],
  ["iframe, object, embed", "embedded pages"],
  ["math", "the layout of formulas"],
  ["input:not([type=hidden]), select, textarea", "form fields"],
  ["table", "the layout of tables"],
  ["ul, ol", "list markers"],
  ["h1, h2, h3, h4, h5, h6", "heading styles"],
  ["blockquote", "quotation styles"],
  ["details", "folding sections"],
  ["hr", "rules"],
  ["a[href]", "links"],
  ["b:not([style]), strong, i, em, u, s, del, ins, code", "emphasis"],
  ["sup, sub", "superscript or subscript"],
  ["mark", "highlighting"],
  ["ruby", "the position of ruby text"],
];

/** A browser copies the page's own colour and font with any text, so these count only if they vary. */
const styles: [property: string, what: string][] = [
  ["color", "text colours"],
  ["background-color", "highlighting"],
  ["font-family", "fonts"],
  ["font-size", "font sizes"],
];

/** Names what some HTML has that a schema cannot hold. */
export function lostInPaste(schema: Schema, html: string): string[] {
  const { body } = new DOMParser().parseFromString(html, "text/html");
  const rules = SchemaParser.fromSchema(schema).rules.filter((rule) => rule.tag && !rule.ignore) as TagParseRule[];
  const lost = new Set<string>();
  const values = styles.map(() => new Set<string>());

  const visit = (element: HTMLElement) => {
    const rule = rules.find((rule) => element.matches(rule.tag) && rule.getAttrs?.(element) !== false);
    const what = rule ? undefined : meaningful.find(([selector]) => element.matches(selector))?.[1];
    // A task's box is drawn beside its text, and the item keeps whether it is ticked.
    const isTaskBox = element.matches("li[data-checked] input");
    if (what && !isTaskBox) lost.add(what);
    if (rule?.node && schema.nodes[rule.node].isAtom) return;
    if (!element.closest("a, h1, h2, h3, h4, h5, h6, pre, code, sup, sub")) {
      styles.forEach(([property], i) => values[i].add(element.style?.getPropertyValue(property) ?? ""));
    }
    for (const child of element.children) visit(child as HTMLElement);
  };
  visit(body);

  // Which styles the schema keeps cannot be read off its rules. It is taken to keep them if it has a mark for that.
  styles.forEach(([property, what], i) => {
    const attribute = property.replace(/-(.)/, (_, letter) => letter.toUpperCase());
    const isKept = Object.values(schema.marks).some(({ spec }) => spec.attrs && attribute in spec.attrs);
    values[i].delete("");
    if (values[i].size > 1 && !isKept) lost.add(what);
  });
  return [...lost];
}

/**
 * ProseMirror drops a line break that ends a pasted paragraph, since web pages use those as padding. In what an editor has
 * copied they are content, so this puts an empty comment after each.
 */
export function keepingLineBreaks(html: string): string {
  if (!html.includes(" data-pm-slice=")) return html;
  return html.replace(/<(\w+)(?!\w)(?:"[^"]*"|[^"<>])*>/g, (tag, name) => (name === "br" ? `${tag}<!---->` : tag));
}

export const isPaste = (tr: Transaction): boolean => tr.getMeta("uiEvent") === "paste";

export const isDrop = (tr: Transaction): boolean => tr.getMeta("uiEvent") === "drop";

export const isCut = (tr: Transaction): boolean => tr.getMeta("uiEvent") === "cut";

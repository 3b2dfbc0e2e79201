// A document as one line. Blocks are parted by "/" and cells by "|". A row is [a|b], an item •a, a note (1:words) and its
// reference ^1. Marks are [+inserted+], [-struck-], *bold*, {commented} and <linked>.

import type { JSONContent } from "@tiptap/core";

const signs: Record<string, string[]> = {
  insertion: ["[+", "+]"],
  deletion: ["[-", "-]"],
  bold: ["*", "*"],
  comment: ["{", "}"],
  link: ["<", ">"],
};

export function drawn(doc: JSONContent): string {
  const cited = (node: JSONContent): unknown[] =>
    node.type === "footnoteReference" ? [node.attrs!.id] : (node.content ?? []).flatMap(cited);
  const ids = [...new Set(cited(doc))];
  const draw = ({ type, text, attrs, marks = [], content = [] }: JSONContent): string => {
    const [parts, number] = [content.map(draw), ids.indexOf(attrs?.id) + 1 || "?"];
    const inline = { text, footnoteReference: `^${number}`, image: "▣" }[type!];
    if (inline) return marks.reduce((inner, mark) => signs[mark.type]?.join(inner) ?? inner, inline);
    const shapes: Record<string, string> = {
      paragraph: parts.join(""),
      heading: `#${parts.join("")}`,
      codeBlock: `\`${parts.join("")}\``,
      table: parts.join(""),
      tableRow: `[${parts.join("|")}]`,
      listItem: `•${parts.join("/")}`,
      footnote: `(${number}:${parts.join("/")})`,
    };
    return shapes[type!] ?? parts.join("/");
  };
  return draw(doc);
}

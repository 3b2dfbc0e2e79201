import { Fragment, type Mark } from "prosemirror-model";
import { runsScript } from "../script-links.js";

function schemeOf(href: unknown): string | undefined {
  if (typeof href !== "string") return undefined;
  try {
    return /^https?:/.exec(href)?.[0] ?? new URL(href, "https://relative.invalid").protocol;
  } catch {
    return undefined;
  }
}

/** Reports whether a link is to a web page, an e-mail address or a telephone number. */
export const isSafeLink = (href: unknown): href is string => /^(https?|mailto|tel):$/.test(schemeOf(href) ?? "");

/** Reports whether following a link could run a script. The binding neither shows nor stores such a link. */
export const mayRunScript = (href: unknown): boolean => runsScript(schemeOf(href) ?? "javascript:");

export const isScriptLink = ({ type, attrs }: Mark): boolean =>
  type.name === "link" && "href" in attrs && mayRunScript(attrs.href);

/** Takes such links off an inline node's content, which a co-editor writes as one value that nothing else has checked. */
export function withoutScriptLinks(content: Fragment): Fragment {
  const nodes = content.content.map((node) => {
    const safe = node.mark(node.marks.filter((mark) => !isScriptLink(mark)));
    return node.isLeaf ? safe : safe.copy(withoutScriptLinks(node.content));
  });
  return Fragment.fromArray(nodes);
}

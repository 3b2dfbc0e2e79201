// Any co-editor can store a link that runs a script. This keeps those out of what an application reads.
// It must agree with internal/links in Go; testdata/script-links.json has the cases of both.

import { applyFormat, Builder, marksIn, type Delta, type Op, type Value } from "./delta.js";

/** Browsers skip spaces and controls before a scheme, and some within it. A list would be made a string. */
export const runsScript = (address: unknown): boolean =>
  Array.isArray(address)
    ? address.some(runsScript)
    : typeof address === "string" &&
      /^[^!-\uffff]*(javascript|vbscript|data|blob):/i.test(address.replace(/[\t\n\r]/g, ""));

/** Returns some JSON without each `href` that runs a script; or null if it is itself such an address, or is too deep to read. */
function safeJSON(json: string, isAddress: boolean): string | null {
  let isChanged = false;
  try {
    const value: unknown = JSON.parse(json, (name, item) =>
      name === "href" && runsScript(item) ? void (isChanged = true) : item,
    );
    if (isAddress && runsScript(value)) return null;
    return isChanged ? JSON.stringify(value) : json;
  } catch (error) {
    return error instanceof SyntaxError ? json : null;
  }
}

/** Returns the value that a mark reads as, or null if it is left out. docs/blocks.md says where marks hold JSON. */
function safeValue(type: string, name: string, value: Value): Value | null {
  const isAddress = type === "link" || type.endsWith(".href");
  if (isAddress && runsScript([name, value])) return null;
  if (name.includes("{") && safeJSON(name, false) !== name) return null;
  if (typeof value !== "string") return value;
  const prefix = value.startsWith("json:") ? "json:" : "";
  if (!prefix && !type.includes(".#")) return value;
  const json = value.slice(prefix.length);
  const safe = safeJSON(json, isAddress);
  return safe === json ? value : safe && `json:${safe}`;
}

function safeOp(op: Op): Op {
  let { attributes } = op;
  for (const { type, name, value } of marksIn(attributes)) {
    const safe = value === null ? null : safeValue(type, name, value);
    if (safe !== value)
      attributes = applyFormat(attributes, { [type]: { [name]: safe } }, op.insert ? "insert" : "retain");
  }
  return attributes === op.attributes ? op : { ...op, attributes };
}

/** Returns a text or a patch without such links. Where a patch sets one, it removes the link that was there. */
export function withoutScripts(delta: Delta): Delta {
  const safe = delta.map(safeOp);
  return safe.every((op, i) => op === delta[i]) ? delta : new Builder().concat(safe).done();
}

/**
 * Brings a Yjs document into Stet, with its structure and formatting but not its history.
 *
 *     const { lost } = await importYjs(ydoc.getXmlFragment("default"), { url, token, name: "novel" });
 *
 * @module
 */

import * as Y from "yjs";
import { maxImageBytes, prefix, sourceOf, typeOf } from "../images/source.js";
import { fetchApi } from "../api.js";
import { pathOf } from "../paths.js";
import { storedNames } from "../prosemirror/names.js";
import { readText } from "./text.js";
import { descendants, Losses, type TreeNode } from "./tree.js";
import { noGuesses, readFragment, type Guesses, type SchemaFacts } from "./xml.js";

export type { Guesses, SchemaFacts };

export interface ImportOptions extends SchemaFacts {
  /** The server, such as `https://stet.example.org`. */
  url: string;
  /** An access token that may write the manuscript. */
  token: string;
  /** The manuscript, which is created if there is none. */
  name: string;
  /**
   * Replace the manuscript's text if it has some already, and accept a document that has none.
   *
   * It is off so that a repeated or mistaken import destroys no text. Turn it on to import a document again. The gain
   * was not measured. No journal entry covers it; journal/adoption.md has the import itself.
   */
  force?: boolean;
  /**
   * Without `schema`, guess what the document leaves open instead of refusing it.
   *
   * It is off because an editor does not show what was guessed wrongly, so struck words can read as text. Turn it on once
   * you have checked the guesses that the refusal lists. See journal/bugs/TW2-a-yjs-import-hid-a-schemas-own-marks.md.
   */
  guess?: boolean;
}

export interface Imported {
  /** The manuscript's characters now. */
  length: number;
  /** What the document had that could not be kept. Show it to somebody. */
  lost: string[];
  /** With `guess`, what had to be guessed. If one is wrong, import again with `schema` and `force`. */
  guessed: Guesses;
}

/** Imports the XML fragment of y-prosemirror or Tiptap, or a Y.Text that is plain or Quill's. Repeating it is safe. */
export async function importYjs(source: Y.XmlFragment | Y.Text, options: ImportOptions): Promise<Imported> {
  if (!(source instanceof Y.AbstractType))
    throw new Error("stet: give a Y.XmlFragment or Y.Text, from one copy of Yjs");
  const store = source.doc?.store;
  if (store?.pendingStructs || store?.pendingDs)
    throw new Error("stet: the Yjs document has updates that depend on missing ones, so some of its text is unknown");

  const lost = new Losses();
  const [doc, guessed] =
    source instanceof Y.Text ? [readText(source, lost), noGuesses()] : readFragment(source, options, lost);
  if (!options.guess) refuseAny(guessed);
  const images = await takeOutImages(doc);
  dropOversizedAttributes(doc, lost);

  if (images.size > 0) await put(options, "", undefined, [alreadyExists]);
  for (const [src, bytes] of images) await put(options, `/images/${src.slice(prefix.length)}`, bytes);
  const response = await put(
    options,
    `/content?format=prosemirror&force=${!!options.force}`,
    JSON.stringify({ ...doc, stetNames: true }),
  );
  const result: Imported = await response.json();
  return { length: result.length, lost: [...lost.lines(), ...result.lost], guessed };
}

function refuseAny({ overlapping, inline, renamed }: Guesses): void {
  const open = [
    ...overlapping.map((mark) => `"${mark}" does not overlap`),
    ...inline.map((node) => `"${node}" is not inline`),
    ...renamed.map((type) => `it has no "${storedNames.get(type)}" besides "${type}"`),
  ];
  if (open.length === 0) return;
  throw new Error(
    "stet: nothing was imported, since Yjs does not record the schema. Give yours (--schema), " +
      `or use guess (--guess) if all of this is true of it: ${open.join("; ")}`,
  );
}

const alreadyExists = 409;
const hasOtherText = 428;

async function put({ url, token, name }: ImportOptions, path: string, body?: BodyInit, harmless: number[] = []) {
  const headers = { Authorization: `Bearer ${token.trim()}` };
  const response = await fetchApi(url, pathOf(name, path), { method: "PUT", headers, body });
  if (response.ok || harmless.includes(response.status)) return response;
  if (response.status === hasOtherText)
    throw new Error(`stet: ${name} has other text already; use force to replace it`);
  const answer = await response.json().catch(() => ({ error: `${url} answered HTTP ${response.status}` }));
  throw new Error(`stet: ${answer.error}`);
}

/** Replaces each `data:` URL of an image that can be stored by a reference, and returns the images. */
async function takeOutImages(doc: TreeNode) {
  const images = new Map<string, Uint8Array<ArrayBuffer>>();
  for (const { attrs } of descendants(doc)) {
    if (typeof attrs?.src !== "string" || !attrs.src.startsWith("data:")) continue;
    const decoded = await fetch(attrs.src).then(
      (response) => response.arrayBuffer(),
      () => new ArrayBuffer(0),
    );
    const bytes = new Uint8Array(decoded);
    if (!typeOf(bytes) || bytes.length > maxImageBytes) continue;
    const src = await sourceOf(bytes);
    images.set(src, bytes);
    attrs.src = src;
  }
  return images;
}

/** A little under what a mark can hold. Any value but a string is stored as a string of JSON. */
const maxValueBytes = 16_000;
const isOversized = (value: unknown) =>
  new Blob([JSON.stringify(typeof value === "string" ? value : (JSON.stringify(value) ?? ""))]).size > maxValueBytes;

function dropOversizedAttributes(doc: TreeNode, lost: Losses) {
  for (const node of descendants(doc)) {
    for (const { type, attrs = {} } of [node, ...(node.marks ?? [])]) {
      for (const name in attrs) {
        if (!isOversized(attrs[name])) continue;
        lost.add(`the attribute "${name}" of ${type} was left out, as it is over 16 kB`);
        delete attrs[name];
      }
    }
  }
}

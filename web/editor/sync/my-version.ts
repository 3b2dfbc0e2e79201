// A file of what this laptop has, made without the server. It may be the only copy that is left after a discard.

import { DOMSerializer, Fragment, type Schema } from "prosemirror-model";
import { isStoredImage, type Manuscript } from "../../src/browser.js";
import type { Delta } from "../../src/delta.js";
import { Lines } from "../../src/lines.js";
import { Codec } from "../../src/prosemirror/codec.js";
import { TreeReader } from "../../src/prosemirror/read.js";
import { download } from "../ui.js";

/** How long to wait for an image, in milliseconds. One that is neither here nor on its way keeps its address. */
const patience = 5000;

/** Downloads a text as the editor shows it, with its images, as HTML that can be imported. */
export async function downloadVersion(manuscript: Manuscript, schema: Schema, text: Delta) {
  const { top } = new TreeReader(new Codec(schema, { triesDrawing: true })).read(Lines.of(text).all);
  const inert = document.implementation.createHTMLDocument(manuscript.name); // it fetches nothing
  inert.head.prepend(inert.createElement("meta"));
  inert.head.firstElementChild!.setAttribute("charset", "utf-8");
  inert.body.setAttribute("style", "white-space: pre-wrap");
  const nodes = Fragment.from(top.map(({ node }) => node));
  DOMSerializer.fromSchema(schema).serializeFragment(nodes, { document: inert }, inert.body);

  const giveUp = new AbortController();
  const timeUp = new Promise<undefined>((resolve) => setTimeout(resolve, patience));
  const embed = async (img: Element) => {
    const src = img.getAttribute("src");
    if (!isStoredImage(src)) return;
    const picture = await Promise.race([manuscript.image(src, giveUp.signal).catch(() => undefined), timeUp]);
    if (picture) img.setAttribute("src", await dataURLOf(picture));
  };
  await Promise.all([...inert.images].map(embed));
  giveUp.abort();
  download(`${manuscript.name}.html`, `<!doctype html>${inert.documentElement.outerHTML}`);
}

const dataURLOf = (picture: Blob) =>
  new Promise<string>((resolve, reject) => {
    const reader = new FileReader();
    reader.onload = () => resolve(reader.result as string);
    reader.onerror = () => reject(reader.error);
    reader.readAsDataURL(picture);
  });

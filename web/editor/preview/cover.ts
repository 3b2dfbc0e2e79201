// Lays a long manuscript's first screen over the page, until the editor has that. It takes no keys.

import { databasePrefix } from "../../src/device.js";
import { eraseKept, readPreview } from "../../src/kept.js";
import { accounts, addressed, serviceUrl } from "../access/account.js";

const databaseOf = (subject: string) => databasePrefix(serviceUrl) + encodeURIComponent(subject);

export const isSignedIn = (subject: string) => accounts().some((account) => account.subject === subject);

/** The page's first script and the editor are built apart, and share only this element. Until it is filled it shows nothing. */
const coverId = "preview";

export const uncover = () => document.getElementById(coverId)?.remove();

/** Resolves with whether there was a preview to show. */
export async function showPreview(): Promise<boolean> {
  const { subject, doc } = addressed();
  if (subject === undefined || !doc || !isSignedIn(subject)) return false;
  const cover = Object.assign(document.createElement("div"), { id: coverId, inert: true });
  document.documentElement.append(cover);
  addEventListener("hashchange", uncover);
  const drawing = await readPreview(databaseOf(subject), doc);
  if (!drawing || !cover.isConnected) return false;

  // The editor's own code must not take it for the text, so it gets a tree of its own.
  const root = cover.attachShadow({ mode: "closed" });
  const styles = new CSSStyleSheet();
  styles.replaceSync([...document.styleSheets[0].cssRules].map((rule) => rule.cssText).join("") + coverStyles);
  root.adoptedStyleSheets = [styles];
  root.innerHTML = `<div class="desk"><nav class="sidebar"></nav><main class="workspace"><header class="bar"></header>
    <div class="toolbar"></div><div class="scroller"><div class="sheet">
    <div class="page"><div class="ProseMirror"></div></div><div class="margin"></div></div></div></main></div>`;
  root.querySelector(".ProseMirror")!.innerHTML = drawing;
  return true;
}

const coverStyles = `
  :host { position: fixed; inset: 0; visibility: hidden; }
  .toolbar { height: 42px; }
  .scroller { visibility: visible; overflow: hidden; scrollbar-gutter: stable; color: var(--ink); background: var(--paper); }`;

/** Erases the previews and kept readings of somebody who has signed out, and of their guests. */
export async function forgetPreviews(subject: string) {
  const gone = [subject, `guest of ${subject}`].filter((each) => !isSignedIn(each));
  await Promise.all(gone.map((each) => eraseKept(databaseOf(each)).catch(console.warn)));
}

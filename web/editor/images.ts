import { Image } from "@tiptap/extension-image";
import type { Manuscript } from "../src/browser.js";

/** An image from elsewhere is never fetched, since that would tell a stranger who is reading. Its address is shown. */
export const StoredImage = Image.extend<{ manuscript?: Manuscript; inline: boolean }>({
  addNodeView:
    () =>
    ({ node }) => {
      const dom = document.createElement("span");
      dom.className = "image absent";
      dom.textContent = String(node.attrs.alt || node.attrs.src);
      return { dom };
    },
}).configure({ inline: true });
export function chooseImages(_e: unknown, _m: unknown) {}

// Images. The text names each by its hash, and the manuscript stores the picture itself apart from the text.

import type { Attribute, Editor } from "@tiptap/core";
import { Image } from "@tiptap/extension-image";
import type { Node } from "prosemirror-model";
import { Plugin, Selection } from "prosemirror-state";
import type { EditorView, NodeView } from "prosemirror-view";
import { isStoredImage, type Manuscript } from "../../src/browser.js";
import { arrivalsPlugin, arrive } from "./arrivals.js";

export const StoredImage = Image.extend<{ manuscript?: Manuscript; inline: boolean }>({
  addAttributes() {
    const attributes = Object.entries(this.parent!() as Record<string, Attribute>);
    return Object.fromEntries(attributes.map(([name, spec]) => [name, { ...spec, validate: "string|number|null" }]));
  },
  addNodeView() {
    return ({ node }) => drawImage(node, this.options.manuscript!);
  },
  addProseMirrorPlugins() {
    const manuscript = this.options.manuscript!;
    return [
      arrivalsPlugin(),
      new Plugin({
        props: {
          handleDOMEvents: { paste: (view, event) => takeImages(view, manuscript, event, event.clipboardData) },
          transformPastedHTML: (html, view) => withoutBlobs(view, manuscript, html),
          handleDrop: (view, event, _slice, isMove) =>
            !isMove && takeImages(view, manuscript, event, event.dataTransfer),
        },
      }),
    ];
  },
}).configure({ inline: true });

/** An image from elsewhere is never fetched, since that would tell a stranger who is reading. Its address is shown. */
function drawImage({ attrs }: Node, manuscript: Manuscript): NodeView {
  const dom = document.createElement("span");
  const isStored = isStoredImage(attrs.src);
  dom.className = "image absent";
  dom.textContent = isStored ? `${attrs.alt || "Image"} (not on this laptop yet)` : `Image at ${attrs.src}`;
  dom.title = String(attrs.title ?? attrs.alt ?? "");

  const gone = new AbortController();
  const show = (picture: Blob) => {
    if (gone.signal.aborted) return;
    const img = Object.assign(document.createElement("img"), {
      src: URL.createObjectURL(picture),
      alt: attrs.alt ?? "",
    });
    if (Number(attrs.width) > 0) img.width = Number(attrs.width);
    gone.signal.addEventListener("abort", () => URL.revokeObjectURL(img.src));
    dom.classList.remove("absent");
    dom.replaceChildren(img);
  };
  if (isStored) manuscript.image(attrs.src, gone.signal).then(show, () => {});
  return { dom, ignoreMutation: (mutation) => mutation.type !== "selection", destroy: () => gone.abort() };
}

/** Asks for files, and inserts them at the cursor. */
export function chooseImages(editor: Editor, manuscript: Manuscript) {
  const input = Object.assign(document.createElement("input"), { type: "file", accept: "image/*", multiple: true });
  input.onchange = () => {
    editor.view.focus();
    insertFiles(editor.view, manuscript, [...input.files!]);
  };
  input.click();
}

function insertFiles(view: EditorView, manuscript: Manuscript, files: File[] | Promise<File[]>) {
  arrive(view, manuscript, async (put) => {
    for (const file of await files) {
      const src = await store(manuscript, file, file.name);
      const image = src && view.state.schema.node("image", { src });
      if (image) await put(() => view.dispatch(view.state.tr.replaceSelectionWith(image).scrollIntoView()));
    }
  });
}

async function store(manuscript: Manuscript, picture: Blob, name: string): Promise<string | undefined> {
  try {
    return await manuscript.addImage(picture);
  } catch (error) {
    manuscript.report(`${name} was left out: ${(error as Error).message.replace(/^stet: /, "")}`);
    return undefined;
  }
}

/** Takes over a paste or drop that has pictures in it, since storing them takes a moment. Reports whether it did. */
function takeImages(view: EditorView, manuscript: Manuscript, event: Event, data: DataTransfer | null): boolean {
  if (!data || !view.editable) return false;
  const files = [...data.files];
  const { body } = new DOMParser().parseFromString(data.getData("text/html"), "text/html");
  const foreign = [...body.querySelectorAll("img[src]")].filter((img) => !isStoredImage(img.getAttribute("src")));
  // A word processor offers a picture of the copied text too. The file is what was meant only if there is no text.
  const onlyFiles = files.length > 0 && body.textContent.trim() === "" && foreign.length <= files.length;
  if (!onlyFiles && foreign.length === 0) return false;

  event.preventDefault();
  if (event instanceof DragEvent) moveCursorTo(view, event);
  if (onlyFiles) insertFiles(view, manuscript, files);
  else
    arrive(view, manuscript, async (put) => {
      await storeEmbedded(manuscript, foreign);
      await put(() => view.pasteHTML(body.innerHTML));
    });
  return true;
}

const notOnClipboard = "a picture was not on the clipboard, and was left out; add it from its file";

/** WebKit may offer a paste no data, and then paste a picture itself, under an address that dies with the page. */
function withoutBlobs(view: EditorView, manuscript: Manuscript | undefined, html: string): string {
  if (!html.includes("blob:")) return html;
  const { body } = new DOMParser().parseFromString(html, "text/html");
  const images = body.querySelectorAll('img[src^="blob:"]');
  if (images.length === 0) return html;
  for (const img of images) img.remove();
  const addresses = [...images].map((img) => img.getAttribute("src")!);
  if (manuscript) {
    const files = Promise.all(addresses.map(redraw)).catch(() => (manuscript.report(notOnClipboard), []));
    queueMicrotask(() => insertFiles(view, manuscript, files)); // after the rest of the paste
  }
  return body.innerHTML;
}

/** The page's policy lets it show such an address, but not fetch it. */
async function redraw(src: string): Promise<File> {
  const img = Object.assign(document.createElement("img"), { src });
  await img.decode();
  const canvas = new OffscreenCanvas(img.naturalWidth, img.naturalHeight);
  canvas.getContext("2d")!.drawImage(img, 0, 0);
  return new File([await canvas.convertToBlob()], "a pasted picture", { type: "image/png" });
}

function moveCursorTo(view: EditorView, { clientX, clientY }: DragEvent) {
  const { doc, tr } = view.state;
  const at = view.posAtCoords({ left: clientX, top: clientY });
  if (at) view.dispatch(tr.setSelection(Selection.near(doc.resolve(at.pos))));
  view.focus();
}

/** Stores the pictures that some HTML has within it, and tells the writer of those that it only points to. */
async function storeEmbedded(manuscript: Manuscript, images: Element[]) {
  for (const img of images) {
    const address = img.getAttribute("src")!;
    const isRelative = !/^\s*[a-z][a-z\d+.-]*:/i.test(address);
    if (isRelative || /^https?:/i.test(address)) {
      manuscript.report("a picture from elsewhere was kept only as its address; save it, and add the file");
      continue;
    }
    const picture = decodeDataURL(address);
    if (!picture) manuscript.report(notOnClipboard);
    const src = picture && (await store(manuscript, picture, "a pasted picture"));
    if (src) img.setAttribute("src", src);
    else img.remove();
  }
}

function decodeDataURL(address: string): Blob | undefined {
  const [prefix, type] = /^data:([^;,]*)[^,]*;base64,/i.exec(address) ?? [];
  try {
    if (prefix)
      return new Blob([Uint8Array.from(atob(address.slice(prefix.length)), (c) => c.charCodeAt(0))], { type });
  } catch {
    // It is not base 64 after all.
  }
  return undefined;
}

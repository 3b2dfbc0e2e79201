// How a text refers to a stored image, and which images can be stored. The Go twin is blocks/images.go.

import type { Delta } from "../delta.js";

export const prefix = "stet:sha256:";

/** Whether an image's `src` names one that is stored beside the manuscript. */
export const isStoredImage = (src: unknown): src is string =>
  typeof src === "string" && /^stet:sha256:[\da-f]{64}$/.test(src);

export async function sourceOf(bytes: Uint8Array<ArrayBuffer>): Promise<string> {
  const hash = new Uint8Array(await crypto.subtle.digest("SHA-256", bytes));
  return prefix + Array.from(hash, (byte) => byte.toString(16).padStart(2, "0")).join("");
}

export const maxImageBytes = 10 << 20;

const signatures: [at: number, magic: string, type: string][] = [
  [0, "\x89PNG\r\n\x1a\n", "image/png"],
  [0, "\xff\xd8\xff", "image/jpeg"],
  [0, "GIF87a", "image/gif"],
  [0, "GIF89a", "image/gif"],
  [4, "ftypavif", "image/avif"],
  [4, "ftypavis", "image/avif"],
];

/** The media type of an image that can be stored. SVG cannot, since it may hold scripts. */
export function typeOf(bytes: Uint8Array): string | undefined {
  const head = String.fromCharCode(...bytes.subarray(0, 12));
  if (head.startsWith("RIFF") && head.startsWith("WEBP", 8)) return "image/webp";
  return signatures.find(([at, magic]) => head.startsWith(magic, at))?.[2];
}

/** The stored images that a document or a patch refers to, in any mark. */
export function imagesIn(delta: Delta): Set<string> {
  const found = new Set<string>();
  for (const { attributes } of delta) {
    for (const type in attributes) {
      const value = attributes[type];
      const text = typeof value === "object" && value ? JSON.stringify(value) : value;
      if (typeof text !== "string" || !text.includes(prefix)) continue;
      for (const [src] of text.matchAll(/stet:sha256:[\da-f]{64}/g)) found.add(src);
    }
  }
  return found;
}

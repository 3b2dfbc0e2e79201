// Making manuscripts ready for a journey.

import { callOn, type Service } from "./files.js";
import type { Images } from "./images/index.js";
import type { Manuscript } from "./manuscript.js";
import { commentsOf } from "./threads.js";
import { levelWith } from "./token.js";

export interface DownloadOptions {
  /** It is called as each manuscript is finished, with an `error` if that is not ready. */
  onProgress?(progress: { name: string; done: number; total: number; error?: Error }): void;
  /** Gives up. What is finished stays, and the call rejects. */
  signal?: AbortSignal;
}

export interface Downloaded {
  /** Those that are not wholly on this laptop. Repeating the call fetches only what is missing. */
  failed: { name: string; error: Error }[];
}

interface Laptop {
  service: Service;
  images: Images;
  open(name: string): Promise<Manuscript>;
  /** Fetches what it takes to sign and check remarks offline. */
  certify(name: string): Promise<void>;
}

/** More would hold more books in memory, and they share one connection anyway. */
const together = 4;

/** @internal */
export async function download(laptop: Laptop, names: string[], { onProgress, signal }: DownloadOptions) {
  const left = [...new Set(names)].reverse();
  const [total, result]: [number, Downloaded] = [left.length, { failed: [] }];
  let done = 0;
  const work = async () => {
    for (let name; !signal?.aborted && (name = left.pop()) !== undefined;) {
      const error = await downloadBook(laptop, name, signal).catch((error: Error) => error);
      if (signal?.aborted) return;
      if (error) result.failed.push({ name, error });
      onProgress?.({ name, done: ++done, total, ...(error && { error }) });
    }
  };
  await Promise.all(Array.from({ length: together }, work));
  signal?.throwIfAborted();
  return result;
}

async function downloadBook(laptop: Laptop, name: string, signal?: AbortSignal): Promise<undefined> {
  await callOn(laptop.service, name, "", { signal }); // since opening a name that has no manuscript would make one
  const comments = commentsOf(name);
  const mayReadComments = levelWith(laptop.service.tokenFor(comments), comments) !== "none";
  const results = await Promise.allSettled([
    downloadText(laptop, name, signal),
    ...(mayReadComments ? [downloadText(laptop, comments, signal), unlessAborted(laptop.certify(name), signal)] : []),
  ]);
  for (const result of results) if (result.status === "rejected") throw result.reason;
}

async function downloadText({ open, images }: Laptop, name: string, signal?: AbortSignal) {
  const doc = await open(name);
  const close = () => void doc.close().catch(() => {});
  signal?.addEventListener("abort", close);
  try {
    signal?.throwIfAborted();
    await doc.saved();
    await unlessAborted(doc.catchUp(), signal);
    await doc.keepOffline();
    await pinIsPermanent(doc, signal);
    await Promise.all([doc.keepOffline(), images.holdAll(name)]); // this time it only brings the disk up to date
  } finally {
    signal?.removeEventListener("abort", close);
    await doc.close();
  }
}

function unlessAborted(work: Promise<void>, signal?: AbortSignal): Promise<void> {
  let stop = () => {};
  return new Promise<void>((resolve, reject) => {
    stop = () => reject(signal!.reason);
    work.then(resolve, reject);
    if (signal?.aborted) stop();
    signal?.addEventListener("abort", stop);
  }).finally(() => signal?.removeEventListener("abort", stop));
}

function pinIsPermanent(doc: Manuscript, signal?: AbortSignal): Promise<void> {
  let stop = () => {};
  return new Promise<void>((resolve, reject) => {
    const check = () => {
      if (signal?.aborted) reject(signal.reason);
      else if (doc.status.error) reject(new Error(`stet: ${doc.status.error}`));
      else if (!doc.status.pinExpires) resolve();
    };
    const stopStatus = doc.on("status", check);
    signal?.addEventListener("abort", check);
    stop = () => (stopStatus(), signal?.removeEventListener("abort", check));
    check();
  }).finally(() => stop());
}

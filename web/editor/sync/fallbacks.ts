// What a writer must be shown after a fallback, until they dismiss it. The laptop keeps the copies, but gives each notice
// only once, so those are kept here.

import { useEffect, useState } from "preact/hooks";
import type { Copy, Manuscript, Stet } from "../../src/browser.js";
import { commentsOf } from "../../src/threads.js";

interface Kept {
  messages: string[];
  /** The times of the copies that have been dismissed. A later copy may have an earlier one, if the clock was set back. */
  dismissedCopies?: number[];
}

export interface Fallbacks {
  messages: string[];
  copies: Copy[];
  add(message: string): void;
  dismiss(): void;
}

const keyOf = (subject: string, name: string) => `stet.fallbacks.${JSON.stringify([subject, name])}`;

function read(subject: string, name: string): Kept {
  return JSON.parse(localStorage.getItem(keyOf(subject, name))!) ?? { messages: [] };
}

export function useFallbacks(subject: string, manuscript: Manuscript): Fallbacks {
  const { name } = manuscript;
  const [kept, setKept] = useState(() => read(subject, name));
  const [all, setAll] = useState<Copy[]>([]);
  const change = (how: (stored: Kept) => Kept) => {
    const next = how(read(subject, name)); // another tab may have changed it
    setKept(next);
    localStorage.setItem(keyOf(subject, name), JSON.stringify(next));
  };
  useEffect(() => void manuscript.copies().then(setAll, () => {}), [kept]);

  const { messages, dismissedCopies } = kept;
  const dismissedInRelease1 = Number(localStorage.getItem(`stet.fallback.${name}`));
  const copies = all.filter(({ time }) => time > dismissedInRelease1 && !dismissedCopies?.includes(time));
  return {
    messages,
    copies,
    add: (message) => change((stored) => ({ ...stored, messages: [...new Set([...stored.messages, message])] })),
    dismiss: () =>
      change((stored) => ({
        messages: stored.messages.filter((message) => !messages.includes(message)),
        dismissedCopies: [...(stored.dismissedCopies ?? []), ...copies.map(({ time }) => time)],
      })),
  };
}

/** The notices quote the text, so they leave the laptop with it. They stay if it has been opened again meanwhile. */
export async function forgetFallbacks(stet: Stet, subject: string, name: string) {
  const held = new Set((await stet.list()).map(({ name }) => name));
  for (const each of [name, commentsOf(name)]) if (!held.has(each)) localStorage.removeItem(keyOf(subject, each));
}

// Ann and Ben at the editor, with keys and buttons, for tests that judge a book as drawn.ts draws it.

import assert from "node:assert/strict";
import type { Page } from "playwright-core";
import { drawn } from "./drawn.js";
import { eventually } from "./harness.js";
import { ann, begin, ben } from "./stage.js";

export class Desk {
  constructor(readonly page: Page) {}

  shown = async () => drawn(await this.page.evaluate(() => editor.getJSON()));
  reads = (expected: string) => eventually(async () => assert.equal(await this.shown(), expected), 20_000);
  waitsFor = (part: RegExp) => eventually(async () => assert.match(await this.shown(), part), 20_000);
  press = (name: string | RegExp) => this.page.getByRole("button", { name, exact: true }).first().click();
  type = (text: string) => this.page.keyboard.type(text);
  cards = () => this.page.locator("article.suggestion");

  async keys(...keys: string[]) {
    for (const key of keys) {
      await this.page.keyboard.press(key);
      await this.page.evaluate(() => void document.dispatchEvent(new Event("selectionchange")));
    }
  }

  /**
   * Where some words are, for the first time, or with an `nth` of -1 for the last: the start of `first` and the end of `last`.
   * A reference is "^". It selects between two of those `ends` in the same step, since a co-editor's edit may arrive at any other time.
   */
  #find(first: string, last = first, nth = 0, ends?: [from: number, to: number]): Promise<number[]> {
    const find = ([first, last, nth, ends]: readonly [string, string, number, number[] | undefined]) => {
      const [start, startOfLast] = [first, last].map((words) => {
        const found: number[] = [];
        editor.state.doc.descendants((node, pos) => {
          const text = node.isTextblock ? node.textBetween(0, node.content.size, "", "^") : "";
          for (let i = -1; (i = text.indexOf(words, i + 1)) >= 0;) found.push(pos + 1 + i);
        });
        if (found.at(nth) === undefined) throw new Error(`"${words}" is not in "${editor.state.doc.textContent}"`);
        return found.at(nth)!;
      });
      const range = [start, startOfLast + last.length];
      if (ends) {
        editor.commands.setTextSelection({ from: range[ends[0]], to: range[ends[1]] });
        editor.view.focus();
      }
      return range;
    };
    return eventually(() => this.page.evaluate(find, [first, last, nth, ends] as const));
  }

  select = async (first: string, last = first, nth = 0) => void (await this.#find(first, last, nth, [0, 1]));
  before = async (words: string) => void (await this.#find(words, words, 0, [0, 0]));
  after = async (words: string) => void (await this.#find(words, words, 0, [1, 1]));

  /** Clicks with the mouse just before a position, and waits until the editor has the selection that this makes. */
  async #click(pos: number, clickCount: number, made: (at: [from: number, to: number]) => boolean) {
    const { left, top, bottom } = await this.page.evaluate((pos) => editor.view.coordsAtPos(pos), pos);
    await this.page.mouse.click(left + 1, (top + bottom) / 2, { clickCount });
    await eventually(async () =>
      assert.ok(made(await this.page.evaluate(() => [editor.state.selection.from, editor.state.selection.to] as any))),
    );
  }

  async tripleClick(words: string) {
    const [pos] = await this.#find(words);
    await this.#click(pos + 1, 3, ([from, to]) => from <= pos && pos + words.length <= to);
  }

  /** Cuts the selection, and pastes it after some words. */
  async moveAfter(words: string) {
    await this.keys("Control+x");
    await this.after(words);
    await this.keys("Control+v");
  }

  /** Opens the panel of suggestions, and waits until it has so many cards. */
  async review(cards?: number) {
    await this.page.evaluate(() => doc.saved());
    // The list of a panel that is open already may be a moment old.
    if (await this.page.getByRole("button", { name: "Suggestions", pressed: true }).count())
      await this.press("Suggestions");
    await this.press("Suggestions");
    if (cards) await eventually(async () => assert.equal(await this.cards().count(), cards), 20_000);
  }
}

export const meet = (a: Desk, b: Desk) =>
  eventually(async () => {
    const states = [a, b].map(({ page }) => page.evaluate(() => [doc.status.state, doc.delta()]));
    const [ours, theirs] = await Promise.all(states);
    assert.deepEqual([ours[0], ours], ["saved", theirs]);
  }, 20_000);

/** Ben is offline while each of the two does something. `isBenFirst` has his edits saved before hers. */
export async function apart([a, b]: Desk[], hers: Deed, his: Deed, isBenFirst = false): Promise<Desk[]> {
  const [first, later] = isBenFirst ? [b, ann] : [a, ben];
  later.network.online = false;
  await his(b);
  await hers(a);
  await first.page.evaluate(() => doc.saved());
  later.network.online = true;
  await meet(a, b);
  return [a, b];
}

export type Deed = (desk: Desk) => Promise<unknown>;

let books = 0;

export async function desksWith(html: string): Promise<Desk[]> {
  const [a, b] = (await begin(`book-${++books}`, "\n", ann, ben)).map((page) => new Desk(page));
  await a.page.evaluate((html) => void editor.commands.setContent(html), html);
  await meet(a, b);
  return [a, b];
}

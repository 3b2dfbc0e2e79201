// What reaches the editor other than as plain keys: input methods, input rules and other layouts.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { eventually } from "./harness.js";
import { select, shows } from "./page.js";
import { ann, begin, ben, typeAfter } from "./stage.js";

const startSuggesting = (page: Page) => page.getByRole("button", { name: "Suggest", exact: true }).click();

/** Waits until the page would read so with every suggestion accepted, and so with every one rejected. */
const reads = (page: Page, accepted: string, rejected: string) =>
  eventually(async () => {
    const found = await page.evaluate(() =>
      ["del", "ins"].map((tag) => {
        const copy = editor.view.dom.cloneNode(true) as HTMLElement;
        copy.querySelectorAll(`${tag}, .stet-caret`).forEach((element) => element.remove());
        return copy.textContent;
      }),
    );
    assert.deepEqual(found, [accepted, rejected]);
  }, 20_000);

async function inputMethod(page: Page) {
  const session = await page.context().newCDPSession(page);
  const compose = async (text: string, more = {}) => {
    const [selectionStart, selectionEnd] = [text.length, text.length];
    await session.send("Input.imeSetComposition", { text, selectionStart, selectionEnd, ...more });
    await page.evaluate(() => doc.saved());
  };
  return {
    compose,
    reopen: (word: string, at: number) => compose(word, { replacementStart: at, replacementEnd: at + word.length }),
    commit: (text: string) => session.send("Input.insertText", { text }),
  };
}

for (const [i, stages] of [
  ["whal", "wha", "whar", "wharf"],
  ["whales", "whale", "Whale"],
  ["鯨", "くじら"],
].entries())
  test(`with Suggest on, an input method reopens a word and makes it ${stages.join(", ")}`, async () => {
    const [a, b] = await begin(`reopened${i}`, "the whale swam", ann, ben);
    await startSuggesting(a);
    await select(a, "whale", true);
    const ime = await inputMethod(a);
    await ime.reopen("whale", 4);
    for (const stage of stages) await ime.compose(stage);
    await ime.commit(stages.at(-1)!);
    for (const page of [a, b]) await reads(page, `the ${stages.at(-1)} swam`, "the whale swam");
    await a.keyboard.type("!");
    for (const page of [a, b]) await reads(page, `the ${stages.at(-1)}! swam`, "the whale swam");
  });

for (const isSuggesting of [false, true])
  test(`a co-editor's cursor moves through a composition, with Suggest ${isSuggesting ? "on" : "off"}`, async () => {
    const [a, b] = await begin(`crowded-${isSuggesting}`, "the whale swam", ann, ben);
    if (isSuggesting) await startSuggesting(a);
    await select(a, "whale", true);
    const ime = await inputMethod(a);
    await ime.reopen("whale", 4);
    for (const [stage, words, after] of [
      ["whal", "the w", true],
      ["wha", "he wh", false],
      ["whar", "swam", false],
      ["wharf", "the", true],
    ] as const) {
      const before = await a.evaluate(() => JSON.stringify(doc.peers));
      await select(b, words, after);
      await eventually(async () => assert.notEqual(await a.evaluate(() => JSON.stringify(doc.peers)), before));
      await ime.compose(stage);
    }
    await ime.commit("wharf");
    for (const page of [a, b]) await reads(page, "the wharf swam", isSuggesting ? "the whale swam" : "the wharf swam");
    await shows(a, ".stet-caret", /Ben/);
  });

test("input rules work with Suggest on, and inside somebody's suggestion with it off", async () => {
  const [a, b] = await begin("rules", "He said.", ann, ben);
  await startSuggesting(a);
  await typeAfter(a, "said", " it **twice** over");
  await reads(b, "He said it twice over.", "He said.");
  await typeAfter(b, "over", " *and*");
  await typeAfter(b, " it", " `all`");
  await reads(a, "He said it all twice over and.", "He said all and.");
  for (const [tag, word] of Object.entries({ strong: /^twice$/, em: /^and$/, code: /^all$/ }))
    await shows(a, `.ProseMirror ${tag}`, word);
});

test("a suggestion in a code block shows as one", async () => {
  const [a, b] = await begin("code", "limit = 1", ann, ben);
  await a.evaluate(() => editor.commands.setCodeBlock());
  await startSuggesting(a);
  await select(a, "1");
  await a.keyboard.type("2");
  await shows(b, "pre del", /^1$/);
  await reads(b, "limit = 2", "limit = 1");
});

test("undo and redo work with any keyboard layout, and AltGr types", async () => {
  const [a] = await begin("layouts", "One.", ann);
  const session = await ann.context.newCDPSession(a);
  const [alt, ctrl, shift] = [1, 2, 8];
  const press = async (modifiers: number, key: string, code: string, text?: string) => {
    await session.send("Input.dispatchKeyEvent", { type: "keyDown", modifiers, key, code, text });
    await session.send("Input.dispatchKeyEvent", { type: "keyUp", modifiers, key, code });
  };
  await typeAfter(a, "One", "!");
  // On a German keyboard Z is where the US has Y, and Dvorak has a semicolon where the US has Z.
  for (const [key, code] of [..."яζז"].map((key) => [key, "KeyZ"]).concat([["z", "KeyY"]])) {
    await press(ctrl, key, code);
    await reads(a, "One.", "One.");
    await press(ctrl | shift, key, code);
    await reads(a, "One!.", "One!.");
  }
  await press(ctrl, ";", "KeyZ");
  await press(ctrl | alt, "ż", "KeyZ");
  // What AltGr makes in Polish and German, as Windows reports it.
  await select(a, "!");
  await press(ctrl | alt, "µ", "KeyM");
  await press(ctrl | alt, "ś", "KeyS");
  await a.keyboard.type("?");
  await reads(a, "One?.", "One?.");
  assert.equal(await a.locator(".card").count(), 0);
  await press(ctrl, "а", "KeyF");
  await a.getByRole("search").waitFor();
});

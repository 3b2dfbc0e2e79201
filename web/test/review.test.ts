// Tracked changes in real browsers, by keyboard and mouse.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { eventually } from "./harness.js";
import { paste, select, shows, textOf } from "./page.js";
import { ann, begin, ben, go, server, typeAfter } from "./stage.js";

const press = (page: Page, name: string | RegExp) => page.getByRole("button", { name, exact: true }).click();

/** Waits until the page shows `a [+very +]good[-ish-] day|next`. A suggested break is `|+` or `|-`. */
const reads = (page: Page, expected: string) =>
  eventually(async () => {
    const found = await page.evaluate(() => {
      const spell = (node: Node): string => {
        if (!(node instanceof HTMLElement)) return node.textContent!;
        if (node.matches(".stet-caret")) return "";
        const inner = node.matches("img[src]") ? "▣" : [...node.childNodes].map(spell).join("");
        if (node.matches("p"))
          return `|${node.dataset.insertion ? "+" : ""}${node.dataset.deletion ? "-" : ""}${inner}`;
        return node.matches("ins") ? `[+${inner}+]` : node.matches("del") ? `[-${inner}-]` : inner;
      };
      return spell(editor.view.dom).slice(1);
    });
    assert.equal(found.replace(/\+\]\[\+|-\]\[-/g, ""), expected);
  }, 20_000);

async function keys(page: Page, ...names: string[]) {
  for (const name of names) await page.keyboard.press(name);
}

test("typing, erasing, pasting, splitting, joining and composing are all suggested", async () => {
  const [a] = await begin("suggesting", "The cat sat.\nIt purred.", ann);
  await press(a, "Suggest");
  await select(a, "cat");
  await a.keyboard.type("dogg");
  await keys(a, "Backspace");
  await reads(a, "The [-cat-][+dog+] sat.|It purred.");
  await select(a, "sat.", true);
  await keys(a, "Backspace", "Backspace");
  await select(a, "sat.", true);
  await keys(a, "Delete", "Delete", "Delete");
  await reads(a, "The [-cat-][+dog+] sa[-t.-]|-[-It-] purred.");

  await typeAfter(a, " purred", "\n");
  await paste(a, `<b>so</b><span data-type="mention" data-id="on">@on</span>`);
  await reads(a, "The [-cat-][+dog+] sa[-t.-]|-[-It-] purred|+[+so@on+].");
  await keys(a, "Control+z");
  await reads(a, "The [-cat-][+dog+] sa[-t.-]|-[-It-] purred|+.");
  await a.keyboard.type("and");
  await reads(a, "The [-cat-][+dog+] sa[-t.-]|-[-It-] purred|+[+and+].");

  const ime = await ann.context.newCDPSession(a);
  const compose = async (final: string, ...stages: string[]) => {
    for (const text of stages) await ime.send("Input.imeSetComposition", { text, selectionStart: 1, selectionEnd: 1 });
    await ime.send("Input.insertText", { text: final });
  };
  await select(a, "The");
  await compose("日本", "に", "にほ", "にほん");
  await reads(a, "[+日本+][-The-] [-cat-][+dog+] sa[-t.-]|-[-It-] purred|+[+and+].");
  await select(a, " pur", true);
  await compose("語", "g", "ご");
  await reads(a, "[+日本+][-The-] [-cat-][+dog+] sa[-t.-]|-[-It-] pur[+語+]red|+[+and+].");

  // The mode outlasts a reload. Out of it, what is typed inside a suggestion is not part of it.
  await a.evaluate(() => doc.saved());
  await a.reload();
  await a.getByRole("button", { name: "Suggest", exact: true, pressed: true }).click();
  await typeAfter(a, "catd", "i");
  await select(a, "The c", true);
  await compose("猫", "ね", "ねこ");
  await reads(a, "[+日本+][-The-] [-c-]猫[-at-][+d+]i[+og+] sa[-t.-]|-[-It-] pur[+語+]red|+[+and+].");
  await press(a, "Suggestions");
  await press(a, "Reject all 7"); // the list follows typing a moment later, and the button rejects only what is listed
  await reads(a, "The c猫ati sat.|It purred.");
});

test("a suggestion that only indents is listed at once", async () => {
  const [a, b] = await begin("indenting", "one\ntwo", ann, ben);
  await a.evaluate(() => editor.chain().selectAll().toggleBulletList().run());
  await shows(b, ".ProseMirror li", /one/);
  await press(a, "Suggest");
  await select(a, "two", true);
  await keys(a, "Tab");
  await b.getByRole("button", { name: "Suggestions" }).click();
  await eventually(async () => assert.equal(await b.locator(".card.suggestion").count(), 1), 20_000);
});

test("two people settle suggestions, one of them offline across cuts, and no trace is left", async () => {
  const [a, b] = await begin("review", "A good day. All told. The end.", ann, ben);
  for (const page of [a, b]) await press(page, "Suggest");
  await typeAfter(a, "A ", "very ");
  await select(b, " All told.");
  await keys(b, "Delete");
  await typeAfter(b, "The ", "bitter ");
  for (const page of [a, b]) await reads(page, "A [+very +]good day.[- All told.-] The [+bitter +]end.");
  const colours = await a.locator(".ProseMirror ins").evaluateAll((all) => all.map((e) => getComputedStyle(e).color));
  assert.notEqual(colours[0], colours[1]);

  const settle = async (page: Page, words: string, verdict: string) => {
    await select(page, words);
    await shows(page, ".suggestion-bar", new RegExp(words));
    await press(page, verdict);
  };
  ben.network.online = false;
  await settle(a, "very", "Reject");
  await settle(a, "All told", "Accept");
  await reads(a, "A good day. The [+bitter +]end.");
  for (let i = 0; i < 3; i++) await a.evaluate(() => doc.saved()).then(() => server.cut("review"));
  await settle(b, "very", "Accept");
  await settle(b, "bitter", "Reject");
  await typeAfter(b, "end.", " Really.");
  ben.network.online = true;
  for (const page of [a, b]) await reads(page, "A very good day. The end.[+ Really.+]");
  await press(a, "Suggestions");
  await shows(a, ".suggestion", /Ben[^]*Really/);
  await press(a, "Accept all 1");

  const text = "A very good day. The end. Really.";
  await eventually(async () => {
    await server.cut("review");
    await new Promise((resolve) => setTimeout(resolve, 500));
    assert.deepEqual((await go.read()).Replay, [{ insert: text }]);
  });
  for (const page of [a, b]) await eventually(async () => assert.equal(await textOf(page), text));
});

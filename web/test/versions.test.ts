// Versions in the editor.

import assert from "node:assert/strict";
import { test } from "node:test";
import { eventually, Laptop } from "./harness.js";
import { agree, select, shows } from "./page.js";
import { ann, begin, ben, go, server, typeAfter } from "./stage.js";

test("select all, type x, reload: the book can be brought back, even after a cut", async () => {
  const chapters = Array.from({ length: 60 }, (_, i) => `Chapter ${i} is about the sea, and a whale that lives in it.`);
  const [a, b] = await begin("wiped", `The Whale\n${chapters.join("\n")}`, ann, ben);
  await select(a, "The Whale");
  await a.keyboard.press("Control+Alt+1");
  await select(a, "Chapter 7 is");
  await a.keyboard.press("Control+b");
  const book = (await agree(go, a, b)).Replay;

  await a.keyboard.press("Control+a");
  await a.keyboard.type("x");
  await a.evaluate(() => doc.saved());
  await server.cut("wiped");
  await a.reload();
  await shows(a, ".ProseMirror", /^x\s*$/);

  await a.getByLabel("Versions").click({ timeout: 10_000 });
  await a.getByRole("button", { name: /Before a large deletion/ }).click();
  await shows(a, ".changes .removed", /Chapter 59/);
  await a.getByRole("button", { name: "Restore this version" }).click();
  await shows(a, ".versions", /Before a restore/);
  await eventually(async () => assert.deepEqual((await agree(go, a, b)).Replay, book));
});

test("versions are named, compared, restored a passage at a time, and erased", async () => {
  const [a] = await begin("drafts", "The cat sat.\nA 😀 line that stays.\nOne, two, three, four.\nThe end.\n", ann);
  const text = () => a.evaluate(() => doc.text().trim());
  const keep = async (name: string) => {
    await a.getByLabel("Name for the present text").fill(name);
    await a.keyboard.press("Enter");
    await shows(a, ".versions", new RegExp(name));
  };
  await a.getByLabel("Versions").click();
  await keep("First draft");
  await select(a, "cat");
  await a.keyboard.type("dog");
  await select(a, " two, three,");
  await a.keyboard.press("Backspace");
  await keep("Second draft");
  await typeAfter(a, "The end", " at last");

  await a.getByRole("button", { name: /First draft/ }).click();
  await shows(a, ".changes .added", /^dog\n ?at last$/);
  await a.getByLabel("Compared with").selectOption({ index: 1 });
  await shows(a, ".changes .added", /^dog$/);
  assert.equal(await a.getByRole("button", { name: /^Restore/ }).count(), 0);
  await a.getByLabel("Compared with").selectOption("present");
  await a.getByRole("button", { name: "Restore this passage" }).first().click();
  await eventually(async () =>
    assert.equal(await text(), "The cat sat.\nA 😀 line that stays.\nOne, four.\nThe end at last."),
  );

  await a.locator(".changes .removed", { hasText: "two" }).evaluate(({ firstChild: words }) => {
    const from = words!.textContent!.indexOf("two");
    getSelection()!.setBaseAndExtent(words!, from, words!, from + "two, ".length);
  });
  await a.getByRole("button", { name: "Restore the selection" }).click();
  await eventually(async () => assert.match(await text(), /\nOne, two, four.\nThe end at last.$/));

  await a.getByRole("button", { name: "Erase" }).click();
  await a.getByRole("button", { name: "Erase for good" }).click();
  await eventually(async () => assert.doesNotMatch(await a.locator(".versions").innerText(), /First draft/));
  await a.getByLabel("Storage").click();
  await shows(a, ".panel", /3 versions take \d+ B/);
  await agree(go, a);
});

test("a link to read or comment is offered no versions, and one to suggest is", async (t) => {
  await begin("shared", "A poem.");
  for (const [level, count] of Object.entries({ read: 0, comment: 0, suggest: 1 })) {
    const { token } = JSON.parse(await server.api("POST", "shared", "/share", JSON.stringify({ level })));
    const guest = await Laptop.start(server, token);
    t.after(() => guest.kill());
    const page = await guest.open("shared");
    await page.getByLabel("Export and import").waitFor();
    assert.equal(await page.getByLabel("Versions").count(), count, level);
  }
});

test("restoring a selected paragraph leaves what a co-editor has typed just before it and in its place", async () => {
  const [a, b] = await begin("in its place", "Marta counted.\nStorms came.\nThe end.", ann, ben);
  await a.getByLabel("Versions").click();
  await a.getByLabel("Name for the present text").fill("Draft");
  await a.keyboard.press("Enter");
  await shows(a, ".versions", /Draft/);
  await a.evaluate(() => doc.delete(doc.text().indexOf("\nStorms"), "\nStorms came.".length));
  await agree(go, a, b);
  await typeAfter(b, "counted.", " Twice.\nNobody knew.");
  await agree(go, a, b);
  await a.getByRole("button", { name: /Draft/ }).click();
  await a.locator(".changes .removed", { hasText: "Storms" }).evaluate(({ firstChild: words }) => {
    getSelection()!.setBaseAndExtent(words!, 0, words!, words!.textContent!.length);
  });
  await a.getByRole("button", { name: "Restore the selection" }).click();
  await eventually(async () =>
    assert.equal(await b.evaluate(() => doc.text()), "Marta counted. Twice.\nStorms came.\nNobody knew.\nThe end."),
  );
});

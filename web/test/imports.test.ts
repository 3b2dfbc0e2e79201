// Importing in the editor: a file that comes again, and the ways on from a refusal.

import assert from "node:assert/strict";
import { after, before, test, type TestContext } from "node:test";
import { eventually, Laptop, Server } from "./harness.js";
import { shows, textOf } from "./page.js";

let server: Server;
before(async () => void (server = await new Server().start()));
after(() => server.kill());

const start = "The old man slept.\n\nThe sea was calm.";

/** Makes a manuscript, exports it, and opens the dialog on it. */
async function open(t: TestContext, name: string, token = server.token("ben")) {
  await server.api("PUT", name, "/content", start, "text/markdown");
  const exported = () => server.api("GET", name, "/content?format=markdown&with_version=true");
  const file = await exported();
  const laptop = await Laptop.start(server, token);
  t.after(() => laptop.kill());
  const page = await laptop.open(name);
  await shows(page, ".ProseMirror", /calm/);
  const press = (label: string | RegExp) => page.getByRole("button", { name: label }).click();
  await press("Export and import");
  return {
    page,
    file,
    press,
    give: (text: string, name = "draft.md") =>
      page.getByLabel("File to import").setInputFiles({ name, mimeType: "text/plain", buffer: Buffer.from(text) }),
    /** Changes some words as a co-editor. */
    change: async (from: string, to: string) =>
      server.api("PUT", name, "/content", (await exported()).replace(from, to), "text/markdown"),
    async reads(text: string) {
      await shows(page, "dialog", /\d+ removed\./);
      await eventually(async () => assert.equal(await textOf(page), text));
      assert.deepEqual(laptop.errors, []);
    },
  };
}

test("a file that is imported again can reword and take back its own changes", async (t) => {
  const { file, give, press, change, reads } = await open(t, "further");
  await give(file.replace("slept.", "slept. It rained."));
  await reads("\nThe old man slept. It rained.\nThe sea was calm.");
  await give(file.replace("slept.", "slept. It snowed."));
  await press(/Yes, it is draft\.md/);
  await reads("\nThe old man slept. It snowed.\nThe sea was calm.");
  await change("calm", "wild");
  await give(file);
  await press(/Yes, it is draft\.md/);
  await reads("\nThe old man slept.\nThe sea was wild.");
});

test("another copy of an export undoes nothing of the first", async (t) => {
  const { file, give, press, reads } = await open(t, "copies");
  await give(file.replace("slept.", "slept. It rained."));
  await reads("\nThe old man slept. It rained.\nThe sea was calm.");
  await give(file.replace("calm", "wild"));
  await press(/No, it is another copy/);
  await reads("\nThe old man slept. It rained.\nThe sea was wild.");
});

test("a conflict and a repeat each get a button, and no advice for the command", async (t) => {
  const { page, file, give, press, change, reads } = await open(t, "refusals");
  await change("slept", "snored");
  await give(file.replace("slept", "woke"));
  await shows(page, "dialog", /both have changed the text near/);
  assert.doesNotMatch((await page.locator("dialog").textContent())!, /--base|If-Match/);
  await press(/Discard the newer work/);
  await reads("\nThe old man woke.\nThe sea was calm.");

  const fresh = await server.api("GET", "refusals", "/content?format=markdown&with_version=true");
  await give(fresh.replace("calm", "very calm"));
  await reads("\nThe old man woke.\nThe sea was very calm.");
  await change("very ", "");
  await give(fresh.replace("calm", "very calm"));
  await press(/Make its changes again/);
  await reads("\nThe old man woke.\nThe sea was very calm.");
});

test("a file that has lost its version is given one, and merged", async (t) => {
  const { page, give, press, change, reads } = await open(t, "lost");
  await change("calm", "wild");
  await give(start.replace("slept", "woke"), "draft.txt");
  await press(/Choose its version/);
  await page
    .getByRole("button", { name: /As exported/ })
    .last()
    .click();
  await reads("\nThe old man woke.\nThe sea was wild.");
});

test("with Suggest on, an import arrives as suggestions", async (t) => {
  const { page, file, give, press, reads } = await open(t, "suggested");
  await page.keyboard.press("Escape");
  await page.getByRole("button", { name: "Suggest", exact: true }).click();
  await press("Export and import");
  await give(file.replace("slept", "woke"));
  await reads("\nThe old man sleptwoke.\nThe sea was calm.");
  await page.keyboard.press("Escape");
  await press(/^Suggestions$/);
  await press("Accept all 1");
  await eventually(async () => assert.equal(await textOf(page), "\nThe old man woke.\nThe sea was calm."));
});

test("a conflict can be imported as suggestions", async (t) => {
  const { page, file, give, press, change, reads } = await open(t, "both");
  await change("slept", "snored");
  await give(file.replace("slept", "woke"));
  await press(/Import as suggestions/);
  await reads("\nThe old man snoredwoke.\nThe sea was calm.");
  await page.keyboard.press("Escape");
  await press(/^Suggestions$/);
  await press("Reject all 1");
  await eventually(async () => assert.equal(await textOf(page), "\nThe old man snored.\nThe sea was calm."));
});

test("whoever may only suggest imports as suggestions", async (t) => {
  const { file, give, reads } = await open(t, "freelance", server.mint("fay", "--suggest", "freelance"));
  await give(file.replace("slept", "woke"));
  await reads("\nThe old man sleptwoke.\nThe sea was calm.");
});

// Restores, imports and pastes in the editor change only what was meant.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import type { Page } from "playwright-core";
import { eventually } from "./harness.js";
import { comment, paste, select, shows, textOf } from "./page.js";
import { ann, begin, server } from "./stage.js";

const press = (page: Page, name: string) => page.getByRole("button", { name, exact: true }).last().click();
const reads = (page: Page, text: string) => eventually(async () => assert.equal(await textOf(page), text), 20_000);
const keep = (name: string) => server.api("POST", name, "/versions", '{"name":"Draft"}');
const sample = (name: string) =>
  fileURLToPath(new URL(`../../internal/convert/testdata/saved-by-libreoffice/${name}`, import.meta.url));

async function compare(page: Page) {
  await press(page, "Versions");
  await page.getByRole("button", { name: /^Draft/ }).click();
}

async function openWithNotes(name: string) {
  await server.api("PUT", name, "/content", readFileSync(sample("book.md"), "utf8"), "text/markdown");
  const page = await ann.open(name);
  await shows(page, ".ProseMirror", /Last para/);
  return page;
}

test("restoring one end of a move puts the text back", async () => {
  const text = "Alpha. Two blue owls sat. Beta.\nMiddle one stays.\nDelta is last.";
  const [a] = await begin("moved", text, ann);
  await keep("moved");
  await select(a, " Two blue owls sat.");
  await a.keyboard.press("Control+x");
  await select(a, "last.", true);
  await a.keyboard.press("Control+v");
  await reads(a, "Alpha. Beta.\nMiddle one stays.\nDelta is last. Two blue owls sat.");
  await compare(a);
  await shows(a, ".changes article", /These 2 places changed together/);
  await press(a, "Restore this passage");
  await reads(a, text);
});

test("a restored sentence has its footnote", async () => {
  const a = await openWithNotes("cited");
  const text = await textOf(a);
  await keep("cited");
  const file = await server.api("GET", "cited", "/content?format=markdown&with_version=true");
  await server.api("PUT", "cited", "/content", file.replace(/\[\^2\](:.*)?/g, ""), "text/markdown");
  await eventually(async () => assert.doesNotMatch(await textOf(a), /Jones/));
  await compare(a);
  await a.getByRole("button", { name: "Restore this passage" }).first().click();
  await reads(a, text);
});

test("a file whose footnotes LibreOffice has shifted is not imported unasked", async () => {
  const a = await openWithNotes("shifted");
  await server.api("GET", "shifted", "/content?format=markdown&with_version=true");
  await press(a, "Export and import");
  await a.getByLabel("File to import").setInputFiles(sample("shifted.docx"));
  await shows(a, "dialog", /Brown 2015.*LibreOffice/);
  assert.match(await server.api("GET", "shifted", "/content"), /Brown 2015/);
});

test("a paste from Word has the characters that Word shows", async () => {
  const [a] = await begin("dose", "Dose:", ann);
  await select(a, "Dose:", true);
  await paste(
    a,
    `<html><head><style><!-- span.Greek{font-family:"Symbol"} --></style></head><body><p class=MsoNormal>5 ` +
      `<span style='font-family:Symbol'>m<span style='font-family:Arial'>g</span></span> of <span class=Greek>b</span>` +
      `<span style='display:none;mso-hide:all'> ask the lawyer</span>.</p></body></html>`,
  );
  await reads(a, "Dose:5 μg of β.");
  await shows(a, "body", /has lost: hidden text/);
});

test("a paste from a web page has what the page showed", async () => {
  const [a] = await begin("page", "Size:", ann);
  await select(a, "Size:", true);
  await paste(
    a,
    `<style>#on{display:inline} b{display:none}</style><span style="visibility:hidden">no<i style="visibility:visible">5</i></span>` +
      `<span style="font-family:Symbol,serif">×</span><b id="on">3</b><span style="font-family:Symbol">µ</span>m`,
  );
  await reads(a, "Size:5×3µm");
});

test("restoring one end of a suggested move puts the text back", async () => {
  const text = "Alpha. Two blue owls sat. Beta.\nMiddle one stays.\nDelta is last.";
  const [a] = await begin("suggested", text, ann);
  await keep("suggested");
  await press(a, "Suggest");
  await select(a, " Two blue owls sat.");
  await a.keyboard.press("Control+x");
  await select(a, "last.", true);
  await a.keyboard.press("Control+v");
  await eventually(async () => assert.match(await server.api("GET", "suggested", "/content"), /last\..*owls/));
  await compare(a);
  await shows(a, ".changes article", /These 2 places changed together/);
  const { changes } = JSON.parse(await server.api("GET", "suggested", "/versions/1/changes"));
  await server.api("POST", "suggested", "/versions/1/restore", JSON.stringify({ changes: [changes[1].id] }));
  await reads(a, text);
  assert.doesNotMatch(await server.api("GET", "suggested", "/content?format=delta"), /deletion/);
});

test("a file from LibreOffice merges with a change to its last note, and with a comment on its own change", async () => {
  const a = await openWithNotes("merged");
  const file = await server.api("GET", "merged", "/content?format=markdown&with_version=true");
  await server.api("PUT", "merged", "/content", file.replace("2015", "2016"), "text/markdown");
  await comment(a, "Last para", "Too short?");
  await press(a, "Export and import");
  await a.getByLabel("File to import").setInputFiles(sample("edited.docx"));
  await eventually(async () => assert.match(await textOf(a), /2016.*Final para/s), 20_000);
});

test("restored words lack the highlight of a thread that has been deleted", async () => {
  const [a] = await begin("unmarked", "Two blue owls sat.", ann);
  await server.api("POST", "unmarked", "/threads", '{"id":"t","at":4,"quote":"blue","text":"Why?"}');
  await keep("unmarked");
  await server.api("DELETE", "unmarked", "/threads/t");
  await select(a, "blue ");
  await a.keyboard.press("Backspace");
  await compare(a);
  await press(a, "Restore this passage");
  await reads(a, "Two blue owls sat.");
  assert.doesNotMatch(await server.api("GET", "unmarked", "/content?format=delta"), /comment/);
});

test("restoring a row or a paragraph leaves a co-editor's correction beside it", async () => {
  const file = (rows: string, paragraphs: string) => `|Name|Fee|\n|-|-|\n${rows}\n\n${paragraphs}\n\nThe end.`;
  const put = (body: string) => server.api("PUT", "beside", "/content?force=true", body, "text/markdown");
  await put(file("|Boris|10|\n|Clara|10|", "The old dog slept.\n\nThe red fox ran."));
  const a = await ann.open("beside");
  await shows(a, ".ProseMirror", /Boris/);
  await keep("beside");
  await select(a, "Boris");
  await a.evaluate(() => editor.chain().deleteRow().run());
  await select(a, "The old dog slept.");
  await a.keyboard.press("Backspace");
  await a.keyboard.press("Delete");
  for (const [was, is] of Object.entries({ Clara: "Carla", red: "grey" })) {
    await select(a, was);
    await a.keyboard.type(is);
  }
  await a.evaluate(() => doc.saved());
  await compare(a);
  for (const words of ["Boris", "old dog"]) {
    const change = a.locator(".changes article", { hasText: words });
    await change.getByRole("button", { name: "Restore this passage" }).click();
    await change.waitFor({ state: "detached" });
  }
  await eventually(async () =>
    assert.match(await textOf(a), /Boris\s+10\s+Carla\s+10\s+The old dog slept.\nThe grey fox ran/),
  );
});

// A co-editor lays thousands of comments over one another.

import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";
import { bin, eventually, start } from "./harness.js";
import { shows } from "./page.js";
import { ann, begin, go, server, typeAfter } from "./stage.js";

test("the editor shows some of 3,000 nested comments, says so, and keeps them all", async () => {
  const comments = 3000; // on twice as many letters, which the attack puts at the start
  const [page] = await begin("crowd", "", ann);
  const target = ["--server", new URL(server.url).host, "--token", server.admin, "--book", "crowd"];
  await once(start(bin("stetlab"), ["attack", "nested-comments", ...target]), "exit");
  await shows(page, ".notice", /Some comments or formats are not shown/);

  await page.reload();
  await shows(page, ".notice", /Some comments or formats are not shown/);
  await typeAfter(page, "x".repeat(comments), "!");

  await go.saved();
  await go.edit([{ delete: comments - 2 }, { retain: 5 }, { delete: comments - 3 }]); // or its exact reading would take 70 MB
  await eventually(async () => {
    const typed = (await go.read()).Delta.find((op) => op.insert?.includes("!"));
    assert.equal((typed?.attributes?.comment as string[] | undefined)?.length, comments);
  });
});

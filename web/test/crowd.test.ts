// A co-editor lays thousands of comments over one another.

import assert from "node:assert/strict";
import { test } from "node:test";
import { eventually } from "./harness.js";
import { shows } from "./page.js";
import { ann, begin, go, typeAfter } from "./stage.js";

test("the editor shows some of 3,000 nested comments, says so, and keeps them all", async () => {
  const n = 3000;
  const half = "word ".repeat(n / 5);
  const [a] = await begin("crowd", `${half}MIDDLE${half}`, ann);
  for (let i = 0; i < n; i++)
    await go.edit([{ retain: n - i }, { retain: 6 + 2 * i, attributes: { comment: { [`c${i}`]: true } } }]);
  await shows(a, ".notice", /Some comments or formats are not shown/);

  await a.reload();
  await shows(a, ".notice", /Some comments or formats are not shown/);
  await typeAfter(a, "MID", "!");
  await go.edit([{ delete: n }, { retain: 10 }, { delete: n - 10 }]); // or its exact reading would take 70 MB
  await eventually(async () => {
    const typed = (await go.read()).Delta.find((op) => op.insert?.includes("MID!DLE"));
    assert.equal((typed?.attributes?.comment as string[] | undefined)?.length, n);
  });
});

// Times the calls on a book's past under Node. bench/features has the other interfaces.

import assert from "node:assert/strict";
import { textOf } from "../src/delta.js";
import { book, upload } from "./book.js";
import { newDir, Server } from "./harness.js";
import { connect } from "./package.js";

const prose = textOf(book(1, "visible"));
const table: Record<string, Record<string, number>> = {};

for (const [size, insert] of Object.entries({
  page: prose.slice(0, 2000).toWellFormed(),
  book: prose,
  tenfold: prose.repeat(10),
})) {
  const server = await new Server().start("--archive", newDir(), "--keep-authors", "--keep-history", "2160h");
  await (await upload(server, "book", [{ insert }])).kill();
  await server.cut("book");
  const stet = connect({ url: server.url, token: server.admin, database: newDir() });
  const time = async (row: string, work: () => Promise<unknown>) => {
    const began = performance.now();
    assert.ok(await work(), row);
    (table[row] ??= {})[size] = Math.round(performance.now() - began);
  };
  await stet.list();
  await time("download", async () => (await stet.download(["book"])).failed.length === 0);
  await time("authors of 1,000 characters", async () => (await stet.authors("book", { to: 1000 })).runs[0].via);
  await time("export at a time", () => stet.fetchFile("book", "text", { at: new Date(Date.now() + 5000) }));
  await time("trash and untrash", async () => (await stet.trash("book"), await stet.untrash("book"), true));
  await stet.close();
  await server.kill();
}
console.table(table);

// A checker and an offline writer work on one book: node demo.js SERVER SECRET-FILE BOOK

import { connect } from "@stetsync/stet";
import { mintToken } from "@stetsync/stet/backend";
import { accept, suggestionsIn } from "@stetsync/stet/suggestions";
import assert from "node:assert/strict";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { anchorFindings, findDated, suggestCorrections } from "./checker.js";
import { networkTo } from "./network.js";

const [url, secretFile, bookFile] = process.argv.slice(2);
const name = `opticks-${Date.now()}`;
const disks = mkdtempSync(join(tmpdir(), "checker-"));

/** @type {(subject: string, level: import("@stetsync/stet/backend").Level) => string} */
const tokenFor = (subject, level) =>
  mintToken(readFileSync(secretFile, "utf8"), { subject, grants: { [`${name}*`]: level } });

// Ann imports her book, and takes it on a train.
const network = await networkTo(url);
const ann = connect({ url: network.url, token: tokenFor("ann", "write"), database: join(disks, "ann") });
await ann.importFile(name, readFileSync(bookFile, "utf8"), { format: "text" });
const book = await ann.open(name);
await book.saved();
network.setOnline(false);

await book.setTitle("Opticks");
await book.insert(book.text().indexOf(" shew "), " plainly");
const [first, third] = ["\nTHE FIRST BOOK", "\nTHE\nTHIRD BOOK"].map((heading) => book.text().indexOf(heading));
await book.move(third, book.length - third, first);

// Meanwhile the checker makes its first pass. Then it leaves, so that it holds no pin.
const checker = connect({ url, token: tokenFor("checker", "suggest"), database: join(disks, "checker") });
const draft = await checker.open(name);
const findings = await anchorFindings(draft);
await suggestCorrections(checker, name);
await draft.close();
await checker.leave(name);
console.log(`The first pass found ${findings.length} dated words.`);

// Ann is back, and accepts the corrections in the first half.
assert.equal(book.status.state, "offline");
network.setOnline(true);
await book.saved();
const suggestions = suggestionsIn(book);
assert.deepEqual(
  suggestions.map(({ author }) => author),
  findings.map(() => "checker"),
);
const accepted = suggestions.filter(({ to }) => to < book.length / 2);
await accept(book, accepted);
console.log(`Ann accepted ${accepted.length} corrections.`);

// Cuts come by themselves as she works on. Here an operator hurries them.
const headers = { Authorization: `Bearer ${tokenFor("operator", "admin")}` };
for (let day = 1; day <= 10; day++) {
  await book.insert(0, `\nA note from day ${day}.`);
  await book.saved();
  assert.ok((await fetch(`${url}/v1/manuscripts/${name}/cut`, { method: "POST", headers })).ok);
}
assert.match(book.text(), /THIRD BOOK.*THE FIRST BOOK.* plainly sh/s);

// The second pass finds only the rest, and suggests none of them twice.
const revised = await checker.open(name);
const rest = findDated(revised);
assert.equal(rest.length, findings.length - accepted.length);
const { inserted, deleted } = await suggestCorrections(checker, name);
assert.equal(inserted + deleted, 0);
console.log(`The second pass over ${revised.title} found the other ${rest.length}.`);

// The anchors of the corrected words are gone. The others have followed theirs.
const found = await revised.findAnchors(findings.map(({ anchor }) => anchor));
assert.equal(found.filter(({ state }) => state === "gone").length, accepted.length);
const standing = found.flatMap(({ state, ranges }, i) =>
  state === "intact" ? [{ word: findings[i].word, at: ranges[0].at }] : [],
);
assert.deepEqual(
  standing.toSorted((a, b) => a.at - b.at),
  rest,
);
console.log(`${standing.length} anchors still point to their words.`);

await Promise.all([ann.close(), checker.close()]);
rmSync(disks, { recursive: true });

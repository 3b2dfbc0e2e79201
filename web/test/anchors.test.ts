import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { eventually, newDir, Server } from "./harness.js";
import { connect } from "./package.js";

let server: Server;
before(async () => void (server = await new Server().start()));
after(() => server.kill());

test("an anchor follows its words, and reads alike from another laptop and over HTTP", async (t) => {
  await server.api("PUT", "novel", "/content?format=markdown", "😀 cat.\n\nA cat too.");
  const open = (token: string) => {
    const stet = connect({ url: server.url, token, database: newDir() });
    t.after(() => stet.close());
    return stet.open("novel");
  };
  const [doc, checker] = await Promise.all([open(server.admin), open(server.mint("checker", "--suggest", "novel"))]);
  await assert.rejects(checker.addAnchor(3, 99), RangeError);
  await assert.rejects(checker.findAnchors(["cat"]), /not an anchor/);
  assert.deepEqual(await checker.findAnchors([]), []);
  const anchors = await Promise.all([checker.addAnchor(3, 3), checker.addAnchor(10, 7)]);
  const intact = (at: number, length: number) => ({ state: "intact", ranges: [{ at, length }] });
  const gone = { state: "gone", ranges: [] };
  await eventually(async () => assert.deepEqual(await doc.findAnchors(anchors), [intact(3, 3), intact(10, 7)]));
  assert.deepEqual(doc.delta(), [{ insert: "\n😀 cat.\nA cat too." }]);

  const asked = doc.findAnchors(anchors); // the answer is for the text as it is by then
  void doc.move(7, 11, 0);
  assert.deepEqual(await asked, [intact(14, 3), intact(3, 7)]);
  await doc.edit([{ retain: 14 }, { insert: "dog" }, { delete: 3 }]);
  assert.deepEqual(await doc.findAnchors(anchors), [gone, intact(3, 7)]);
  await doc.undo();
  await doc.dropAnchors([anchors[1]]);
  await doc.saved();
  await server.cut("novel");
  const { found } = JSON.parse(await server.api("POST", "novel", "/anchors/find", JSON.stringify({ anchors })));
  assert.deepEqual(found, [intact(14, 3), gone]);
});

test("typing within an anchor is undone and redone as any is", async (t) => {
  const stet = connect({ url: server.url, token: server.admin, database: newDir() });
  t.after(() => stet.close());
  const doc = await stet.open("typed in");
  await doc.insert(0, "one two three");
  const anchor = await doc.addAnchor(0, 13);
  const readings = [doc.delta()];
  for (const patch of [
    [{ retain: 4 }, { insert: "X" }],
    [{ retain: 5 }, { insert: "Y" }],
    [{ retain: 6 }, { insert: "2", attributes: { bold: true } }, { delete: 3 }, { retain: 2 }, { insert: "Z" }],
  ]) {
    await doc.edit(patch);
    readings.push(doc.delta());
  }
  for (const reading of readings.toReversed().slice(1)) assert.deepEqual((await doc.undo(), doc.delta()), reading);
  assert.equal((await doc.findAnchors([anchor]))[0].state, "intact");
  for (const reading of readings.slice(1)) assert.deepEqual((await doc.redo(), doc.delta()), reading);
  const [{ ranges }] = await doc.findAnchors([anchor]);
  assert.equal(ranges.map(({ at, length }) => doc.text(at, at + length)).join("|"), "one | t|hree");
  await doc.saved();
  assert.equal(await server.api("GET", doc.name, "/content?format=text"), "one XY2 tZhree");
});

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

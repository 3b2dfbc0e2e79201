import { control, finish, must, serve, token, visit } from "../QO-lib/rig.mjs";

const s = await serve("--archive", "none"), notices = [];
await s.put("novel", "One two three.");
const link = (await must(s.call(token("ann", "--write", "*"), "POST", "manuscripts/novel/share", { level: "comment" }))).json.token;
const id = await visit(s, link, "guest", "novel", async (doc, laptop) => {
  const t = await laptop.threads(doc), id = await t.start(1, 3, "Why?");
  await t.saved(), await t.close(), await doc.close();
  if (!control) await laptop.leave("novel"), await laptop.leave("novel/comments");
  return id;
});
const [{ ranges, remarks }] = await visit(s, link, "guest", "novel", async (doc, laptop) => {
  const t = await laptop.threads(doc);
  doc.on("notice", (n) => notices.push(n.message));
  await t.saved();
  await doc.edit([{ retain: 4 }, { retain: 4, attributes: { comment: { [id]: true } } }]);
  return await t.saved(), t.list();
});
finish(ranges[0].length === 7 && !notices.length, { own: remarks[0].own, ranges, notices }, "a highlight of 7, and no notice");

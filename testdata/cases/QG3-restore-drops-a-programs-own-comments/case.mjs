import { book, caughtUp, control, end, judge, must, place, service } from "../HP-lib/rig.mjs";

const s = await service();
const ann = s.user("ann");
await ann.create("a", book.replace("sea", '<span data-comment="query-17">sea</span>'));
if (!control) await ann.comment("a", "coat", "Which coat?");
const version = await ann.save("a");
const doc = await (await ann.laptop()).open("a");
await caughtUp(doc, ann, "a");
doc.delete(place(doc.text(), "of the sea "), 11);
await doc.saved();
must(await ann.restore("a", version));
const ops = await ann.delta("a");
judge(ops.some((op) => op.insert === "sea" && op.attributes?.comment?.includes("query-17")), ops, '"sea" with its comment mark query-17, as in the version');
end();

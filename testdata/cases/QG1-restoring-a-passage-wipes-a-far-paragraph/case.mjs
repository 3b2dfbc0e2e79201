import { caughtUp, control, end, judge, must, place, refused, service } from "../HP-lib/rig.mjs";

const s = await service();
const ann = s.user("ann");
await ann.create("a", "It was a very cold night in the harbour.\n\nA middle paragraph stands here.\n\nShe was tired of the sea. The boat lay still.\n\nThe end.\n");
const version = await ann.save("a");
const doc = await (await s.user("bob").laptop()).open("a");
await caughtUp(doc, ann, "a");
doc.delete(place(doc.text(), "very "), 5);
doc.insert(place(doc.text(), "tired"), control ? "so " : "very ");
doc.insert(place(doc.text(), "\nThe end"), " Bob wrote this whole new sentence today.");
await doc.saved();
const answer = await ann.restore("a", version, { from: 1, to: 20 }); // "It was a very cold "
if (!refused(answer)) must(answer);
const text = await ann.get("a");
judge(text.includes("Bob wrote this whole new sentence today."), text, "Bob's sentence stays, two paragraphs from the restored passage");
end();

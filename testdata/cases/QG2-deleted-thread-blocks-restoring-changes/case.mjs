import { book, control, end, judge, must, service } from "../HP-lib/rig.mjs";

const ann = (await service()).user("ann");
await ann.create("a", book);
const thread = await ann.comment("a", "sea", "Name the sea.");
const version = await ann.save("a");
if (!control) must(await ann.call("DELETE", `/a/threads/${thread}`));
must(await ann.put("a", "markdown", book.replace("coat", "hat"), "&force=true"));
let answer;
for (let i = 0; i < 3 && answer?.status !== 200; i++) answer = await ann.restore("a", version, { changes: (await ann.changes("a", version)).map((c) => c.id) });
judge(answer.status === 200 && (await ann.get("a")).includes("coat"), `${answer.status} ${answer.text}`, "the changes just listed are restored, as nobody has edited since");
end();

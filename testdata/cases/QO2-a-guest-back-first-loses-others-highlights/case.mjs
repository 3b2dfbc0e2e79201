import { admin, at, control, finish, fs, must, say, secret, serve, stet, token, visit } from "../QO-lib/rig.mjs";

const s = await serve("--archive", "none"), count = +(process.env.THREADS ?? 5);
await s.put("novel", "One two three four five.");
const tokens = { ann: token("ann", "--write", "*") };
for (const who of ["gil", "hal"])
  tokens[who] = process.env.NAMED ? token(who, "--comment", "*") : (await must(s.call(tokens.ann, "POST", "manuscripts/novel/share", { level: "comment" }))).json.token;
const comes = (who, work) => visit(s, tokens[who], who, "novel", async (doc, laptop) => {
  const [notices, began] = [[], Date.now()];
  doc.on("notice", (n) => notices.push(n.message));
  const threads = await laptop.threads(doc);
  await threads.saved(), await work?.(threads), await threads.saved();
  say(who, `saved in ${Date.now() - began} ms, with ${notices.length} notices`, [...new Set(notices)]);
});
await comes("ann", (t) => t.start(20, 4, "Ann's."));
await must(s.stet("backup", at("backup")));
await comes(control ? "gil" : "hal", async (t) => { for (let i = 0; i < count; i++) await t.start(1 + (i % 15), 3, "Hal's."); });
await comes("gil", (t) => t.start(15, 4, "Gil's."));
await comes("ann", process.env.WRITES && ((t) => t.start(9, 5, "Later.")));

await s.process.kill();
fs.rmSync(at("data"), { recursive: true }), fs.mkdirSync(at("data")), fs.copyFileSync(secret, at("data", "secret"));
const flags = (await stet("restore", "--help")).all.includes("--no-revocations") ? ["--no-revocations"] : [];
await must(stet("restore", at("backup"), "--data", at("data"), ...flags));
await s.start();
say("restored");
for (const who of (process.env.ORDER ?? "gil ann").split(" ")) await comes(who);
const { threads } = (await must(s.call(admin, "GET", "manuscripts/novel/threads"))).json, lit = threads.filter((t) => t.ranges.length).length;
finish(lit >= count + 2 && lit === threads.length, `${lit} of ${threads.length} threads have a highlight`, "all");

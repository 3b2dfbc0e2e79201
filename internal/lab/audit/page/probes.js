// The package's smaller promises, tried one after another while the tabs type. Each database is a laptop of its own.

import { connect } from "@stetsync/stet";

export async function probes({ ask, sleep, files }, probe) {
  const token = (...args) => ask("/token", args);
  const api = (method, path, body = "") => ask("/api", [method, "/v1/" + path, body]);
  const offline = (name, off) => ask("/offline", [name, String(off)]);
  const laptop = (name, token) => connect({ url: ask("/tap", [name]), token, name, database: name, ...files });
  const outcome = async (f) => {
    try {
      return (await f(), "accepted");
    } catch (error) {
      return error?.message ? "an error" : "no reason";
    }
  };
  async function eventually(ok) {
    for (let i = 0; i < 900 && !(await ok()); i++) await sleep(100);
    return Boolean(await ok());
  }
  const same = (what, got, want) => probe(what, got, want.replace(/[\\^$.*+?()[\]{}|]/g, "\\$&"));
  const stored = (name) => JSON.parse(api("GET", `manuscripts/${name}/content?format=delta`));
  const text = (name) => (stored(name).ops ?? stored(name)).map((op) => op.insert).join("");
  async function cut(name, ...docs) {
    const before = docs[0].status.cut;
    api("POST", `manuscripts/${name}/cut`);
    await eventually(() => docs.every((doc) => doc.status.cut > before));
  }

  const write = token("pia", "--write", "*");
  let ann = laptop("ann", write);
  const ben = laptop("ben", write);
  let a = await ann.open("tried");
  await a.saved();
  await a.insert(0, "Let 😀 it stand.\n");
  await a.format(6, 2, { bold: true });
  await a.saved();
  const b = await ben.open("tried");
  same("a new laptop opens what the service has", b.text(), "Let 😀 it stand.\n");
  await b.saved();

  for (const patch of [[{ retain: 99 }, { insert: "x" }], [{ delete: 99 }], [{ retain: -1 }], [{ insert: 7 }]])
    probe("a patch that does not fit: " + JSON.stringify(patch), await outcome(() => a.edit(patch)), "an error");

  await a.delete(4, 5);
  await a.saved();
  await eventually(() => b.text() === a.text());
  await b.insert(0, "Ben: ");
  await b.saved();
  await cut("tried", a, b);
  await b.insert(0, "> ");
  await b.saved();
  await cut("tried", a, b);
  await a.undo();
  const undone = '[{"insert":"> Ben: Let 😀 "},{"insert":"it","attributes":{"bold":true}},{"insert":" stand.\\n"}]';
  await eventually(() => JSON.stringify(b.delta()) === undone);
  same("undo after two cuts brings back one's own text and its format", JSON.stringify(b.delta()), undone);
  await a.redo();
  await eventually(() => b.text() === "> Ben: Let stand.\n");
  same("redo", b.text(), "> Ben: Let stand.\n");

  a.select(2, 5);
  await eventually(() => b.peers[0]?.selection);
  same("a co-editor's cursor, under the name in its token", `${b.peers[0]?.name} ${b.peers[0]?.selection}`, "pia 2,5");

  const r = await laptop("rex", token("rex", "--read", "tried")).open("tried");
  probe("a reader edits", await outcome(() => r.insert(0, "READER")), "an error");
  same("and then shows", r.text(), "> Ben: Let stand.\n");

  offline("ann", true);
  await a.insert(0, "1");
  probe(
    "offline, it says that an edit waits",
    await eventually(() => a.status.state === "offline" && a.status.waiting > 0),
    "true",
  );
  probe(
    "offline, saved() waits",
    await Promise.race([
      a.saved().then(
        () => "saved",
        () => "failed",
      ),
      sleep(1000),
    ]),
    "undefined",
  );
  a.insert(1, "2");
  await ann.close();
  ann = laptop("ann", write);
  probe("list() does not deny what waits", JSON.stringify(await ann.list()), '\\[{"name":"tried"(,"waiting":2)?}\\]');
  a = await ann.open("tried");
  same("and counts it", JSON.stringify(await ann.list()), '[{"name":"tried","waiting":2}]');
  same("close() waits for the disk, not for the network", a.text(), "12> Ben: Let stand.\n");

  const notices = [];
  a.on("notice", (n) => notices.push(n.kind));
  api("DELETE", "laptops/pia%2Fann");
  await b.delete(0, 2);
  await b.insert(5, "do ");
  await b.saved();
  await cut("tried", b);
  offline("ann", false);
  await eventually(() => notices.length > 0 && a.status.state === "saved");
  probe("a retired laptop tells its user", notices, "fallback");
  same(
    "and keeps a copy",
    (await a.copies()).map((c) => c.delta.map((op) => op.insert).join("")),
    "12> Ben: Let stand.\n",
  );
  same("and its paragraph follows the current one", text("tried"), "Ben: do Let stand.\n12> Ben: Let stand.\n");
  const merged = text("tried");

  const tim = laptop("tim", token("tim", "--write", "tried", "--ttl", "5s"));
  const t = await tim.open("tried");
  probe("an expired token is reported", await eventually(() => t.status.error), "true");
  await t.insert(0, "late ");
  probe("and saved() fails", await outcome(() => t.saved()), "an error");
  tim.setToken(token("tim", "--write", "tried"));
  await eventually(() => t.status.state === "saved");
  same("a new token sends what waited", text("tried"), "late " + merged);

  offline("tim", true);
  await t.insert(0, "last ");
  await t.close();
  const left = tim.leave("tried");
  await sleep(500);
  offline("tim", false);
  await left;
  await eventually(async () => (await tim.list()).length === 0);
  same("leaving sends what waited", text("tried"), "last late " + merged);
  probe("and removes the copy", (await tim.list()).length, "0");
  const pins = async () =>
    (await b.storage()).pins
      .map((p) => p.name)
      .sort()
      .join();
  await eventually(async () => !/tim/.test(await pins()));
  probe("and the pin; a reader holds none", await pins(), "(archive,){0,2}(pia/)?ann,(pia/)?ben");

  await a.saved();
  offline("ann", true);
  await a.insert(0, "closed ");
  await a.close();
  api("DELETE", "laptops/pia%2Fann");
  await b.delete(0, 5);
  await b.saved();
  await cut("tried", b);
  offline("ann", false);
  probe("a closed manuscript goes on syncing", await eventually(() => b.text().includes("closed")), "true");
  a = await ann.open("tried");
  a.on("notice", (n) => notices.push(n.kind));
  await a.saved();
  probe("and its fallback is announced when it is opened", notices, "fallback,fallback");

  offline("ann", true);
  await a.insert(0, "UNSENT ");
  api("DELETE", "manuscripts/tried");
  offline("ann", false);
  await eventually(() => a.status.error);
  await ann.close();
  ann = laptop("ann", write);
  probe(
    "deleting a manuscript leaves a laptop's unsent edits",
    (await ann.open("tried")).text().slice(0, 7),
    "UNSENT ",
  );
  await Promise.all([ann.close(), ben.close(), tim.close()]);
}

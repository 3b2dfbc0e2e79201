import { Alone, at, control, finish, must, open, restored, route, until, within } from "../QC-lib/rig.mjs";

const first = await new Alone("first").up("--archive", "none");
await first.put("novel", "One fish swims.\n\nTwo birds sing.\n");
const version = JSON.parse((await must(first.stet("versions", "save", "novel", "good", "--json"))).out).id;
await must(first.stet("backup", at("backup")));
await must(first.stet("versions", "restore", "novel", `${version}`, "--discard"));
const way = await route();
way.to(first);
const ann = await open(way, "ann", "novel");
await ann.append("\nA saved chapter.");
await ann.doc.saved();
way.to();
await first.kill();

const second = await restored("second", at("backup"));
if (!control) {
  const cy = await open(second, "cy", "novel");
  await cy.doc.insert(cy.where("fish"), "red ");
  await cy.doc.saved();
}
way.to(second);
if (!(await until(() => ann.doc.status.connected))) throw new Error("Ann did not reconnect");
const saved = await within(ann.doc.saved(), 60_000);
const back = await until(async () => `${await second.text("novel")}`.includes("A saved chapter."), 15_000);
finish(back, { saved, text: await second.text("novel"), annSees: ann.doc.text(), notices: ann.notices.map((n) => n.message) }, "the saved chapter");

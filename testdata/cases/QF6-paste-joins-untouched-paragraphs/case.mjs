import { control, finish, serve } from "../CN-lib/rig.mjs";
import { desk } from "../QF-lib/desk.mjs";

const server = await serve();
await server.put("novel", "It rained.\n\nWe left. Nobody saw us.\n\nThe end. Really.");
const ann = await desk(server, "ann");
await ann.after("rained."), await (control ? ann.keys("Enter") : ann.press(/footnote/i)), await ann.keys("Shift"), await ann.type("See the almanac.");
await ann.page.evaluate(() => ((window.steps = []), editor.on("transaction", ({ transaction, appendedTransactions }) =>
  [transaction, ...appendedTransactions].forEach((tr) => tr.docChanged && steps.push(`${Object.keys(tr.meta)}: ${tr.doc}`))), 0));
await ann.select("See"), await ann.keys("ArrowLeft", ...Array(26).fill("Shift+ArrowRight"), "Control+x");
await ann.after("The end. "), await ann.keys("Control+Shift+v"), await ann.saved();
console.log((await ann.page.evaluate(() => steps)).join("\n"));
const got = await server.text("novel", "markdown");
await ann.context.close();
finish(/\nNobody saw us/.test(got), got, '"Nobody saw us." is still a paragraph of its own');

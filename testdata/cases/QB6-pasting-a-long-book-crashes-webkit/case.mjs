import { control, finish, serve, sleep, token, unjudged } from "../CN-lib/rig.mjs";
import { launch } from "../QB-lib/driver.mjs";

const server = await serve();
// The editor folds distant paragraphs in a book of over 50,000 characters. These are 47,000 and 54,000.
await server.put("novel", Array.from({ length: control ? 208 : 240 }, (_, i) => `P${i} ${"lorem ipsum dolor sit amet ".repeat(8)}E${i}.`).join("\n\n"));
const b = await launch(process.env.ENGINE ?? "webkit");
await b.goto(`${server.url}/#token=${token("ann", "--write", "*")}&doc=novel`);
if (!(await b.shows("E0."))) unjudged("the editor did not open");
await b.click(".ProseMirror p"), await sleep(1000);
for (const keys of ["Control+a", "Control+c", "Control+x", "Control+v"]) {
  await b.press(keys).then(() => sleep(1500)).then(b.status).catch((error) => finish(false, `the page died at ${keys}: ${error.message}`, "it lives"));
}
finish(true, "it lives", "it lives");

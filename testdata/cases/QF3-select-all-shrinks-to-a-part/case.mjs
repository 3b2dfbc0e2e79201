import { control, finish, serve, token } from "../CN-lib/rig.mjs";
import { desk } from "../QF-lib/desk.mjs";

const server = await serve();
await server.put("novel", "The first chapter, which is long.\n\nThe middle.\n\nThe last chapter.");
const ann = await desk(server, "ann");
const ben = await (await server.laptop(token("ben", "--write", "*"))).open("novel");
await ben.saved();
await ann.page.evaluate(() => addEventListener("copy", (event) => (window.copied = event.clipboardData.getData("text/plain"))));
await ann.after("first"), await ann.keys("Control+a");
if (!control) await ben.insert(ben.text().indexOf("middle"), "x"), await ann.page.getByText("xmiddle").first().waitFor();
await ann.keys("Control+c");
const got = await ann.page.evaluate(() => copied);
await ann.context.close();
finish(got.includes("first") && got.includes("last"), got, "the clipboard has the whole book");

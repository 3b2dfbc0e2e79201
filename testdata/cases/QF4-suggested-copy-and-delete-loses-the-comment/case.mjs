import { admin, book, control, finish, serve, sleep, token } from "../CN-lib/rig.mjs";
import { desk } from "../QF-lib/desk.mjs";

const server = await serve();
await server.put("novel", "One. Two blue owls sat. Three.\n\nLast.");
const laptop = await server.laptop(token("ben", "--write", "*"));
const ben = await laptop.open("novel");
await ben.saved();
const threads = await laptop.threads(ben);
await threads.start(ben.text().indexOf("blue"), 9, "Why blue?"), await threads.saved();
const ann = await desk(server, "ann");
if (!control) await ann.press("Suggest");
await ann.after("One. "), await ann.keys(...Array(18).fill("Shift+ArrowRight"), "Control+c", "Backspace");
await ann.after("Last."), await ann.keys("Control+v");
if (!control) await ann.press("Suggestions"), await sleep(600), await ann.press(/Accept all/);
await sleep(300), await ann.saved();
const [{ ranges }] = (await server.call(admin, "GET", `${book("novel")}/threads`)).json.threads;
await ann.context.close();
finish(ranges.length === 1, { text: await server.text("novel"), ranges }, "the comment is on the pasted words");

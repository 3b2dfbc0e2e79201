import { admin, book, control, finish, serve, sleep } from "../CN-lib/rig.mjs";
import { desk } from "../QF-lib/desk.mjs";

const server = await serve();
await server.put("novel", `It rained.[^1] We left.${process.env.TAIL ?? " Nobody saw us go down the long road to the sea."}\n\nThe end.\n\n[^1]: See the almanac.`);
const [ann, ben] = [await desk(server, "ann"), await desk(server, "ben")];
ben.network.cut();
await ben.after("almanac."), await ben.keys("Enter"), await ben.type("Also Smith.");
await ann.after("We left."), await ann.keys(control ? "Space" : "Enter"), await ann.saved();
await ben.network.mend(), await ben.saved(), await sleep(500);
const notes = await ben.page.locator(".ProseMirror aside").allTextContents();
const file = await server.call(admin, "GET", `${book("novel")}/content?format=markdown`);
console.log(file.text, [...file.headers].filter(([name]) => name.startsWith("stet")));
await ann.context.close(), await ben.context.close();
finish(notes.length === 1 && notes[0].includes("Smith"), notes, "one note, with both paragraphs");

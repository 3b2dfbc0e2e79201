import { control, finish, serve, sleep, token, unjudged, until } from "../CN-lib/rig.mjs";
import { launch, line } from "../QB-lib/driver.mjs";

const server = await serve();
await server.put("novel", "It is a truth.");
const [network, b] = [await line(server), await launch("firefox", control ? { "network.websocket.delay-failed-reconnects": false } : {})];
await b.goto(`${network.url}/#token=${token("ann", "--write", "*")}&doc=novel`);
if (!(await b.shows("It is a truth."))) unjudged("the editor did not open");
await b.click(".ProseMirror"), await b.press("Control+End");
const waits = [];
// Firefox's delay has a random part, so one outage may end at a lucky moment.
for (const seconds of [95, 130]) {
  network.cut();
  await b.type(` Away ${seconds}.`), await sleep(seconds * 1000);
  await network.mend();
  const start = Date.now();
  await until(async () => (await server.text("novel")).includes(`${seconds}.`), 70_000, 500);
  waits.push(Math.round((Date.now() - start) / 1000));
  if (waits.at(-1) > 15) break;
}
finish(Math.max(...waits) <= 15, `saved ${waits.join(" s and ")} s after the server was back`, "about 10 s at most");

// A Chromium that obeys the "store" and "saved" commands of peer/main.go. Its arguments are a server, a token and a site.

import { createInterface } from "node:readline";
import { Laptop, Network, Server } from "./harness.js";

const [url, token, site] = process.argv.slice(2);
const laptop = await new Laptop(await Network.to(new Server()), token).boot();
const page = await laptop.newPage();
await page.goto(site);
await page.evaluate(`(async () => {
  const { connect } = await import("/browser.js");
  globalThis.book = await connect(${JSON.stringify({ url, token, database: "laptop" })}).open("browser");
})()`);

for await (const line of createInterface(process.stdin)) {
  const { Op, Patch } = JSON.parse(line);
  // As numbers, since a tracer would take the words in the debugger's WebSocket for those that the laptop sends.
  const words = () => `String.fromCharCode(${[...Buffer.from(Patch[0].insert)]})`;
  await page.evaluate(Op === "store" ? `book.insert(0, ${words()})` : "book.saved()");
  console.log('{"Error":""}');
}
await laptop.kill();
process.exit();

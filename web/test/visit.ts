// visit.ts HOST:PORT TOKEN NAME opens a manuscript in the editor, and types in it. bench/away runs this.

import { Laptop, Network } from "./harness.js";

const [host, token, name] = process.argv.slice(2);
const network = await Network.to({ url: `http://${host}` });
const laptop = await new Laptop(network, token).boot();
laptop.context.setDefaultTimeout(300_000);
const seconds = (since: number) => ((performance.now() - since) / 1000).toFixed(1);

let began = performance.now();
const page = await laptop.open(name);
await page.waitForFunction(() => doc.length > 1000 && doc.status.state === "saved");
console.log(`Chromium opens it in ${seconds(began)} s, and downloads ${network.received >> 10} KiB with the editor`);

await page.evaluate(() => editor.commands.focus("start"));
began = performance.now();
await page.keyboard.type("Chromium");
await page.waitForFunction(() => doc.text(0, 20).includes("Chromium"));
await page.evaluate(() => doc.saved());
console.log(`eight keys are typed and saved in ${seconds(began)} s`);
await laptop.kill();

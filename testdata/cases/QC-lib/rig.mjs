// Additions to the OT rig: laptops that can be closed and opened, and the operator's page in Chromium.
import { execFileSync } from "node:child_process";
import { pathToFileURL } from "node:url";
import { Cluster, admin, at, path, sleep, token } from "../OT-lib/rig.mjs";
export * from "../OT-lib/rig.mjs";

const load = (...names) => import(pathToFileURL(path.resolve(...names)));
export const within = (promise, ms = 15_000) => Promise.race([promise.then(() => "ok", (e) => `failed: ${e.message}`), sleep(ms).then(() => "timed out")]);

/** Opens a book on a person's laptop, with its threads if asked. */
export async function open(service, who, name, { level = "write", root = ".", threads = false, ...options } = {}) {
  const { connect } = await load(root, "web/lib/node.js");
  const client = connect({ url: service.url, token: token(who, level), database: at(`laptop-${who}`), ...options });
  const doc = await client.open(name);
  const notices = [];
  doc.on("notice", (notice) => notices.push(notice));
  const where = (words) => [...doc.text().slice(0, doc.text().indexOf(words))].length;
  return { client, doc, notices, where, threads: threads && (await client.threads(doc)), append: (words) => doc.insert([...doc.text()].length, words), close: () => client.close() };
}

export async function operatorPage(service) {
  const executablePath = process.env.CHROMIUM ?? execFileSync("sh", ["-c", "command -v chromium || command -v chromium-browser"], { encoding: "utf8" }).trim();
  const { chromium } = await load("web/node_modules/playwright-core/index.mjs");
  const browser = await chromium.launch({ executablePath, args: ["--disable-gpu", "--disable-background-networking", "--disable-component-update", "--disable-sync"] });
  const page = await browser.newPage();
  await page.goto(`${service.url}/operator/#token=${admin}`);
  await page.locator("#health .badge").waitFor();
  await sleep(1500);
  const shown = { health: await page.locator("#health").innerText(), all: await page.locator("main").innerText() };
  await browser.close();
  return shown;
}

/** A cluster with a book whose writer is away. It has been restarted: if asked, two nodes first, with --trust-disk. */
export async function afterTrustDisk(trusting) {
  const none = ["--archive", "none"];
  const c = await new Cluster("c").up(...none);
  await c.put("novel", "One fish swims.");
  const ann = await open(c, "ann", "novel");
  await ann.append(" Ann.");
  await ann.doc.saved();
  await ann.close();
  await c.stop();
  if (!trusting) return c.up(...none);
  for (const i of [0, 1]) c.node(i, ...none, "--trust-disk");
  c.startServer();
  while (typeof (await c.text("novel")) !== "string") await sleep(500);
  c.node(2, ...none);
  await c.healthy(30_000);
  return c;
}

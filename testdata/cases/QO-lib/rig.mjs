import net from "node:net";
import { pathToFileURL } from "node:url";
import { address, at, host, path } from "../GR-lib/rig.mjs";
export * from "../GR-lib/rig.mjs";
const { connect } = await import(pathToFileURL(path.resolve("web/lib/node.js")));
const dead = address();
await new Promise((done) => net.createServer((c) => c.destroy()).listen(+dead.split(":")[1], host, done));
/** Starts the laptop in some folder, works, and closes it. With no server it is offline. */
export async function visit(server, token, folder, name, work) {
  const laptop = connect({ url: server?.url ?? `http://${dead}`, token, database: at(folder) });
  try { return await work(await laptop.open(name), laptop); } finally { await laptop.close(); }
}
export const words = (n) => n.text ?? (n.content ?? []).map(words).join("");
export const replace = (doc, old, text) => doc.edit([{ retain: doc.text().indexOf(old) }, { insert: text }, { delete: old.length }]);

// One Hocuspocus process with the SQLite extension and nearly its default settings: node server.mjs DATABASE
import { SQLite, schema } from "@hocuspocus/extension-sqlite";
import { Server } from "@hocuspocus/server";

// As better-sqlite3 advises. By default every store would sync twice, and block the event loop meanwhile.
const pragmas = "PRAGMA journal_mode = WAL; PRAGMA synchronous = NORMAL;";

const server = new Server({
  address: "127.0.0.1",
  port: 0,
  quiet: true,
  extensions: [new SQLite({ database: process.argv[2], schema: `${pragmas} ${schema}` })],
});
await server.listen();
process.on("message", () => process.send(process.cpuUsage()));
process.on("disconnect", () => process.exit());
process.send(server.address.port);

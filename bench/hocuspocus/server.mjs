// One Hocuspocus process with the SQLite extension and otherwise its default settings: node server.mjs DATABASE
import { SQLite } from "@hocuspocus/extension-sqlite";
import { Server } from "@hocuspocus/server";

const server = new Server({
  address: "127.0.0.1",
  port: 0,
  quiet: true,
  timeout: 3_600_000, // without awareness an idle client is silent, and would be dropped
  extensions: [new SQLite({ database: process.argv[2] })],
});
await server.listen();
process.on("message", () => process.send(process.cpuUsage()));
process.on("disconnect", () => process.exit());
process.send(server.address.port);

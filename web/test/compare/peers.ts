// Builds and serves the editor of bench/browser/peer.ts.

import { once } from "node:events";
import { readFileSync } from "node:fs";
import http from "node:http";
import type { AddressInfo } from "node:net";
import { basename, extname } from "node:path";
import { build } from "esbuild";
import { WebSocketServer } from "ws";
import { bin } from "../harness.js";

const [web, bench] = [bin("../web"), bin("../bench/browser")];
const types: Record<string, string> = {
  "": "text/html",
  ".js": "text/javascript",
  ".css": "text/css",
  ".wasm": "application/wasm",
};

/** `trees` has each book's document as JSON, by the time that a page asks. Resolves with the site's address. */
export async function servePeer(peer: "yjs" | "loro" | "bare", trees: Map<string, string>): Promise<string> {
  const loro = `${bench}/node_modules/loro-crdt/web`;
  const { outputFiles } = await build({
    entryPoints: { main: `${bench}/peer.ts` },
    outdir: "out",
    write: false,
    bundle: true,
    minify: true,
    format: "esm",
    target: "es2022",
    loader: { ".woff2": "file" },
    define: { PEER: JSON.stringify(peer) },
    nodePaths: [`${web}/node_modules`],
    alias: { "loro-crdt": `${loro}/index.js` },
    plugins: [
      {
        name: "one copy of ProseMirror and lib0",
        setup: (build) =>
          build.onResolve({ filter: /^(prosemirror-|lib0)/ }, ({ path, kind, resolveDir }) =>
            resolveDir === web ? undefined : build.resolve(path, { kind, resolveDir: web }),
          ),
      },
    ],
  });
  const files = new Map<string, Uint8Array | string>(outputFiles.map((f) => [`/${basename(f.path)}`, f.contents]));
  files.set("/loro.wasm", readFileSync(`${loro}/loro_wasm_bg.wasm`));
  files.set(
    "/",
    '<!doctype html><meta charset="utf-8"><link rel="stylesheet" href="main.css"><script type="module" src="main.js"></script>',
  );

  const site = http.createServer(async (request, response) => {
    const path = request.url!;
    if (request.method === "PUT") return void (files.set(path, Buffer.concat(await request.toArray())), response.end());
    const body = files.get(path) ?? trees.get(path.replace("/books/tree-", ""));
    if (!body) return void response.writeHead(404).end();
    const type = types[extname(path)] ?? "application/octet-stream";
    response.writeHead(200, { "Content-Type": type, "Cache-Control": "max-age=86400" }).end(body);
  });
  const relay = new WebSocketServer({ server: site });
  relay.on("connection", (socket) => {
    socket.on("error", () => {});
    socket.on("message", (update) => relay.clients.forEach((other) => other !== socket && other.send(update)));
  });
  await once(site.listen(0, "127.0.0.1").unref(), "listening");
  return `http://127.0.0.1:${(site.address() as AddressInfo).port}`;
}

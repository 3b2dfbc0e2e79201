// Proxies and sign-in gateways before the service.

import assert from "node:assert/strict";
import { once } from "node:events";
import http from "node:http";
import net from "node:net";
import { after, before, test, type TestContext } from "node:test";
import type * as Package from "../src/node.js";
import { eventually, Laptop, Network, newDir, Server } from "./harness.js";
import { select, shows } from "./page.js";

const { connect }: typeof Package = await import(new URL("../lib/node.js", import.meta.url).href);

let server: Server;
before(async () => void (server = await new Server().start()));
after(() => server.kill());

type Answer = [status: number, headers?: http.OutgoingHttpHeaders];

/** `route` returns the path to pass on, or the gateway's own answer. */
async function startGateway(t: TestContext, route: (request: http.IncomingMessage) => string | Answer) {
  const port = Number(new URL(server.url).port);
  const gateway = http.createServer((request, response) => {
    const path = route(request);
    if (typeof path !== "string") return void response.writeHead(...path).end("Please sign in.");
    const { method, headers } = request;
    const far = http.request({ host: "127.0.0.1", port, path, method, headers }, (answer) =>
      answer.pipe(response.writeHead(answer.statusCode!, answer.headers)),
    );
    request.pipe(far.on("error", () => response.destroy()));
  });
  gateway.on("upgrade", (request, near) => {
    if (typeof route(request) !== "string") return void near.destroy();
    const far = net.connect(port, "127.0.0.1");
    const headers = Object.entries(request.headers).map(([name, value]) => `${name}: ${value}\r\n`);
    far.write(`GET ${request.url} HTTP/1.1\r\n${headers.join("")}\r\n`);
    for (const socket of [near, far]) socket.on("error", () => {}).on("close", () => (near.destroy(), far.destroy()));
    near.pipe(far).pipe(near);
  });
  await once(gateway.listen(0, "127.0.0.1").unref(), "listening");
  t.after(() => gateway.closeAllConnections());
  return { url: `http://127.0.0.1:${(gateway.address() as net.AddressInfo).port}` };
}

test("a gateway's own answer is never taken for a book, or for its absence", async (t) => {
  await server.api("PUT", "ferry", "/content?format=text", "The ferry left at noon.");
  let answer: Answer;
  const { url } = await startGateway(t, (request) => (request.url === "/sign-in" ? [200] : answer));
  const stet = connect({ url, token: server.admin, database: newDir() });
  t.after(() => stet.close());
  for (answer of [[200], [302, { location: "/sign-in" }], [304], [404]] as Answer[]) {
    const refusal = { status: 502, code: "not_stet" };
    await assert.rejects(stet.exportFile("ferry", "markdown"), refusal);
    await assert.rejects(stet.fetchFile("ferry", "text"), refusal);
    await assert.rejects(stet.importFile("ferry", "It sank.", { format: "markdown", base: "*" }), refusal);
  }
});

test("behind a proxy that decodes slashes, files and images reach the manuscript that they are for", async (t) => {
  await server.api("PUT", "manual/versions/1", "/content?format=text", "A chapter.");
  const { url } = await startGateway(t, (request) => request.url!.replaceAll("%2F", "/"));
  const stet = connect({ url, token: server.admin, database: newDir() });
  t.after(() => stet.close());
  assert.equal(new TextDecoder().decode((await stet.fetchFile("manual/versions/1", "text"))!.data), "\nA chapter.");
  const doc = await stet.open("manual/versions/1");
  const src = await doc.addImage(new Blob(["GIF89a"]));
  await doc.edit([{ insert: "\ufffc", attributes: { atom: "image", "atom.src": src } }]);
  await doc.saved();
  assert.equal(await server.api("GET", "manual/versions/1", `/images/${src.slice(-64)}`), "GIF89a");
});

test("once a gateway's session has ended, the editor offers its sign-in, and then saves", async (t) => {
  await server.api("PUT", "novel", "/content?format=text", "The ferry left at noon.");
  let session = "monday";
  const gateway = await startGateway(t, ({ url, headers }) => {
    if (headers.cookie === `gate=${session}`) return url!;
    if (headers["sec-fetch-mode"] !== "navigate") return [302, { location: "/gate" }];
    return [302, { location: url, "set-cookie": `gate=${session}; Path=/` }];
  });
  const ann = await new Laptop(await Network.to(gateway), server.token("Ann")).boot();
  t.after(() => ann.kill());
  const page = await ann.open("novel");
  await shows(page, ".status", /Saved/);

  session = "tuesday";
  ann.network.online = false;
  ann.network.online = true;
  await select(page, "noon.", true);
  await page.keyboard.type(" Late words.");
  await shows(page, ".notice", /gateway wants you to sign in/);
  const opening = ann.context.waitForEvent("page");
  await page.getByRole("button", { name: "Sign in" }).click();
  await shows(await opening, "h1", /You are signed in/);
  await eventually(async () => assert.match(await server.api("GET", "novel", "/content"), /Late words/));
  await page.getByRole("button", { name: "Sign in" }).waitFor({ state: "detached" });
});

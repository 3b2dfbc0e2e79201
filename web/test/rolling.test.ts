// Two releases answer behind one address, as during a rolling upgrade.

import assert from "node:assert/strict";
import { once } from "node:events";
import http from "node:http";
import type { AddressInfo } from "node:net";
import { test } from "node:test";
import { Laptop, Server } from "./harness.js";

test("a browser keeps no mixture of two releases' files", async (t) => {
  const server = await new Server().start();
  const ann = await Laptop.start(server, server.token("Ann"));
  t.after(() => Promise.all([ann.kill(), server.kill()]));

  // The other release's files differ, and so do the names of all that are named after their content.
  const hash = /-[\da-f]{12}\./g;
  let isOther = (_path: string) => false;
  const balancer = http.createServer(async ({ url = "/" }, response) => {
    if (url === "/blank") return response.end();
    if (isOther(url) && url.match(hash)) return response.writeHead(404).end();
    const answer = await fetch(server.url + url);
    const body = Buffer.from(await answer.arrayBuffer());
    response.writeHead(answer.status, { "Content-Type": answer.headers.get("Content-Type")! });
    response.end(isOther(url) ? body.toString().replaceAll(hash, "-000000000000.") : body);
  });
  await once(balancer.listen(0, "127.0.0.1").unref(), "listening");
  const page = await ann.newPage();
  await page.goto(`http://127.0.0.1:${(balancer.address() as AddressInfo).port}/blank`);

  // A registration whose first worker has failed is removed, so each attempt has a scope of its own.
  let attempts = 0;
  const install = () =>
    page.evaluate(async (scope) => {
      const { installing } = await navigator.serviceWorker.register("service-worker.js", { scope });
      while (["parsed", "installing"].includes(installing!.state))
        await new Promise((resolve) => installing!.addEventListener("statechange", resolve, { once: true }));
      return installing!.state !== "redundant";
    }, `/${++attempts}/`);
  for (const file of [/^\/$/, /^\/worker/, /\.wasm$/, /^\/main.*\.js$/]) {
    isOther = (path) => file.test(path);
    assert.equal(await install(), false, `it has kept the other release's ${file}`);
  }
  isOther = () => false;
  assert.equal(await install(), true);
});

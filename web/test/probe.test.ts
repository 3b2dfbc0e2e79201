import assert from "node:assert/strict";
import { test } from "node:test";
import { Probe } from "../src/worker/probe.js";
import { Network, Server } from "./harness.js";

test("in an outage, Firefox's laptop stops dialing until a fetch is answered", async (t) => {
  const server = await new Server().start();
  t.after(() => server.kill());
  const network = await Network.to(server);
  const probe = new Probe(`${network.url.replace("http", "ws")}/v1/sync`);
  network.online = false;
  let dials = 0;
  for (let i = 0; i < 20; i++) dials += Number(await probe.allowsDial());
  assert.ok(dials < 7, `it has dialed ${dials} times`);
  network.online = true;
  assert.ok(await probe.allowsDial());
});

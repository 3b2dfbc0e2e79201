// A laptop with more manuscripts than fit in memory, or more images than the service takes.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { createHash } from "node:crypto";
import { after, before, test } from "node:test";
import { eventually, Network, newDir, Server, sleep } from "../harness.js";
import { connect, imageOp, imagePath, run } from "../package.js";

let server: Server;
before(async () => void (server = await new Server().start()));
after(() => server.kill());

// The engine's memory is held to a sixteenth of WebAssembly's 4 GiB, and the books are smaller too.
test("the engine survives many manuscripts that are opened one at a time", { timeout: 300_000 }, async (t) => {
  const books = 40;
  const word = (i: number) => ({ insert: `${i % 50 ? " " : "\n"}word${i}`, attributes: i % 2 ? { bold: true } : {} });
  const book = JSON.stringify(Array.from({ length: 60_000 }, (_, i) => word(i)));
  const { child, until } = run(
    `const stet = connect(${JSON.stringify({ url: server.url, token: server.admin, database: newDir() })});
    for await (const name of (await import("node:readline")).createInterface(process.stdin)) {
      try {
        const doc = await stet.open(name);
        await doc.saved();
        await doc.close();
        console.log("read");
      } catch (error) {
        console.log(error.message);
      }
    }`,
    ["--wasm-max-mem-pages=4096"],
  );
  t.after(() => child.kill());
  for (let i = 1; i <= books; i++) {
    await server.api("PUT", `book ${i}`, "/content?format=delta", book);
    child.stdin.write(`book ${i}\n`);
    assert.equal(await until(/^read|^stet:/), "read", `book ${i}: the engine has died`);
  }
});

// As above, but no write succeeds. What is typed meanwhile is only in the engine's memory, so that must not run out.
test("the engine survives many manuscripts while the disk is full", { timeout: 600_000 }, async (t) => {
  const names = Array.from({ length: 40 }, (_, i) => `shelf ${i}`);
  const word = (i: number) => ({ insert: `${i % 50 ? " " : "\n"}word${i}`, attributes: i % 2 ? { bold: true } : {} });
  const book = JSON.stringify(Array.from({ length: 60_000 }, (_, i) => word(i)));
  const network = await Network.to(server);
  const options = { url: network.url, token: server.admin, database: newDir() };
  const first = connect(options);
  for (const name of names) {
    await server.api("PUT", name, "/content?format=delta", book);
    const doc = await first.open(name);
    await doc.saved();
    await doc.close();
  }
  await first.close();

  network.online = false;
  const { child, until } = run(
    `const stet = connect(${JSON.stringify(options)});
    const desk = await stet.open("desk");
    await desk.insert(0, "Before.");
    console.log("ready");
    let typed;
    for await (const name of (await import("node:readline")).createInterface(process.stdin)) {
      typed ??= desk.insert(0, "During. ");
      try {
        await (name ? (await stet.open(name)).close() : typed);
        console.log("done");
      } catch (error) {
        console.log(error.message);
      }
    }`,
    ["--wasm-max-mem-pages=4096"],
  );
  t.after(() => child.kill());
  const limitFiles = (bytes: number | string) => execFileSync("prlimit", [`--pid=${child.pid}`, `--fsize=${bytes}:`]);
  await until(/ready/);
  limitFiles(20);
  for (const name of names) {
    child.stdin.write(`${name}\n`);
    assert.equal(await until(/^done|^stet:/), "done", `${name}: the engine has died`);
  }
  limitFiles("unlimited");
  child.stdin.write("\n");
  assert.equal(await until(/^done|^stet:/), "done");
  network.online = true;
  await eventually(async () => assert.match(await server.api("GET", "desk", "/content"), /During. Before./));
});

// The open books take about a third of the engine's memory, so it dies if garbage may grow to twice their size.
test("garbage does not fill an engine that has many manuscripts open", { timeout: 600_000 }, async (t) => {
  const word = (i: number) => ({ insert: `${i % 50 ? " " : "\n"}word${i}`, attributes: i % 2 ? { bold: true } : {} });
  const book = JSON.stringify(Array.from({ length: 60_000 }, (_, i) => word(i)));
  const names = Array.from({ length: 12 }, (_, i) => `pile ${i}`);
  for (const name of names) await server.api("PUT", name, "/content?format=delta", book);
  const { child, until } = run(
    `const stet = connect(${JSON.stringify({ url: server.url, token: server.admin, database: newDir() })});
    try {
      for (const name of ${JSON.stringify(names)}) await (await stet.open(name)).saved();
      for (let i = 0; i < 50; i++) await (await stet.open("pile 0")).close();
      console.log("done");
    } catch (error) {
      console.log(error.message);
    }`,
    ["--wasm-max-mem-pages=4096"],
  );
  t.after(() => child.kill());
  assert.equal(await until(/./), "done");
});

test("manuscripts that do not fit in memory still send their edits, and move their pins", async (t) => {
  const network = await Network.to(server);
  const stet = connect({ url: network.url, token: server.admin, database: newDir() });
  t.after(() => stet.close());
  const names = ["large 1", "large 2", "large 3", "large 4"];
  const word = (i: number) => ({ insert: `${i % 50 ? " " : "\n"}word`, attributes: i % 2 ? { bold: true } : {} });
  const book = JSON.stringify(Array.from({ length: 150_000 }, (_, i) => word(i)));
  for (const name of names) {
    await server.api("PUT", name, "/content?format=delta", book);
    const doc = await stet.open(name);
    await doc.saved();
    await doc.close();
  }
  network.online = false;
  for (const name of names) {
    const doc = await stet.open(name);
    await doc.insert(1, "Offline.");
    await doc.edit([{ retain: 1 }, imageOp(await doc.addImage(new Blob([`GIF89a${name}`])))]);
    await doc.close();
    await server.cut(name);
  }
  await eventually(() => assert.equal(stet.unsent?.length, names.length));
  network.online = true;
  await eventually(() => assert.deepEqual(stet.unsent, []), 120_000);
  for (const name of names) assert.match((await server.api("GET", name, "/content")).slice(0, 300), /Offline/);

  network.online = false;
  for (const name of names) await server.cut(name);
  network.online = true;
  for (const name of names)
    await eventually(async () => {
      const { pins, cut } = JSON.parse(await server.api("GET", name, ""));
      assert.deepEqual(
        pins.map((pin: { cut: number }) => pin.cut),
        [cut],
      );
    }, 120_000);

  // Once each has had its turn, they are not loaded again and again.
  await eventually(async () => {
    const before = network.received;
    await sleep(5000);
    assert.ok(network.received - before < 100, "the laptop has come to rest");
  });
});

test("an image that the service has refused, and the writer has removed, holds nothing up", async (t) => {
  const stet = connect({ url: server.url, token: server.admin, database: newDir() });
  t.after(() => stet.close());
  const doc = await stet.open("album");
  await doc.insert(0, "See ");
  await doc.saved();
  // Others fill the manuscript, until the service takes no more.
  let [tried, taken, isFull] = [0, 0, false];
  const upload = async () => {
    while (!isFull && tried < 20_000) {
      const image = `GIF89a${tried++}`;
      const path = imagePath(createHash("sha256").update(image).digest("hex"));
      await server.api("PUT", "album", path, image, "image/gif").then(
        () => taken++,
        (error) => (isFull ||= /can have 10000 images/.test(error.message)),
      );
    }
  };
  await Promise.all(Array.from({ length: 8 }, upload));
  t.diagnostic(`the service took ${taken} images`);
  assert.ok(isFull);

  await doc.edit([imageOp(await doc.addImage(new Blob(["GIF89a too many"])))]);
  await eventually(() => assert.match(String(doc.status.error), /image cannot be saved/), 15_000);
  await doc.delete(0, 1);
  await eventually(() => assert.deepEqual([doc.status.state, doc.status.error], ["saved", undefined]), 20_000);
});

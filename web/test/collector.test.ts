// The engine merges while Go's collector runs nearly all the time, and overwrites what it frees. So a pointer that the
// collector has missed kills the engine at once, and not in one run of a hundred.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { eventually, Network, newDir, seeded, Server } from "./harness.js";
import { connect } from "./package.js";
import { pick, seeds } from "./random.js";

process.env.STET_STRESS_COLLECTOR = "1";

const server = await new Server().start();
const networks = await Promise.all([0, 1].map(() => Network.to(server)));
const laptops = networks.map(({ url }) => connect({ url, token: server.admin, database: newDir() }));
after(() => Promise.all(laptops.map((stet) => stet.close())).then(() => server.kill()));

const chapter = (n: number) =>
  `## Part ${n}\n\nThe tide **turned** at noon.[^${n}]\n\n| Item | Price |\n| - | - |\n| Tea | 10 |\n| Jam | 20 |\n\n[^${n}]: Or just after.\n\n`;

test("offline edits to tables and notes are merged under the collector's stress", async () => {
  for (const seed of seeds(1)) {
    const [name, random] = [`stress ${seed}`, seeded(seed)];
    await server.api(
      "PUT",
      name,
      "/content?format=markdown",
      Array.from({ length: 30 }, (_, n) => chapter(n)).join(""),
    );
    const docs = await Promise.all(laptops.map((stet) => stet.open(name)));
    const meet = async (...order: number[]) => {
      for (const i of order) {
        networks[i].online = true;
        await docs[i].saved();
      }
      await eventually(() => {
        assert.deepEqual([docs[0].status.state, docs[1].status.state], ["saved", "saved"]);
        assert.deepEqual(docs[0].delta(), docs[1].delta());
      });
    };
    await meet(0, 1);
    for (let round = 0; round < 8; round++) {
      for (const network of networks) network.online = false;
      const typed: string[] = [];
      for (const doc of docs) {
        const at = random(doc.length - 100);
        await doc.delete(at, 1 + random(40));
        await pick(random, [
          () => doc.move(at, 10, doc.length),
          () => doc.edit([{ retain: at }, { retain: 9, attributes: { italic: true } }]),
          () => doc.delete(at, 9).then(() => doc.undo()),
        ])();
        typed.push(String.fromCodePoint(0x4e00 + 2 * round + typed.length));
        await doc.insert(1 + random(doc.length - 1), typed.at(-1)!);
      }
      await (round % 2 ? meet(0, 1) : meet(1, 0));
      for (const letter of typed) assert.equal(docs[0].text().split(letter).length, 2, `seed ${seed}, round ${round}`);
    }
    await Promise.all(docs.map((doc) => doc.close()));
  }
});

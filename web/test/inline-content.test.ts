// Several writers type and erase in one inline node at the same moment.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Schema } from "prosemirror-model";
import { schema as basic } from "prosemirror-schema-basic";
import { EditorState } from "prosemirror-state";
import { EditorView } from "prosemirror-view";
import { load, stetPlugin } from "../src/prosemirror/index.js";
import { eventually, Network, newDir, seeded, Server, sleep } from "./harness.js";
import { connect } from "./package.js";
import { seeds } from "./random.js";
import { installDOM } from "./schemas.js";

const sidenote = { group: "inline", inline: true, content: "text*", toDOM: () => ["small", 0] as const };
const schema = new Schema({ nodes: basic.spec.nodes.addToEnd("sidenote", sidenote) });

test("each letter that is typed in an inline node is there once, unless it was erased", async (t) => {
  await installDOM();
  const server = await new Server().start();
  const network = await Network.to(server);
  const laptops = [server, server, network].map(({ url }) => connect({ url, token: server.admin, database: newDir() }));
  t.after(() => Promise.all(laptops.map((stet) => stet.close())).finally(() => server.kill()));
  for (const seed of seeds(5)) {
    const random = seeded(seed);
    const docs = await Promise.all([...laptops, laptops[0]].map((stet) => stet.open(`book${seed}`)));
    const views = docs.map(
      (doc) => new EditorView(null, { state: EditorState.create({ schema, plugins: [stetPlugin(doc)] }) }),
    );
    views.forEach(load);
    const meet = () =>
      eventually(() => {
        for (const doc of docs) assert.deepEqual([doc.status.state, doc.delta()], ["saved", docs[0].delta()]);
      }, 60_000);
    views[0].dispatch(views[0].state.tr.insert(1, schema.node("sidenote", null, schema.text("<abc>"))));
    await meet();

    const expected = new Set("<abc>");
    let release: (() => void) | undefined;
    for (let i = 0; i < 150; i++) {
      const view = views[random(views.length)];
      const [{ tr, doc }, letter] = [view.state, String.fromCodePoint(0x4e00 + i)];
      const at = 1 + random(doc.textContent.length - 1);
      if (random(4) === 0 && doc.textContent[at] !== ">") {
        expected.delete(doc.textContent[at]);
        view.dispatch(tr.delete(2 + at, 3 + at));
      } else {
        expected.add(letter);
        view.dispatch(tr.insertText(letter, 2 + at));
      }
      if (i === 40) release = network.hold();
      if (i === 100) release!();
      if (random(2) === 0) await sleep(random(10));
    }
    await meet();
    assert.equal([...views[0].state.doc.textContent].sort().join(""), [...expected].sort().join(""), `seed ${seed}`);
    for (const view of views) view.destroy();
  }
});

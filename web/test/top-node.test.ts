import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { Schema } from "prosemirror-model";
import { schema as basic } from "prosemirror-schema-basic";
import { EditorState } from "prosemirror-state";
import { EditorView } from "prosemirror-view";
import { load, stetPlugin } from "../src/prosemirror/index.js";
import { eventually, newDir, Server } from "./harness.js";
import { knownBug } from "./known-bug.js";
import { connect } from "./package.js";
import { installDOM } from "./schemas.js";

async function setLanguage(t: TestContext) {
  await installDOM();
  const server = await new Server().start();
  const stet = connect({ url: server.url, token: server.admin, database: newDir() });
  t.after(() => stet.close().finally(() => server.kill()));
  const [manuscript, notices] = [await stet.open("book"), [] as string[]];
  manuscript.on("notice", ({ message }) => notices.push(message));
  const nodes = basic.spec.nodes.update("doc", { content: "block+", attrs: { language: { default: "en" } } });
  function show() {
    const state = EditorState.create({ schema: new Schema({ nodes }), plugins: [stetPlugin(manuscript)] });
    const view = new EditorView(null, { state });
    load(view);
    return view;
  }
  const view = show();
  view.dispatch(view.state.tr.setDocAttribute("language", "fr"));
  view.destroy();
  return { notices, show };
}

knownBug("X27", "the language is lost", "a change to the top node's attributes is kept", async (t) => {
  const view = (await setLanguage(t)).show();
  view.destroy();
  assert.equal(view.state.doc.attrs.language, "fr", "the language is lost");
});

test("a change to the top node's attributes, which are not stored, is reported", async (t) => {
  const { notices } = await setLanguage(t);
  await eventually(
    () => assert.deepEqual(notices, ["the attributes of the document itself could not be kept"]),
    20_000,
  );
});

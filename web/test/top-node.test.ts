import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { Schema } from "prosemirror-model";
import { schema as basic } from "prosemirror-schema-basic";
import { EditorState } from "prosemirror-state";
import { EditorView } from "prosemirror-view";
import { load, stetPlugin } from "../src/prosemirror/index.js";
import { eventually, newDir, Server } from "./harness.js";
import { connect } from "./package.js";
import { installDOM } from "./schemas.js";

async function setLanguage(t: TestContext, language: string) {
  await installDOM();
  const server = await new Server().start();
  const stet = connect({ url: server.url, token: server.admin, database: newDir() });
  t.after(() => stet.close().finally(() => server.kill()));
  const [manuscript, notices] = [await stet.open("book"), [] as string[]];
  manuscript.on("notice", ({ message }) => notices.push(message));
  const nodes = basic.spec.nodes.update("doc", { content: "block+", attrs: { language: { default: "en" } } });
  function show(page = manuscript) {
    const state = EditorState.create({ schema: new Schema({ nodes }), plugins: [stetPlugin(page)] });
    const view = new EditorView(null, { state });
    load(view);
    t.after(() => view.destroy());
    return view;
  }
  const [view, other] = [show(), show(await stet.open("book"))];
  view.dispatch(view.state.tr.setDocAttribute("language", language));
  view.dispatch(view.state.tr.insertText("Oui"));
  assert.equal(view.state.doc.attrs.language, language);
  return { notices, show, other };
}

test("a change to the top node's attributes is kept, and reaches other editors", async (t) => {
  const { notices, show, other } = await setLanguage(t, "fr");
  await eventually(() =>
    assert.deepEqual([other.state.doc.attrs.language, other.state.doc.textContent], ["fr", "Oui"]),
  );
  await eventually(() => assert.equal(show().state.doc.attrs.language, "fr"));
  assert.deepEqual(notices, []);
});

test("an attribute of the top node that is too long to store is reported", async (t) => {
  const { notices } = await setLanguage(t, "x".repeat(600));
  await eventually(() => assert.match(notices.join(), /the document's language could not be kept/));
});

// Packs the package, installs it into an empty Vite and Tiptap project, and runs the examples of docs/integrating.md in
// it. It needs the npm registry, so it is not part of the tests. Run `make browser-tools` first.

import assert from "node:assert/strict";
import { execSync } from "node:child_process";
import { mkdirSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { awaitOutput, bin, GoLaptop, Laptop, newDir, Server, start, eventually } from "./harness.js";
import { shows } from "./page.js";

const server = await new Server().start();
const guide = readFileSync(bin("../docs/integrating.md"), "utf8").replaceAll("http://127.0.0.1:7380", server.url);
const [inBrowser, inNode] = [...guide.matchAll(/```js\n([^]*?)```/g)].map(([, code]) =>
  code.replace("TOKEN", server.admin),
);

assert.ok(
  readFileSync(bin("../README.md"), "utf8")
    .replaceAll("http://127.0.0.1:7380", server.url)
    .replace("TOKEN", server.admin)
    .includes(inBrowser),
  "the README's example is the guide's first",
);

process.chdir(newDir());
const run = (command: string) => execSync(command, { encoding: "utf8", stdio: ["ignore", "pipe", "inherit"] });
mkdirSync("data");
writeFileSync("data/token", server.admin);
writeFileSync("package.json", '{"type":"module"}');
writeFileSync("index.html", '<div id="editor"></div><script type="module" src="main.js"></script>');
writeFileSync("main.js", inBrowser);
writeFileSync("example.js", inNode);
run(`npm pack --silent ${JSON.stringify(join(import.meta.dirname, ".."))}`);
run(
  "npm install --silent --ignore-scripts ./stetsync-stet-*.tgz vite @tiptap/core @tiptap/pm @tiptap/starter-kit @tiptap/extension-table",
);

assert.equal(run("node example.js").trim(), "Let it stand.");
console.log("the Node example works");

run("npx vite build --logLevel error");
const [go, laptop] = [new GoLaptop(server, "novel"), await Laptop.start(server, server.admin)];
await go.saved();
for (const mode of ["dev", "preview"]) {
  const [url] = await awaitOutput(
    start("npx", ["vite", mode, "--host", "127.0.0.1"]),
    /http:\/\/127\.0\.0\.1:\d+(?=\/)/,
  );
  const page = await laptop.newPage();
  await page.goto(url);
  await page.locator(".ProseMirror").pressSequentially(`Typed in ${mode}. `);
  await eventually(async () => assert.match(JSON.stringify((await go.read()).Replay), new RegExp(`Typed in ${mode}`)));
  await go.edit([{ insert: `Go saw ${mode}. `, attributes: { bold: true } }]);
  await shows(page, ".ProseMirror strong", new RegExp(`Go saw ${mode}`));
  console.log(`the Tiptap example syncs under vite ${mode}`);
}
assert.deepEqual(laptop.errors, []);
process.exit();

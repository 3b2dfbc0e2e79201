// Follows docs/integrating.md in an empty directory. Every command and file comes from that page, and only the server's
// port is changed. It needs the npm registry, so it runs apart from the others, by `make test-guide`.

import assert from "node:assert/strict";
import { execFile, type ExecFileException } from "node:child_process";
import { cpSync, mkdirSync, readdirSync, readFileSync, rmSync, symlinkSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, test } from "node:test";
import { promisify } from "node:util";
import { prosemirrorJSONToYDoc } from "y-prosemirror";
import * as Y from "yjs";
import { awaitOutput, bin, eventually, GoLaptop, kill, Laptop, newDir, Server, start } from "./harness.js";
import { shows } from "./page.js";
import { fullSchema } from "./schemas.js";

// This stands for the repository after `make run`, but with data of its own.
const repository = newDir();
for (const name of ["bin", "web"]) symlinkSync(bin(`../${name}`), join(repository, name));
mkdirSync(join(repository, "data"));
const server = await new Server(join(repository, "data")).start();
const laptop = await Laptop.start(server, server.admin);
const go = new GoLaptop(server, "novel");
Object.assign(process.env, { STET: repository, NO_COLOR: "1", NEXT_TELEMETRY_DISABLED: "1" });
// `npm run` leaves settings in the environment that a reader of the guide would not have.
for (const name in process.env) if (/^npm_(?!config_(registry|cache|userconfig)$)/.test(name)) delete process.env[name];

const read = (path: string) => readFileSync(bin(`../${path}`), "utf8");
const workplace = newDir();
const app = join(workplace, "my-app");

/** Returns one section of a page, and its blocks of code. Their clients reach the server over a network that can be cut. */
function section(path: string, heading: string) {
  const sections = read(path).replaceAll("http://127.0.0.1:7380", laptop.network.url).split(/^#+ /m);
  const text = sections.find((each) => each.startsWith(`${heading}\n`)) ?? assert.fail(`${path} has no "${heading}"`);
  return { text, blocks: [...text.matchAll(/```\w+\n([^]*?)```/g)].map(([, code]) => code) };
}

const shell = async (cwd: string, script: string) =>
  (await promisify(execFile)("bash", ["-ec", script], { cwd })).stdout;

const stops = [laptop.kill, go.kill, () => server.kill()];
after(() => Promise.all(stops.map((stop) => stop())));

/** Runs commands that end by serving a page, and opens it. */
async function visit(cwd: string, script: string) {
  const vite = start("bash", ["-ec", `cd "$0"\n${script}`, cwd]);
  stops.push(() => kill(vite));
  const [url] = await awaitOutput(vite, /http:\/\/localhost:\d+(?=[/\s])/);
  const page = await laptop.newPage();
  page.on("console", (message) => {
    if (message.type() === "error" && !/WebSocket|Failed to load resource/.test(message.text()))
      laptop.errors.push(new Error(message.text()));
  });
  await page.goto(url);
  return page;
}

const saved = (pattern: RegExp) =>
  eventually(async () => assert.match(JSON.stringify((await go.read()).Replay), pattern));

/** Edits go both ways, and those made offline survive a reload. */
async function checkReactApp(cwd: string, script: string, word: string) {
  const page = await visit(cwd, script);
  await shows(page, "output", /saved/);
  await page.locator(".tiptap").pressSequentially(`Typed ${word}.`);
  await saved(new RegExp(`Typed ${word}`));
  await go.edit([{ insert: `Go saw ${word}.`, attributes: { italic: true } }]);
  await shows(page, ".tiptap em", new RegExp(`Go saw ${word}`));

  laptop.network.online = false;
  try {
    await page.getByRole("button", { name: "Bold" }).click();
    await page.locator(".tiptap:focus").pressSequentially(`Offline ${word}.`);
    await shows(page, "output", /offline/);
    await page.reload();
    await shows(page, ".tiptap", new RegExp(`Offline ${word}`));
  } finally {
    laptop.network.online = true;
  }
  await saved(new RegExp(`Offline ${word}\\.","attributes":{"bold":true`));
  await shows(page, "output", /saved/);
  assert.deepEqual(laptop.errors.splice(0), []);
  await page.close();
}

test("the guide's React app works, in development and once built", async () => {
  const { text, blocks } = section("docs/integrating.md", "In a new React app");
  const [setUp, code, serve, ...others] = blocks;
  assert.deepEqual(others, [], "this test must follow every step");
  await shell(workplace, setUp);
  writeFileSync(join(app, text.match(/Replace `(.*?)`/)![1]), code);
  await checkReactApp(app, serve, "in development");
  await checkReactApp(app, "npm run build && npm run preview", "once built"); // the build checks the types too
  assert.equal(code, read("examples/react/src/App.tsx"));
});

test("the guide's Node program works", async () => {
  const { text, blocks } = section("docs/integrating.md", "With no editor, or under Node");
  const [, file, command] = text.match(/Save this as `(.*?)`.* run `(.*?)`/)!;
  writeFileSync(join(app, file), blocks[0]);
  assert.equal((await shell(app, command)).trim(), "Let it stand.");
});

test("the guide's import from Yjs works", async () => {
  const { text, blocks } = section("docs/integrating.md", "Coming from Yjs");
  const heading = { type: "heading", attrs: { level: 2 }, content: [{ type: "text", text: "From Yjs" }] };
  const ydoc = prosemirrorJSONToYDoc(fullSchema, { type: "doc", content: [heading] }, "default");
  writeFileSync(join(app, text.match(/as `(.*?)`/)![1]), Y.encodeStateAsUpdate(ydoc));
  await shell(app, blocks[0]);
  assert.equal((await server.api("GET", "old-novel", "/content?format=markdown")).trim(), "## From Yjs");
});

test("the README's example works", async () => {
  const [code] = section("README.md", "In JavaScript").blocks;
  writeFileSync(join(app, "index.html"), '<div id="editor"></div><script type="module" src="readme.js"></script>');
  writeFileSync(join(app, "readme.js"), code.replace("TOKEN", server.admin));
  const page = await visit(app, "npm run dev");
  await page.locator(".tiptap").pressSequentially("Without React.");
  await saved(/Without React/);
  assert.deepEqual(laptop.errors.splice(0), []);
  await page.close();
});

test("examples/react works as its README says", async () => {
  const copy = join(repository, "examples/react");
  cpSync(bin("../examples/react"), copy, { recursive: true, filter: (path) => !path.endsWith("node_modules") });
  await checkReactApp(copy, section("examples/react/README.md", "Stet in React").blocks[0], "in the example");
});

test("examples/checker works as its README says", async () => {
  const copy = join(repository, "examples/checker");
  cpSync(bin("../examples/checker"), copy, { recursive: true, filter: (path) => !path.endsWith("node_modules") });
  const said = await shell(copy, section("examples/checker/README.md", "A style checker").blocks[0]);
  assert.match(said, /found 54 dated.*accepted 28 corr.*Opticks found the other 26.*26 anchors still/s);
});

/**
 * On a busy machine npm can go idle for good while it unpacks, and it has no limit of its own for that. So a stalled
 * install of Next.js starts over, once. The package is no part of this: it gets no second chance.
 */
async function installNext(cwd: string) {
  const args = ["install", "--no-audit", "--no-fund", "next@16", "react", "react-dom"];
  const install = (timeout: number) => promisify(execFile)("npm", args, { cwd, timeout, killSignal: "SIGKILL" });
  await install(75_000).catch((error: ExecFileException) => {
    if (!error.killed) throw error;
    console.warn("npm stalled while installing Next.js, and starts over");
    rmSync(join(cwd, "node_modules"), { recursive: true, force: true });
    return install(150_000);
  });
}

test("the package builds in Next.js with no configuration, and works there", async () => {
  const next = newDir();
  mkdirSync(join(next, "app"));
  const options = JSON.stringify({ url: laptop.network.url, token: server.admin });
  const files = {
    "package.json": `{ "private": true }`,
    "app/layout.js": "export default ({ children }) => <html><body>{children}</body></html>;",
    "app/page.js": `"use client";
      import { connect } from "@stetsync/stet";
      import { useEffect } from "react";
      export default function Page() {
        useEffect(() => void connect(${options}).open("novel").then((novel) => novel.insert(novel.length, "From Next.")), []);
        return <p>Opening</p>;
      }`,
  };
  for (const [name, text] of Object.entries(files)) writeFileSync(join(next, name), text);
  await installNext(next);
  await shell(next, `npm install --no-audit --no-fund "${app}"/*.tgz && npx next build`);
  await visit(next, "npx next start --hostname localhost --port 0");
  await saved(/From Next\./);
});

test("the package installs from the repository's git URL", async () => {
  const [{ description: _, scripts: __, ...outer }, inner] = ["", "web/"].map((dir) =>
    JSON.parse(read(`${dir}package.json`)),
  );
  for (const field in outer) assert.deepEqual(outer[field], inner[field], `the two package.json differ in ${field}`);
  const project = newDir();
  writeFileSync(join(project, "package.json"), `{ "private": true }`);
  writeFileSync(
    join(project, "write.mjs"),
    `import { connect } from "@stetsync/stet";
    const stet = connect(${JSON.stringify({ url: server.url, token: server.admin })});
    const novel = await stet.open("novel");
    await novel.insert(novel.length, "From git.");
    await novel.saved();
    await stet.close();`,
  );
  await shell(project, `npm install --no-audit --no-fund "git+file://${bin("..")}" && node write.mjs`);
  await saved(/From git\./);
});

test("the package is fit to publish", async () => {
  const tarball = join(
    app,
    readdirSync(app).find((name) => name.endsWith(".tgz"))!,
  );
  await shell(bin("../web"), `npx publint run --strict "${tarball}"`);
  const files = readdirSync(join(app, "node_modules/@stetsync/stet")).filter((name) => name !== "node_modules");
  assert.deepEqual(files, ["LICENSE", "README.md", "lib", "package.json"]);

  // Every entry's declarations must compile by themselves, as Node and as bundlers resolve them.
  const entries = Object.keys(JSON.parse(read("web/package.json")).exports).filter((entry) => !/\w\./.test(entry));
  const imports = entries.map((entry, i) => `export * as entry${i} from "@stetsync/stet${entry.slice(1)}";\n`);
  writeFileSync(join(app, "entries.ts"), imports.join(""));
  for (const module of ["nodenext", "preserve"])
    await shell(app, `npx tsc --ignoreConfig --noEmit --strict --module ${module} entries.ts`);
});

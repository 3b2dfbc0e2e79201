// Installs the last commit as users would: the package, the Go module and the binary. `make installs` runs it.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { mkdirSync, readFileSync, writeFileSync } from "node:fs";
import { dirname, join } from "node:path";
import { after, test } from "node:test";
import { promisify } from "node:util";
import { awaitOutput, bin, kill, Laptop, newDir, Server, start } from "./harness.js";
import { shows } from "./page.js";

Object.assign(process.env, { NO_COLOR: "1", NEXT_TELEMETRY_DISABLED: "1" });
for (const name in process.env) if (/^npm_(?!config_(registry|cache|userconfig)$)/.test(name)) delete process.env[name];

const shell = async (cwd: string, script: string, env: Record<string, string> = {}) =>
  (await promisify(execFile)("bash", ["-ec", script], { cwd, env: { ...process.env, ...env } })).stdout.trim();

function projectOf(files: Record<string, string>): string {
  const dir = newDir();
  for (const [name, text] of Object.entries(files)) {
    mkdirSync(dirname(join(dir, name)), { recursive: true });
    writeFileSync(join(dir, name), text);
  }
  return dir;
}

const repository = newDir();
await shell(repository, `git clone --quiet --depth 1 "file://${bin("..")}" . && git tag v1.99.0`);
const packed = join(repository, "web", await shell(repository, "cd web && npm ci --silent && npm pack --silent"));
const server = await new Server().start();
const laptop = await Laptop.start(server, server.admin);
after(() => Promise.all([laptop.kill(), server.kill()]));

const write = (name: string) => `
  import { connect } from "@stetsync/stet";
  export async function write() {
    const doc = await connect(${JSON.stringify({ url: server.url, token: server.admin })}).open("${name}");
    await doc.insert(0, "Let it stand.");
    await doc.saved();
    document.querySelector("p").textContent = "Saved";
  }`;

const bundlers = {
  Vite: {
    packages: "vite",
    files: {
      "index.html": `<p>Opening</p><script type="module">import { write } from "./write.js"; write();</script>`,
    },
    build: "npx vite build",
    serve: "npx vite preview --port 0",
  },
  "Next.js": {
    packages: "next@16 react react-dom",
    files: {
      "app/layout.js": "export default ({ children }) => <html><body>{children}</body></html>;",
      "app/page.js": `"use client";
        import { useEffect } from "react";
        import { write } from "../write.js";
        export default function Page() {
          useEffect(() => void write(), []);
          return <p>Opening</p>;
        }`,
    },
    build: "npx next build",
    serve: "npx next start --hostname localhost --port 0",
  },
};

for (const [source, spec] of Object.entries({ "a packed file": packed, "a git URL": `git+file://${repository}` }))
  for (const [bundler, { packages, files, build, serve }] of Object.entries(bundlers))
    test(`the package from ${source} builds in ${bundler}, and runs in Chromium`, async (t) => {
      const app = projectOf({ "package.json": `{ "private": true }`, "write.js": write(t.name), ...files });
      await shell(app, `npm install --no-audit --no-fund ${packages} "${spec}" && ${build}`);
      const serving = start("bash", ["-ec", `cd "$0" && ${serve}`, app]);
      t.after(() => kill(serving));
      const [url] = await awaitOutput(serving, /http:\/\/localhost:\d+(?=[/\s])/);
      const page = await laptop.newPage();
      await page.goto(url);
      await shows(page, "p", /Saved/);
      assert.equal(await server.api("GET", t.name, "/content?format=text"), "Let it stand.");
      assert.deepEqual(laptop.errors.splice(0), []);
    });

// Git finds the module's address in the clone, and may go nowhere else. The made-up version stays out of the real module cache.
const [cache, proxy] = (await shell(".", "go env GOMODCACHE GOPROXY")).split("\n");
const goEnv = {
  GOPRIVATE: "github.com/stetsync",
  GOMODCACHE: newDir(),
  GOFLAGS: "-modcacherw",
  GOPROXY: `file://${cache}/cache/download,${proxy}`,
  GIT_ALLOW_PROTOCOL: "file",
  GIT_CONFIG_COUNT: "1",
  GIT_CONFIG_KEY_0: `url.file://${repository}.insteadOf`,
  GIT_CONFIG_VALUE_0: "https://github.com/stetsync/stet",
};

test("go get is enough to run the Go example", async () => {
  const example = readFileSync(bin("../examples/sync/main.go"), "utf8");
  assert.match(example, /127\.0\.0\.1:7380/);
  const app = projectOf({
    "main.go": example.replaceAll("127.0.0.1:7380", new URL(server.url).host),
    "data/token": server.admin,
  });
  const said = await shell(app, "go mod init app && go get github.com/stetsync/stet/client && go run .", goEnv);
  assert.ok(said && example.includes(`// ${said}`), said);
});

test("go install gives a binary that serves", async (t) => {
  const [GOBIN, installed] = [newDir(), new Server()];
  await shell(GOBIN, "go install github.com/stetsync/stet/cmd/stet@latest", { ...goEnv, GOBIN });
  installed.binary = join(GOBIN, "stet");
  await installed.start();
  t.after(() => installed.kill());
  await installed.api("PUT", "novel", "/content?format=markdown", "Let it stand.");
  assert.match(await installed.api("GET", "novel", "/content?format=text"), /Let it stand/);
  assert.match(await (await fetch(installed.url)).text(), /make web/); // the editor needs npm, and its page says so
});

// Builds the package into lib/, and the editor, gzipped for embedding, into static/app/.

import { execFileSync } from "node:child_process";
import { createHash } from "node:crypto";
import { cpSync, mkdirSync, readdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { basename } from "node:path";
import { gzipSync } from "node:zlib";
import { build } from "esbuild";

process.chdir(import.meta.dirname);
const run = (command, args, env) =>
  execFileSync(command, args, {
    env: { ...process.env, ...env },
    stdio: ["ignore", "pipe", "inherit"],
    encoding: "utf8",
  });
const common = {
  bundle: true,
  format: "esm",
  target: "es2022",
  alias: { "go:wasm_exec": `${run("go", ["env", "GOROOT"]).trim()}/lib/wasm/wasm_exec.js` },
};

/** The licences of what is compiled into the package: Go's runtime, the engine's Go modules, and the worker's `idb`. */
function thirdPartyLicenses() {
  const format = "{{with .Module}}{{if not .Main}}{{.Path}}\t{{.Dir}}{{end}}{{end}}";
  const modules = run("go", ["list", "-deps", "-f", format, "./wasm"], { GOOS: "js", GOARCH: "wasm" });
  const directories = new Map([
    ["Go", run("go", ["env", "GOROOT"]).trim()],
    ["idb", "node_modules/idb"],
    ...modules
      .split("\n")
      .filter(Boolean)
      .map((line) => line.split("\t")),
  ]);
  const sections = [...directories].map(([name, directory]) => {
    const files = readdirSync(directory).filter((file) => /^(LICEN[CS]E|NOTICE)/.test(file));
    return [`# ${name}\n`, ...files.map((file) => readFileSync(`${directory}/${file}`, "utf8"))].join("\n");
  });
  return sections.join("\n");
}

rmSync("lib", { recursive: true, force: true });
run(
  "go",
  [
    "build",
    "-trimpath",
    "-buildvcs=false",
    ...(process.env.STET_DEBUG ? [] : ["-ldflags=-s -w"]),
    "-o",
    "lib/stet.wasm",
    "./wasm",
  ],
  {
    GOOS: "js",
    GOARCH: "wasm",
  },
);
execFileSync("npx", ["tsc", "-p", "tsconfig.lib.json"], { stdio: "inherit" });
await build({ ...common, entryPoints: ["src/worker/browser.ts"], outfile: "lib/worker.js", minify: true });
await build({
  ...common,
  entryPoints: ["src/worker/node.ts"],
  outfile: "lib/worker-node.js",
  platform: "node",
  packages: "external",
});
cpSync("../LICENSE", "LICENSE");
writeFileSync("lib/THIRD-PARTY-LICENSES", thirdPartyLicenses());

// STET_DEBUG leaves the editor unminified, and the symbols in stet.wasm above. It is off because the files are then
// larger. Set it to debug or profile. Neither gain nor cost was measured, and no journal entry or guide covers it.
const inMemory = { ...common, outdir: "static/app", write: false, minify: !process.env.STET_DEBUG };
const files = new Map();

/** A file's name says what is in it. So during an upgrade no server can answer a page with another release's. */
function addByContent(name, data) {
  const hash = createHash("sha256").update(data).digest("hex").slice(0, 12);
  const named = name.replace(".", `-${hash}.`);
  files.set(named, data);
  return named;
}

const [workerFile, engineFile] = ["worker.js", "stet.wasm"].map((name) =>
  addByContent(name, readFileSync(`lib/${name}`)),
);
const editor = await build({
  ...inMemory,
  entryPoints: ["editor/main.tsx"],
  loader: { ".woff2": "file" },
  define: { WORKER_FILE: JSON.stringify(workerFile), ENGINE_FILE: JSON.stringify(engineFile) },
});
let page = readFileSync("editor/index.html", "utf8");
for (const { path, contents } of editor.outputFiles) {
  const name = basename(path);
  if (name.endsWith(".woff2")) files.set(name, contents);
  else page = page.replace(`"${name}"`, `"${addByContent(name, contents)}"`);
}
files.set("index.html", page).set("icon.svg", readFileSync("editor/icon.svg"));

const version = [...files.values()].reduce((hash, data) => hash.update(data), createHash("sha256")).digest("hex");
const needed = [...files.keys()]
  .filter((name) => !name.endsWith(".woff2") || name.includes("-latin-wght"))
  .map((name) => name.replace("index.html", "./"));
const define = { FILES: JSON.stringify(needed), VERSION: JSON.stringify(version.slice(0, 16)) };
const worker = await build({ ...inMemory, entryPoints: ["editor/service-worker.ts"], format: "iife", define });
files.set("service-worker.js", worker.outputFiles[0].contents);

rmSync("static/app", { recursive: true, force: true });
mkdirSync("static/app");
for (const [name, data] of files) writeFileSync(`static/app/${name}.gz`, gzipSync(data, { level: 9 }));

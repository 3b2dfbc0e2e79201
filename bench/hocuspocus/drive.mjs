// Plays a timed script against Hocuspocus, open loop, and prints a last line like that of `stetlab load`:
//   node drive.mjs SCRIPT [--cores 0,1] [--driver-cores 2-15] [--drivers 12]
import { spawn } from "node:child_process";
import { once } from "node:events";
import { createReadStream, mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { fileURLToPath } from "node:url";
import { parseArgs } from "node:util";
import { createGunzip } from "node:zlib";

const { values: flags, positionals: [script] } = parseArgs({
  allowPositionals: true,
  options: {
    cores: { type: "string", default: "0" }, // one server on each
    "driver-cores": { type: "string" },
    drivers: { type: "string", default: "4" },
    "warm-up": { type: "string", default: "0" }, // seconds whose waits are not counted, while the JIT compiles
    patience: { type: "string", default: "30" }, // seconds, for the last edits to arrive
  },
});

const dir = mkdtempSync(join(tmpdir(), "hocuspocus-"));
const children = [];
process.on("exit", () => {
  for (const child of children) child.kill("SIGKILL");
  rmSync(dir, { recursive: true, force: true });
});
for (const signal of ["SIGINT", "SIGTERM"]) process.on(signal, () => process.exit(1));

function start(cores, file, ...args) {
  const node = [process.execPath, "--max-old-space-size=8192", fileURLToPath(new URL(file, import.meta.url)), ...args];
  const [program, ...rest] = cores ? ["taskset", "-c", cores, ...node] : node;
  const child = spawn(program, rest, { stdio: ["ignore", "inherit", "inherit", "ipc"], serialization: "advanced" });
  children.push(child.on("exit", () => process.exit(1)));
  return child;
}

const reply = async (child) => (await once(child, "message"))[0];
const askAll = (group, message) => Promise.all(group.map((child, i) => (child.send(message(i)), reply(child))));

// deal gives each manuscript to one of n hands, the busiest first and each to the hand with the least so far.
function deal(weights, n) {
  const loads = Array(n).fill(0);
  const hands = new Map();
  for (const [name, weight] of [...weights].sort((a, b) => b[1] - a[1])) {
    const hand = loads.indexOf(Math.min(...loads));
    loads[hand] += weight;
    hands.set(name, hand);
  }
  return hands;
}

function percentiles(lists) {
  const sorted = Float64Array.from(lists.flat()).sort();
  const at = (q) => Math.round(10 * (sorted[Math.ceil(q * sorted.length) - 1] ?? 0)) / 10;
  return { p50: at(0.5), p99: at(0.99), max: at(1) };
}

const servers = flags.cores.split(",").map((core, i) => start(core, "server.mjs", join(dir, `${i}.sqlite`)));
const listening = Promise.all(servers.map(reply));
const drivers = Array.from({ length: Number(flags.drivers) }, () => start(flags["driver-cores"], "laptops.mjs"));

const steps = [];
const weights = new Map();
const file = createReadStream(script);
for await (const line of createInterface({ input: script.endsWith(".gz") ? file.pipe(createGunzip()) : file })) {
  if (line.trim() === "") continue;
  const step = { doc: "doc", ...JSON.parse(line) };
  if (step.t === undefined) throw new Error(`not a timed step: ${line}`);
  steps.push(step);
  weights.set(step.doc, (weights.get(step.doc) ?? 1) + (step.t > 0));
}

const ports = await listening;
const serverOf = deal(weights, servers.length);
const driverOf = deal(weights, drivers.length);
await askAll(drivers, (i) => ({
  urls: [...serverOf].filter(([name]) => driverOf.get(name) === i).map(([name, s]) => [name, `ws://127.0.0.1:${ports[s]}`]),
  steps: steps.filter((s) => driverOf.get(s.doc) === i || s.op === "online" || s.op === "offline"),
  patience: 1000 * flags.patience,
  warmUp: 1000 * flags["warm-up"],
}));
await new Promise((done) => setTimeout(done, 2500)); // storing the stage is not measured

const cpuSeconds = async () => (await askAll(servers, () => "cpu")).reduce((sum, u) => sum + (u.user + u.system) / 1e6, 0);
const cpuBefore = await cpuSeconds();
const began = Date.now() + 20;
await askAll(drivers, () => began);
const cpu = (await cpuSeconds()) - cpuBefore;
const seconds = (Date.now() - began) / 1000;
const results = await askAll(drivers, () => "finish");

const total = (field) => results.reduce((sum, r) => sum + r[field], 0);
console.log(JSON.stringify({
  edits: total("edits"),
  edits_per_s: Math.round(total("edits") / seconds),
  announcements: total("announcements"),
  unseen: total("unseen"),
  wrong: total("wrong"),
  seen_ms: percentiles(results.map((r) => r.seen)),
  driver_late_ms: percentiles(results.map((r) => r.late)),
  server_cores: Math.round((100 * cpu) / seconds) / 100,
}));
process.exit(0);

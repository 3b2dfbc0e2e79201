// Finds the highest rate at which each system keeps p99 within 50 ms, with all of its servers on the same cores.
// README.md explains the method. The last line printed is the result.
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { parseArgs, promisify } from "node:util";
import { workload } from "./workload.mjs";

const here = (file) => fileURLToPath(new URL(file, import.meta.url));
const { values: flags } = parseArgs({
  options: {
    stet: { type: "string", default: here("../../bin/stet") },
    cores: { type: "string", default: "2" }, // for the servers; the laptops get all the others
    seconds: { type: "string", default: "12" }, // of each run; Hocuspocus stores a busy document every 10
    budget: { type: "string", default: "115" }, // seconds for each system's sweep
    "from-peer": { type: "string", default: "1000" }, // the first rate for each core
    "from-stet": { type: "string", default: "4000" },
    seed: { type: "string", default: "1" },
    "stet-flags": { type: "string", default: "" }, // for its nodes
  },
});
const gate = 50;

const allowed = /Cpus_allowed_list:\s*(\S+)/.exec(readFileSync("/proc/self/status", "utf8"))[1].split(",").flatMap((range) => {
  const [from, to = from] = range.split("-").map(Number);
  return Array.from({ length: to - from + 1 }, (_, i) => from + i);
});
const serverCores = allowed.slice(0, flags.cores);
const laptopCores = allowed.slice(flags.cores);
if (laptopCores.length === 0) throw new Error("no cores are left for the laptops");

const dir = mkdtempSync(join(tmpdir(), "stet-peer-"));
const script = join(dir, "script.jsonl");
process.on("exit", () => rmSync(dir, { recursive: true, force: true }));

async function lastLine(timeout, program, ...args) {
  const { stdout } = await promisify(execFile)(program, args, { timeout: Math.ceil(timeout) });
  return JSON.parse(stdout.trim().split("\n").at(-1));
}

const systems = {
  async peer(timeout) {
    const r = await lastLine(timeout, process.execPath, here("drive.mjs"), script, "--cores", `${serverCores}`, "--patience", "5", "--warm-up", "3",
      "--driver-cores", `${laptopCores}`, "--drivers", `${Math.min(laptopCores.length, 8 * serverCores.length)}`);
    return { ...r.seen_ms, right: r.unseen + r.wrong === 0, used: r.server_cores, driver_late_p99: r.driver_late_ms.p99 };
  },

  // Three store nodes, which sync every write, and one editing server.
  async stet(timeout) {
    const data = mkdtempSync(join(dir, "cluster-"));
    const cluster = spawn("taskset", ["-c", `${serverCores}`, flags.stet, "cluster", "--data", data, "--stores", "3", "--servers", "1",
      "--", ...flags["stet-flags"].split(" ").filter(Boolean)], { stdio: "ignore" });
    const ended = once(cluster, "exit");
    try {
      const r = await lastLine(timeout, "taskset", "-c", `${laptopCores}`, `${flags.stet}lab`, "load", "--quiet", "--presence", "--script", script,
        "--cluster", join(data, "cluster.json"), "--data", data, "--laptops-per-disk", "1000", "--end-within", "0");
      const { p50, p99, max } = r.seen_ms;
      return { p50, p99, max, right: r.lost + r.late + r.wrong === 0, used: r.server_cores + r.store_cores, driver_late_p99: r.lag_ms.p99 };
    } finally {
      cluster.kill();
      await ended;
      rmSync(data, { recursive: true });
    }
  },
};

// sweep doubles or halves the rate until it has a pass and a miss, and then narrows the gap while time allows.
async function sweep(system) {
  const deadline = Date.now() + 1000 * flags.budget;
  let [best, missed, took] = [undefined, Infinity, 0];
  for (let perCore = Number(flags[`from-${system}`]); Date.now() + took < deadline && !(missed < 1.05 * best?.edits_per_s_per_core); ) {
    const started = Date.now();
    writeFileSync(script, workload(perCore * serverCores.length, Number(flags.seconds), Number(flags.seed)));
    const result = await systems[system](Math.max(1, deadline - Date.now())).catch((error) => {
      if (!error.killed) throw error;
    });
    if (!result) break; // out of time, which is neither a pass nor a miss
    const run = { edits_per_s_per_core: perCore, ...result, used: Math.round(100 * result.used) / 100 };
    console.log(JSON.stringify({ system, ...run }));
    if (run.right && run.p99 <= gate) best = run;
    else missed = perCore;
    perCore = Math.round(!best ? perCore / 2 : missed === Infinity ? 2 * perCore : Math.sqrt(best.edits_per_s_per_core * missed));
    took = Date.now() - started;
  }
  return { edits_per_s_per_core: 0, ...best, missed_at: missed };
}

const [peer, stet] = [await sweep("peer"), await sweep("stet")];
const ratio = Math.round((100 * stet.edits_per_s_per_core) / peer.edits_per_s_per_core) / 100;
console.log(JSON.stringify({ cores: serverCores.length, gate_p99_ms: gate, peer, stet, ratio }));

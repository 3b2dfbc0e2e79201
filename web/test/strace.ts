// A kill keeps what was written but not synced, so no test of crashes can miss a sync. This follows a laptop's system
// calls instead: each word must be on the disk before it is acknowledged, and before it is sent.

import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { readFileSync, realpathSync } from "node:fs";
import { dirname, join } from "node:path";
import { createInterface } from "node:readline";
import type { TestContext } from "node:test";
import { kill, newDir, start } from "./harness.js";

export const skip =
  spawnSync("strace", ["-o", "/dev/null", "true"]).status === 0 ? false : "strace is missing, or may not trace";

/** A system call that succeeded. Its times are the lines of the trace on which it began and ended. */
type Call = {
  name: string;
  descriptor: string;
  path: string;
  strings: Buffer[];
  text: string;
  began: number;
  ended: number;
};

const unhex = (escaped: string) => Buffer.from(escaped.replaceAll("\\x", ""), "hex");

function readTrace(file: string): Call[] {
  const calls: Call[] = [];
  const unfinished = new Map<string, { head: string; began: number }>();
  for (const [ended, line] of readFileSync(file, "latin1").split("\n").entries()) {
    const [, thread, rest] = line.match(/^(\d+) +(.*)/) ?? [];
    if (!thread) continue;
    if (rest.endsWith("<unfinished ...>")) {
      unfinished.set(thread, { head: rest, began: ended });
      continue;
    }
    const { head, began } = rest.startsWith("<...") ? unfinished.get(thread)! : { head: "", began: ended };
    const text = head + rest;
    const [, name, descriptor, path] = text.match(/^(\w+)\((?:(\d+)<([^>]*)>)?/) ?? [];
    if (!name || !/\) += \d/.test(text)) continue;
    const strings = [...text.matchAll(/"([^"]*)"/g)].map((found) => unhex(found[1]));
    calls.push({ name, descriptor, path: unhex(path ?? "").toString(), strings, text, began, ended });
  }
  return calls;
}

/** Whether some bytes hold a word under a mask of four bytes, as a WebSocket's frame would. */
function holdsMasked(bytes: Buffer, word: string) {
  const unmasked = (b: Buffer) => Buffer.from(b.subarray(4).map((byte, i) => byte ^ b[i]));
  // A browser's processes pass it to each other with no mask.
  return !bytes.includes(word) && unmasked(bytes).includes(unmasked(Buffer.from(word)));
}

const syncedAfter = (calls: Call[], path: string, change: Call) =>
  calls.some((c) => /^f(data)?sync$/.test(c.name) && c.path === path && c.began > change.ended);

/** The write of a word that these calls have synced, if any. */
const syncedWrite = (calls: Call[], word: string) =>
  calls.find(
    (c) => c.name.includes("write") && Buffer.concat(c.strings).includes(word) && syncedAfter(calls, c.path, c),
  );

/** Fails unless the calls have synced each name that they made on the way to a file, and what they renamed beside it. */
export function checkNames(calls: Call[], file: string) {
  for (const c of calls) {
    const made = /^mkdir|^rename|O_CREAT/.test(c.text) ? c.strings.at(-1)!.toString() : undefined;
    if (!made) continue;
    const matters = c.name.startsWith("rename") ? dirname(made) === dirname(file) : (file + "/").startsWith(made + "/");
    assert.ok(!matters || syncedAfter(calls, dirname(made), c), `the name ${made} was not synced`);
  }
}

/**
 * Runs a laptop that obeys the commands of peer/main.go, makes it store some words, and judges its system calls.
 * It returns the calls up to each acknowledgement, and the file that then held the word.
 */
export async function follow(t: TestContext, command: (dir: string) => string[]) {
  const scratch = realpathSync(newDir());
  const trace = join(scratch, "trace");
  const watched = "trace=/^(p?write(v|64)?|sendto|sendmsg|f(data)?sync|open(at)?|mkdir(at)?|rename(at2?)?)$";
  const flags = ["-f", "--seccomp-bpf", "-y", "-xx", "-s", "65536", "-e", watched, "-o", trace];
  const child = start("strace", [...flags, ...command(join(scratch, "new", "laptop"))]);
  t.after(() => kill(child));
  child.stderr.pipe(process.stderr);
  const exited = once(child, "exit");
  const answers = createInterface(child.stdout)[Symbol.asyncIterator]();
  const ask = async (command: object) => {
    child.stdin.write(JSON.stringify(command) + "\n");
    assert.equal(JSON.parse((await answers.next()).value).Error, "");
  };
  const words = Array.from({ length: 15 }, () => randomBytes(12).toString("base64url"));
  for (const word of words) {
    await ask({ Op: "saved" }); // so that each is sent by itself, and too short to be compressed
    await ask({ Op: "store", Patch: [{ insert: word }] });
  }
  await ask({ Op: "saved" });
  child.stdin.end();
  await exited;

  const calls = readTrace(trace);
  const said = calls.filter((c) => c.descriptor === "1" && /^\{.*"Error":""/.test(String(c.strings[0])));
  assert.equal(said.length, 2 * words.length + 1);
  const upTo = (call: Call) => calls.filter((c) => c.ended < call.began);
  return words.map((word, i) => {
    const sent = calls.find((c) => c.path.startsWith("socket:") && holdsMasked(Buffer.concat(c.strings), word));
    assert.ok(sent, `word ${i} was not seen being sent`);
    assert.ok(syncedWrite(upTo(sent), word), `word ${i} was sent before it was synced`);
    const earlier = upTo(said[2 * i + 1]);
    const write = syncedWrite(earlier, word);
    assert.ok(write, `word ${i} was acknowledged before it was synced`);
    return { earlier, file: write.path };
  });
}

/** Runs a command to its end. For each line that it prints, it returns the paths that it has synced since the last. */
export async function syncsBeforeEachLine(t: TestContext, command: string[]): Promise<string[][]> {
  const trace = join(newDir(), "trace");
  const child = start("strace", ["-f", "-y", "-xx", "-e", "trace=/^(write|f(data)?sync)$", "-o", trace, ...command]);
  t.after(() => kill(child));
  child.stderr.pipe(process.stderr);
  await once(child, "exit");
  const syncs: string[][] = [[]];
  for (const { name, descriptor, path } of readTrace(trace)) {
    if (name !== "write") syncs.at(-1)!.push(path);
    else if (descriptor === "1") syncs.push([]);
  }
  return syncs.slice(0, -1);
}

// The full-size manuscript.

import { exec, execSync } from "node:child_process";
import { promisify } from "node:util";
import { length, type Delta } from "../src/delta.js";
import { bin, GoLaptop, type Server } from "./harness.js";

const fileOf = (seed: number, marks: string) => `out/book-${seed}-${marks}.json`;

/** Playing the whole history takes a minute, so the result is kept in out/. */
function play(seed: number, marks: string): string {
  const file = fileOf(seed, marks);
  const last = `bin/stetlab book --seed ${seed} --marks ${marks} --cuts 20 | bin/stetlab replay - | grep '"op":"read"' | tail -1`;
  return `mkdir -p out; [ -s ${file} ] || ${last} > ${file}`;
}

/** Makes `book` quick. Several can be prepared side by side. */
export const prepareBook = (seed: number, marks: string) => promisify(exec)(play(seed, marks), { cwd: bin("..") });

/** The text at the end of the whole history. */
export function book(seed: number, marks: string): Delta {
  const command = `${play(seed, marks)}; cat ${fileOf(seed, marks)}`;
  return JSON.parse(execSync(command, { cwd: bin(".."), maxBuffer: 1 << 28, encoding: "utf8" })).delta;
}

/** Starts a manuscript, and returns the Go laptop that has written it. */
export async function upload(server: Server, name: string, delta: Delta): Promise<GoLaptop> {
  const go = new GoLaptop(server, name);
  await go.read();
  // In pieces, or the laptop would fall behind the cuts and skip part of the log that the replay needs.
  for (let [i, at] = [0, 0]; i < delta.length; i += 2000) {
    const piece = delta.slice(i, i + 2000);
    await go.edit([{ retain: at }, ...piece]);
    await go.saved();
    at += length(piece);
  }
  return go;
}

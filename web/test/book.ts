// The full-size manuscript.

import { execSync } from "node:child_process";
import { length, type Delta } from "../src/delta.js";
import { bin, GoLaptop, type Server } from "./harness.js";

/** The text at the end of the whole history. That takes a while to play, so it is kept in out/. */
export function book(seed: number, marks: string): Delta {
  const file = `out/book-${seed}-${marks}.json`;
  const play = `bin/stetlab book --seed ${seed} --marks ${marks} --cuts 20 | bin/stetlab replay - | grep '"op":"read"' | tail -1`;
  const command = `mkdir -p out; [ -s ${file} ] || ${play} > ${file}; cat ${file}`;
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

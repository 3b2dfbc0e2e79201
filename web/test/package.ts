// The built package under Node, in this process or in one of its own.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { createInterface } from "node:readline";
import type * as Package from "../src/node.js";

const built = new URL("../lib/node.js", import.meta.url).href;
export const { connect }: typeof Package = await import(built);

/** Runs a script that has `connect` in a process of its own. */
export function run(script: string, flags: string[] = [], cwd?: string) {
  const source = `const { connect } = await import(${JSON.stringify(built)});\n${script}`;
  const child = spawn(process.execPath, [...flags, "--input-type=module", "-e", source], {
    cwd,
    stdio: ["pipe", "pipe", "ignore"],
  });
  const lines = createInterface(child.stdout)[Symbol.asyncIterator]();
  /** Resolves with the next line of output that matches. */
  const until = async (pattern: RegExp): Promise<string> => {
    const { value, done } = await lines.next();
    assert.ok(!done, `the process ended before it printed ${pattern}`);
    return pattern.test(value) ? value : until(pattern);
  };
  return { child, until, exited: once(child, "exit") };
}

export const imageOp = (src: string) => ({ insert: "\ufffc", attributes: { atom: "image", "atom.src": src } });
export const imagePath = (src: string) => `/images/${src.slice(-64)}`;

// LevelDB, in which releases up to 1.2 kept a laptop under Node.

import { readdirSync, rmSync } from "node:fs";
import { join } from "node:path";
import { ClassicLevel } from "classic-level";
import { Database } from "../src/database.js";

export const openLevelDB = (directory: string, options = {}) =>
  new ClassicLevel<string, Buffer>(directory, { valueEncoding: "buffer", ...options });

export async function pairsIn(directory: string): Promise<[string, Buffer][]> {
  const database = await Database.open(directory);
  try {
    return database.keys("").map((key) => [key, Buffer.from(database.get(key)!)]);
  } finally {
    database.close();
  }
}

/** Leaves a store as an earlier release would have. */
export async function turnIntoLevelDB(directory: string) {
  const pairs = await pairsIn(directory);
  for (const name of readdirSync(directory)) if (name !== "images") rmSync(join(directory, name), { recursive: true });
  const level = openLevelDB(directory);
  for (const [key, value] of pairs) await level.put(key, value);
  await level.close();
}

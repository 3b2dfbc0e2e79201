// Keeps a laptop's directory to one client, under Node.

import { spawnSync } from "node:child_process";
import { mkdir, open } from "node:fs/promises";
import { join } from "node:path";

/**
 * Resolves with a function that unlocks the directory.
 *
 * The lock belongs to the open file and not to the process, so it holds whatever else the program does with that file, and
 * turns away its other threads too. Releases up to 1.2 lock the same file.
 */
export async function lockDirectory(directory: string): Promise<() => Promise<void>> {
  // It is native code, and is loaded late so that a server which only renders a page can import this package.
  const { tryLock } = await import("fs-native-extensions").catch((error) => {
    if (error.code !== "ADDON_NOT_FOUND") throw error;
    return { tryLock: tryLockByCommand };
  });
  await mkdir(directory, { recursive: true });
  const file = await open(join(directory, "LOCK"), "a+");
  try {
    if (!tryLock(file.fd)) throw new Error(`${directory} is in use by another client; give each its own database`);
  } catch (error) {
    await file.close();
    throw error;
  }
  return () => file.close();
}

/** For systems that the addon is not built for, such as Alpine. The command shares the open file, so its lock outlasts it. */
export function tryLockByCommand(descriptor: number): boolean {
  const { status, error } = spawnSync("flock", ["-n", "0"], { stdio: [descriptor, "ignore", "ignore"] });
  if (error) throw new Error(`this system needs the command flock, to lock a laptop's directory: ${error.message}`);
  return status === 0;
}

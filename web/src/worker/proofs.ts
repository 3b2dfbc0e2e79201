import "go:wasm_exec";
import type { Disk } from "./disk.js";

type ProofOf = (name: string, writes: Uint8Array[]) => string;

/** Reads each manuscript's proof of which service it is from, or "" if it has none. No engine runs, so nothing is written or sent. */
export async function readProofs(disk: Disk, wasm: WebAssembly.Module): Promise<Map<string, string>> {
  const go = new Go();
  const instance = await WebAssembly.instantiate(wasm, go.importObject);
  const proofOf = await new Promise<ProofOf>((stetProofs) => {
    Object.assign(globalThis, { stetProofs });
    void go.run(instance);
  });
  const proofs = new Map<string, string>();
  for (const { name } of await disk.summaries()) proofs.set(name, proofOf(name, await disk.read(name)));
  return proofs;
}

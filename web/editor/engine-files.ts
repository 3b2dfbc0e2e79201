// The build names these files after their content, and fills the names in.
declare const WORKER_FILE: string;
declare const ENGINE_FILE: string;

/** Options for every call of `connect`. */
export const engineFiles = { workerUrl: WORKER_FILE, wasmUrl: ENGINE_FILE };

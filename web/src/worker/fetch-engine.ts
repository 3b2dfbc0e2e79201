// Downloads and compiles stet.wasm.

/** A download fails once it has been silent for so many milliseconds. */
const patience = 30_000;

/** `isRetry` passes over the browser's cache, which may hold the wrong answer that the last attempt got. */
export async function fetchEngine(url: string, isRetry: boolean): Promise<WebAssembly.Module> {
  const stalled = new AbortController();
  let timer: ReturnType<typeof setTimeout> | undefined;
  const progress = () => {
    clearTimeout(timer);
    timer = setTimeout(() => stalled.abort(new Error(`the download of the engine from ${url} has stalled`)), patience);
  };
  try {
    progress();
    const response = await fetch(url, { signal: stalled.signal, cache: isRetry ? "reload" : "default" });
    const { status } = response;
    if (status >= 500 || status === 408 || status === 429)
      throw new Error(`the engine could not be fetched from ${url} (${status})`);
    const watched = response.clone().body?.pipeTo(new WritableStream({ write: progress }));
    const [module] = await Promise.all([compile(url, response), watched]);
    return module;
  } catch (error) {
    throw stalled.signal.aborted ? stalled.signal.reason : error;
  } finally {
    clearTimeout(timer);
  }
}

async function compile(url: string, response: Response): Promise<WebAssembly.Module> {
  // A browser keeps the optimised code only of a module that was streamed.
  if (response.headers.get("Content-Type") === "application/wasm") return WebAssembly.compileStreaming(response);
  return WebAssembly.compile(await response.arrayBuffer()).catch(() => {
    throw new Error(`the engine is not at ${url}; set wasmUrl`);
  });
}

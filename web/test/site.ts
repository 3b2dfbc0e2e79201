// An application's own site, which serves the package as it is built and as earlier releases had it. It has no service worker.

import { once } from "node:events";
import { readFileSync } from "node:fs";
import http from "node:http";
import type { AddressInfo } from "node:net";
import { basename, join } from "node:path";
import { brotliDecompressSync } from "node:zlib";

const root = join(import.meta.dirname, "../..");

function read(path: string): Buffer {
  const [, release] = path.match(/^\/(\d\.\d\.\d)\//) ?? [];
  if (!release) return readFileSync(join(root, "web/lib", path));
  const dir = path.endsWith(".wasm") ? `testdata/releases/${release}/web/client` : `testdata/tabs/${release}`;
  return brotliDecompressSync(readFileSync(join(root, dir, `${basename(path)}.br`)));
}

/** Answers a request in the site's place. */
export type Fault = (response: http.ServerResponse) => void;

/** Resolves with the address of an empty page, which can import `/browser.js` or, say, `/1.0.0/browser.js`. */
export async function startSite(faultFor?: (url: string) => Fault | undefined): Promise<string> {
  const site = http.createServer(({ url = "/" }, response) => {
    response.setHeader("Connection", "close");
    const fault = faultFor?.(url);
    if (fault) fault(response);
    else if (url.endsWith(".js")) response.setHeader("Content-Type", "text/javascript").end(read(url));
    else if (url.endsWith(".wasm")) response.setHeader("Content-Type", "application/wasm").end(read(url));
    else response.setHeader("Content-Type", "text/html").end("<!doctype html>");
  });
  await once(site.listen(0, "127.0.0.1").unref(), "listening");
  return `http://127.0.0.1:${(site.address() as AddressInfo).port}/`;
}

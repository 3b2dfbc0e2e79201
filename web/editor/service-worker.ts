// Keeps the editor's files, so that it loads with the server down. The build fills in FILES and VERSION.

declare const FILES: string[];
declare const VERSION: string;

interface WorkerEvent {
  request: Request;
  waitUntil(work: Promise<unknown>): void;
  respondWith(response: Promise<Response>): void;
}

const scope = self as unknown as {
  addEventListener(type: string, listener: (event: WorkerEvent) => void): void;
  clients: { claim(): Promise<void> };
};
const cacheName = `stet-editor-${VERSION}`;

/**
 * During an upgrade any file may be asked of another release's server. That lacks those whose names say what is in them,
 * but has a page of its own. Either way the installation fails, and the next visit tries again.
 */
async function install() {
  const page = await fetch("./");
  const named = [...(await page.clone().text()).matchAll(/"(main[\w-]*\.(?:js|css))"/g)].map(([, name]) => name);
  if (!page.ok || named.length === 0 || !named.every((name) => FILES.includes(name)))
    throw new Error("the page is another release's");
  const cache = await caches.open(cacheName);
  await cache.addAll(FILES.filter((name) => name !== "./"));
  await cache.put("./", page);
}

// A new version waits until every tab has closed, so that all tabs, and the engine that they share, are of one version.
scope.addEventListener("install", (event) => event.waitUntil(install()));

scope.addEventListener("activate", (event) => {
  const prune = async () => {
    for (const name of await caches.keys())
      if (name.startsWith("stet-editor-") && name !== cacheName) await caches.delete(name);
    await scope.clients.claim();
  };
  event.waitUntil(prune());
});

scope.addEventListener("fetch", (event) => {
  const { request } = event;
  if (request.method !== "GET" || new URL(request.url).pathname.includes("/v1/")) return;
  event.respondWith(
    caches.match(request, { cacheName, ignoreSearch: true, ignoreVary: true }).then((kept) => kept ?? fetch(request)),
  );
});

export {};

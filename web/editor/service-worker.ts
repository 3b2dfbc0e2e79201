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

// A new version waits until every tab has closed, so that all tabs, and the engine that they share, are of one version.
scope.addEventListener("install", (event) =>
  event.waitUntil(caches.open(cacheName).then((cache) => cache.addAll(FILES))),
);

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

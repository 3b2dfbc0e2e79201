// How everything calls the HTTP API, so that no proxy can change what a call means or answer it in the service's name.
// The Go twin is internal/apicall.

/** @internal A call's `headers` are a plain object. */
export type Call = Omit<RequestInit, "headers"> & { headers?: Record<string, string> };

/** A proxy's status is kept if it is about the request alone. Any other would say something of a manuscript. */
const statusFor = (foreign: number) => ([401, 408, 413, 429].includes(foreign) ? foreign : Math.max(foreign, 502));

/** @internal It is on every answer of the service's. */
export const markHeader = "Stet-Api";

/** @internal Whether an answer is the service's own. */
export const isFromService = ({ headers }: Response) => headers.has(markHeader);

/** For how many ms a call is repeated while the service says that it is busy. */
const busyFor = 30_000;

/** Sends a call, and again whenever the service says when to come back. */
async function whileBusy(send: () => Promise<Response>): Promise<Response> {
  for (const began = performance.now(); ;) {
    const response = await send();
    const pause = 1000 * Number(response.headers.get("Retry-After"));
    const isBusy = response.status === 503 && isFromService(response) && pause > 0;
    if (!isBusy || performance.now() - began + pause > busyFor) return response;
    void response.body?.cancel().catch(() => {});
    // Those that were refused together come back apart.
    await new Promise((resolve) => setTimeout(resolve, pause * (1 + Math.random())));
  }
}

/**
 * @internal Sends a call to a path and query, which follow "v1/" at the service's address. In place of an answer that is not the
 * service's it resolves with a refusal whose code is `not_stet`.
 */
export async function fetchApi<C extends Call>(
  service: string,
  path: string,
  call: C,
  send: (url: URL, call: C) => Promise<Response> = fetch,
): Promise<Response> {
  const url = new URL(`v1/${path}`, service.replace(/\/?$/, "/"));
  const headers = { ...call.headers, "Stet-Path": path.split("?")[0] }; // a proxy may decode the path itself
  const response = await whileBusy(() => send(url, { ...call, headers, redirect: "manual" }));
  if (isFromService(response)) return response;
  void response.body?.cancel().catch(() => {});
  const said = response.type === "opaqueredirect" ? "with a redirect" : response.status;
  const error = `${url.host} answered ${said}, but not as Stet's API does; is it a Stet server? A gateway may want you to sign in`;
  return Response.json({ error, code: "not_stet" }, { status: statusFor(response.status) });
}

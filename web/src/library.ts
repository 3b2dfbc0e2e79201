// The service's manuscripts, as against a laptop's. These calls need a connection.

import { callApi, callOn, type Service } from "./files.js";
import type { Details } from "./messages.js";

/** A manuscript on the service. */
export interface Listed extends Details {
  name: string;
  /** When it was last edited, or some seconds later, as in `2027-01-05T09:30:00Z`. It is absent if that is not known. */
  changed?: string;
}

/** @internal */
export async function* library(service: Service, prefix: string): AsyncGenerator<Listed> {
  for (let after: string | undefined = ""; after !== undefined;) {
    const response = await callApi(service, prefix, `manuscripts?${new URLSearchParams({ prefix, after })}`, {});
    const page: { manuscripts: Listed[]; next?: string } = await response.json();
    yield* page.manuscripts;
    after = page.next;
  }
}

/** @internal */
export async function copy(service: Service, from: string, to: string): Promise<{ missingImages: string[] }> {
  const writer = { ...service, tokenFor: () => service.tokenFor(to) };
  const response = await callOn(writer, from, "/copy", { method: "POST", body: JSON.stringify({ to }) });
  return { missingImages: (await response.json()).missing_images };
}

// The service's manuscripts, as against a laptop's. These calls need a connection.

import { callApi, callOn, writtenBy, type Service, type Written } from "./files.js";
import type { Details } from "./messages.js";

/** A manuscript on the service. */
export interface Listed extends Details {
  name: string;
  /** When it was last edited, or some seconds later, as in `2027-01-05T09:30:00Z`. It is absent if that is not known. */
  changed?: string;
  /** When it will be erased, if it is in the trash. */
  eraseTime?: string;
}

/** @internal */
export async function* library(service: Service, prefix: string, trashed = false): AsyncGenerator<Listed> {
  for (let after: string | undefined = ""; after !== undefined;) {
    const query = new URLSearchParams({ prefix, after, ...(trashed && { trashed: "true" }) });
    const response = await callApi(service, prefix, `manuscripts?${query}`, {});
    const page: { manuscripts: (Listed & { erase_time?: string })[]; next?: string } = await response.json();
    for (const { erase_time, ...row } of page.manuscripts) yield erase_time ? { ...row, eraseTime: erase_time } : row;
    after = page.next;
  }
}

/** @internal */
export async function copy(service: Service, from: string, to: string): Promise<{ missingImages: string[] } & Written> {
  const writer = { ...service, tokenFor: () => service.tokenFor(to) };
  const response = await callOn(writer, from, "/copy", { method: "POST", body: JSON.stringify({ to }) });
  return { missingImages: (await response.json()).missing_images, ...writtenBy(response) };
}

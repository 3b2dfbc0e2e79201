// Who wrote what, if the service keeps that.

import { callOn, type Service } from "./files.js";

/** Some characters with one author. It has only `at` and `text` if that is not known. */
export interface AuthorRun {
  at: number;
  text: string;
  /** Of the token with which they were saved. */
  subject?: string;
  /** The start of the hour in which they were, as in `2027-01-05T09:00:00Z`. */
  time?: string;
  via?: "typing" | "edit" | "import" | "merge" | "undo";
}

export interface Authors {
  runs: AuthorRun[];
  /** Of the whole text. */
  length: number;
}

/** @internal */
export async function authors(service: Service, name: string, from = 0, to?: number): Promise<Authors> {
  const query = new URLSearchParams({ from: String(from), ...(to !== undefined && { to: String(to) }) });
  return (await callOn(service, name, `/authors?${query}`, {})).json();
}

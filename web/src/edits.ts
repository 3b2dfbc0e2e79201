// Small edits, sections and the feed. These calls are the service's: they need a connection but no open manuscript, and
// their positions count the code points of what the service has saved.

import { callApi, callOn, writtenBy, type Service, type Written } from "./files.js";

export type SmallEdit =
  /** Changes a quote that occurs exactly once with the words around it. Give 32 characters of each. With no quote it inserts. */
  | { prefix?: string; quote?: string; suffix?: string; replace: string }
  /** Adds to a suggestion that the same author has made that way, and that inserts `offset` code points so far. */
  | { suggestion: string; offset: number; append: string }
  | { suggestion: string; verdict: "accept" | "reject" };

export interface SmallEditOptions {
  /**
   * Makes each replacement a tracked change. It is off because somebody then has to settle each. Set it for changes that are not
   * the writer's own word. See journal/small-edits.md.
   */
  suggest?: boolean;
}

export interface SmallEditResult {
  status: "applied" | "not_found" | "ambiguous" | "overlaps" | "unsupported";
  /** The id of one that it has made. */
  suggestion?: string;
}

export interface Edited extends Written {
  revision: number;
  results: SmallEditResult[];
}

/** From a heading to the next that is not below it. */
export interface Section {
  title: string;
  level: number;
  from: number;
  to: number;
}

/** A tracked change, as the service lists it. */
export interface ListedSuggestion {
  id: string;
  author: string;
  time?: string;
  at: number;
  inserted: string;
  deleted: string;
}

/** A page of the feed. Ignore a change if you have had a revision as high. */
export interface Feed {
  changes: { manuscript: string; revision: number; changed?: string; deleted: boolean }[];
  cursor: string;
  hasMore: boolean;
}

/** What a revert did. The numbers are characters. */
export interface Reverted extends Written {
  inserted: number;
  deleted: number;
  formatted: number;
  /** A version from just before. */
  before?: number;
  /** The places that were left, since they have been worked on, and the threads that stay as an import has left them. */
  skipped: { near: string; thread?: string }[];
}

/** @internal */
export async function revert(service: Service, name: string, version: number, dryRun: boolean): Promise<Reverted> {
  const body = JSON.stringify({ dry_run: dryRun });
  const response = await callOn(service, name, `/versions/${version}/revert`, { method: "POST", body });
  return { ...(await response.json()), ...writtenBy(response) };
}

/** @internal */
export async function edit(
  service: Service,
  name: string,
  edits: SmallEdit[],
  { suggest }: SmallEditOptions,
): Promise<Edited> {
  const response = await callOn(service, name, "/edits", { method: "POST", body: JSON.stringify({ suggest, edits }) });
  const { results } = await response.json();
  return { revision: Number(response.headers.get("Stet-Revision")), results, ...writtenBy(response) };
}

/** @internal */
export const outline = async (service: Service, name: string): Promise<{ sections: Section[] }> =>
  (await callOn(service, name, "/outline", {})).json();

/** @internal */
export const suggestions = async (service: Service, name: string): Promise<{ suggestions: ListedSuggestion[] }> =>
  (await callOn(service, name, "/suggestions", {})).json();

/** @internal */
export async function changes(service: Service, cursor: string): Promise<Feed> {
  const page = await (await callApi(service, "", `changes?${new URLSearchParams({ cursor })}`, {})).json();
  return { changes: page.changes, cursor: page.cursor, hasMore: page.has_more };
}

// Imports and exports. The service converts, so these need a connection, and see only what it has saved.

import type { Call } from "./api.js";
import { fetchOnce } from "./keys.js";
import { pathOf } from "./paths.js";
import { callWith } from "./token.js";

export type FileFormat = "docx" | "markdown" | "html" | "prosemirror" | "delta";

export interface ExportedFile {
  data: Uint8Array<ArrayBuffer>;
  /** The `base` for importing the file again, in case it loses the version that is written in it. */
  version: string;
  /** What the format could not keep. */
  lost: string[];
}

/** A part has no `version`, so it cannot be imported over the whole by mistake. */
export interface FetchOptions {
  known?: string;
  /** Only the section with this title. */
  section?: string;
  /** Only the blocks that have any of this range, in code points. */
  from?: number;
  to?: number;
  /** The whole text as it read then, if the service keeps history. */
  at?: Date;
}

export interface ImportOptions {
  format: FileFormat | "text";
  /**
   * Makes the file's changes as tracked changes, so that a writer can review them and no conflict is refused. It is off because
   * somebody then has to settle each. Set it for a file that is not the writer's own word. See journal/suggested-imports.md.
   */
  suggest?: boolean;
  /** The version that the file started from, or "*" for the text as it is now. By default it is as the file says. */
  base?: string;
  /** Lets through a file that is empty, would delete most of the text, or names no version. See journal/imports-and-files.md. */
  force?: boolean;
}

/** What the answer to any write may say of it. */
export interface Written {
  /** An earlier try, which got no answer, had done it. The rest of the answer is that one's. */
  repeated?: boolean;
  /** It is `false` if the service's archive is not known to have the write, so that losing the cluster now could undo it. */
  archived?: boolean;
}

/** @internal */
export const writtenBy = ({ headers }: Response): Written => ({
  ...(headers.get("Stet-Repeated") === "true" && { repeated: true }),
  ...(headers.get("Stet-Archived") === "false" && { archived: false }),
});

/** What an import did, or suggested. The numbers are characters. */
export interface ImportResult extends Written {
  inserted: number;
  deleted: number;
  formatted: number;
  /** Others had changed the manuscript since the file's version. */
  merged: boolean;
  /** The `base` for importing the same file after further changes. */
  version: string;
  /** What could not be kept or suggested. Show it to somebody. */
  lost: string[];
}

/** The service's refusal of an import, an export, a copy or a list. docs/openapi.yaml has the codes. */
export class FileError extends Error {
  readonly status: number;
  readonly code?: string;
  /** The `base` with which an import would go ahead, if there is one. */
  readonly base?: string;

  constructor(status: number, { error, code, base }: { error?: string; code?: string; base?: string }) {
    super(`stet: ${error ?? `the service answered ${status}`}`);
    [this.status, this.code, this.base] = [status, code, base];
  }
}

/** @internal */
export interface Service {
  url: string;
  tokenFor(manuscript: string): string;
  /** Hears that the service has refused the token. */
  refused?(): void;
}

const call = (service: Service, name: string, query: Record<string, string>, init: Call = {}) =>
  callOn(service, name, `/content?${new URLSearchParams({ ...query, with_version: "true" })}`, init);

/** @internal Calls the HTTP API about a manuscript. */
export const callOn = (service: Service, name: string, path: string, init: Call) =>
  callApi(service, name, pathOf(name, path), init);

/** @internal Calls the HTTP API, with the best token for a name. */
export async function callApi(service: Service, name: string, path: string, init: Call) {
  const response = await callWith(
    () => service.tokenFor(name),
    (token) =>
      fetchOnce(service.url, path, { ...init, headers: { ...init.headers, Authorization: `Bearer ${token}` } }),
  );
  if (response.status === 401) service.refused?.();
  if (!response.ok && response.status !== 304)
    throw new FileError(response.status, await response.json().catch(() => ({})));
  return response;
}

/** @internal Each loss ends with its count, and `fetch` joins them with commas. */
export const lostIn = ({ headers }: Response): string[] => headers.get("Stet-Lost")?.split(/(?<=\d\)), /) ?? [];

/** @internal */
export async function exportFile(service: Service, name: string, format: FileFormat): Promise<ExportedFile> {
  return fileIn(await call(service, name, { format }));
}

/** @internal */
export async function fetchFile(service: Service, name: string, format: FileFormat | "text", options: FetchOptions) {
  const { known, at, ...part } = options;
  const query = new URLSearchParams({ format, ...(at && { at: at.toISOString() }) });
  for (const [key, value] of Object.entries(part)) if (value !== undefined) query.set(key, String(value));
  const headers: Record<string, string> = known ? { "If-None-Match": `"${known}"` } : {};
  const response = await callOn(service, name, `/content?${query}`, { headers });
  return response.status === 304 ? undefined : fileIn(response);
}

async function fileIn(response: Response): Promise<ExportedFile> {
  const version = (response.headers.get("ETag") ?? "").replace(/^W\/|"/g, "");
  return { data: new Uint8Array(await response.arrayBuffer()), version, lost: lostIn(response) };
}

/** @internal */
export async function importFile(service: Service, name: string, body: BodyInit, options: ImportOptions) {
  const { format, base, suggest, force } = options;
  const query = { format, suggest: String(!!suggest), force: String(!!force) };
  const headers: Record<string, string> = base ? { "If-Match": base === "*" ? base : `"${base}"` } : {};
  const response = await call(service, name, query, { method: "PUT", body, headers });
  return { ...(await response.json()), ...writtenBy(response) } as ImportResult;
}

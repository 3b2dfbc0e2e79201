// Every tab starts a worker, but only one runs the engine. All tabs reach that over broadcast channels. The database lets
// just one engine write, so it is always safe to start another. Web Locks only say whose turn that is, and which tabs are open.
// ../internal/engine/README.md has the rules.

/** `to` is "engine", "tabs" or one tab's id. A tab's lock has the name of its channel. */
export const channelName = (database: string, to: string) => `stet ${database} ${to}`;

/**
 * The version of the database. Raise it in a release whose pages cannot use the engine of the one before, as when the service
 * refuses that. A new tab then takes the engine from any old ones, and they ask to be reloaded.
 */
export const generation = 5;

/** The page that holds this lock has its worker run the engine. */
export const turnLock = (database: string) => channelName(database, `turn ${generation}`);

/** Pages of 1.3 and 1.4 hear only an engine whose id starts with "v4 ", and must hear that it refuses them. */
const enginePrefix = `v4 ${generation} `;

/** An engine's term is higher than that of each engine before it. */
export const engineId = (term: number, tab: string) => `${enginePrefix}${term} ${tab}`;

/** The term is 0 for an engine of another generation, or for none. */
export function readEngineId(id = ""): { term: number; tab: string } {
  const [term, tab] = id.startsWith(enginePrefix) ? id.slice(enginePrefix.length).split(" ") : ["0", ""];
  return { term: Number(term), tab };
}

/**
 * The tabs whose locks are in sight. Every tab holds one, even while it is frozen. But once a site's data has been cleared,
 * Chromium gives new pages a new set of locks, so they and the older ones are out of each other's sight.
 */
export async function tabsInSight(database: string): Promise<string[]> {
  const [{ held = [] }, prefix] = [await navigator.locks.query(), channelName(database, "")];
  const ids = held.flatMap(({ name, mode }) =>
    mode === "exclusive" && name?.startsWith(prefix) ? name.slice(prefix.length) : [],
  );
  return ids.filter((id) => /^[\da-f-]{36}$/.test(id));
}

/** Without a message, it asks which engine is running. */
export interface FromTab {
  tab: string;
  /** The newest that the tab has heard of. */
  engine?: string;
  message?: string;
  /** The tab is going, which an engine that cannot see its lock would never learn. */
  isLeaving?: true;
}

/** Without a message, it says that this engine is running. */
export interface ToTabs {
  engine: string;
  message?: string;
  /** Counts this engine's messages to the tab, since Chromium drops those for a page that is stopped in its debugger. */
  count?: number;
}

/** What follows the Setup. */
export type ToWorker =
  /** It is this tab's turn. Its worker starts an engine, unless it has one of this term or a later. */
  | { newestTerm: number }
  /** While this is set, the worker begins no transaction. It answers that it is able to lead. */
  | { isFrozen: boolean };

/** Without an error, it says that the worker is able to lead. */
export interface FromWorker {
  error?: string;
  /** Set if it is the download of the engine that failed. The worker goes on trying that. */
  goesOn?: boolean;
}

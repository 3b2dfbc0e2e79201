// Every tab starts a worker, but only the one that holds a Web Lock runs the engine and touches the database. All tabs
// reach it over broadcast channels. When its tab closes the next worker takes over, under a new engine id.

/** `to` is "engine", "engine queue", "tabs" or one tab's id. */
export const channelName = (database: string, to: string) => `stet ${database} ${to}`;

/** A `to` for the lock of a tab that may have opened manuscripts early. An engine that finds it held keeps sessions for those. */
export const earlyLock = (tab: string) => `${tab} early`;

/** Starts the id of each engine. A page ignores an earlier release's, which its own worker is about to replace. */
export const enginePrefix = "v4 ";

/** Without a message, it asks which engine is running. */
export interface FromTab {
  tab: string;
  engine?: string;
  message?: string;
}

/** Without a message, it says that this engine is running. */
export interface ToTabs {
  engine: string;
  message?: string;
  /** Counts this engine's messages to the tab, since Chromium drops those for a page that is stopped in its debugger. */
  count?: number;
}

/** A worker tells its own tab only of failures. */
export interface FromWorker {
  error: string;
  /** Set if it is the download of the engine that failed. The worker goes on trying that. */
  goesOn?: boolean;
}

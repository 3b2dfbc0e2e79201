// Chromium, driven without Playwright, under which no tab is ever frozen or kept for the Back button.

import assert from "node:assert/strict";
import { once } from "node:events";
import { WebSocket } from "ws";
import type { Manuscript, Notice, Stet } from "../src/browser.js";
import { eventually, kill, newDir, sleep, startChromium } from "./harness.js";

// What `RealTab.open` gives a page's scripts.
declare global {
  const stet: Stet;
  const book: Manuscript;
}

interface Message {
  id?: number;
  sessionId?: string;
  method?: string;
  params: { args: { value: unknown }[]; exceptionDetails: Failure };
  result: never;
  error?: { message: string };
}

interface Failure {
  text: string;
  exception?: { description: string };
}

const describe = ({ exception, text }: Failure) => exception?.description ?? text;

export class RealBrowser {
  /** Exceptions that no page caught. */
  readonly errors: string[] = [];
  readonly #calls = new Map<number, (answer: Message) => void>();
  readonly #tabs = new Map<string, RealTab>();
  #serial = 0;

  private constructor(
    private readonly socket: WebSocket,
    readonly kill: () => Promise<void>,
  ) {
    socket.on("error", () => {}); // it has been killed
    socket.on("message", (data: Buffer) => {
      const message: Message = JSON.parse(data.toString());
      const { id, method, params, sessionId } = message;
      if (id) this.#calls.get(id)!(message);
      if (method === "Runtime.exceptionThrown") this.errors.push(describe(params.exceptionDetails));
      if (method === "Runtime.consoleAPICalled")
        this.#tabs.get(sessionId!)?.hear(params.args.map(({ value }) => value));
    });
  }

  static async start(): Promise<RealBrowser> {
    const { child, address } = await startChromium(newDir());
    const socket = new WebSocket(address);
    await once(socket, "open");
    return new RealBrowser(socket, () => kill(child));
  }

  send<T>(method: string, params: object = {}, sessionId?: string): Promise<T> {
    return new Promise((resolve, reject) => {
      const id = ++this.#serial;
      const giveUp = () => reject(new Error(`no answer to ${method} ${JSON.stringify(params)}`));
      setTimeout(giveUp, 90_000).unref();
      this.#calls.set(id, ({ result, error }) => (error ? reject(new Error(error.message)) : resolve(result)));
      this.socket.send(JSON.stringify({ id, method, params, sessionId }));
    });
  }

  /** Opens a manuscript in a new tab of a site from site.ts. */
  async open(site: string, options: object, name: string): Promise<RealTab> {
    const target = await this.send<object>("Target.createTarget", { url: "about:blank" });
    const { sessionId } = await this.send<{ sessionId: string }>("Target.attachToTarget", { ...target, flatten: true });
    const tab = new RealTab(
      (method, params) => this.send(method, params, sessionId),
      () => this.send("Target.closeTarget", target),
      { site, options, name },
    );
    this.#tabs.set(sessionId, tab);
    await Promise.all([tab.send("Runtime.enable"), tab.send("Page.enable")]);
    await tab.send("Page.navigate", { url: site });
    await tab.connect();
    return tab;
  }
}

export class RealTab {
  state: "awake" | "frozen" | "left" = "awake";
  /** The words that `type` has had acknowledged, and all notices, also of pages that have been reloaded since. */
  readonly acknowledged = new Set<string>();
  readonly notices: Notice[] = [];

  constructor(
    readonly send: <T>(method: string, params?: object) => Promise<T>,
    readonly close: () => Promise<unknown>,
    private readonly what: { site: string; options: object; name: string },
  ) {}

  hear([kind, value]: unknown[]) {
    if (kind === "acknowledged") this.acknowledged.add(value as string);
    if (kind === "notice") this.notices.push(JSON.parse(value as string));
    if (kind === "freeze" && this.state === "awake") this.state = "frozen";
  }

  async run<T>(code: string | (() => T | Promise<T>)): Promise<T> {
    const expression = typeof code === "string" ? code : `(${String(code)})()`;
    const { result, exceptionDetails } = await this.send<{ result: { value: T }; exceptionDetails?: Failure }>(
      "Runtime.evaluate",
      { expression, awaitPromise: true, returnByValue: true },
    );
    if (exceptionDetails) throw new Error(describe(exceptionDetails));
    return result.value;
  }

  #arrive(address: string) {
    // A question that comes as the page changes may get no answer.
    const where = () => Promise.race([this.run(() => [location.href, document.readyState]), sleep(2000)]);
    return eventually(async () => assert.deepEqual(await where(), [address, "complete"]));
  }

  /** Opens the manuscript, unless the page has it still. It reports whether that was so. */
  async connect(): Promise<boolean> {
    const { site, options, name } = this.what;
    await this.#arrive(site);
    if (await this.run(() => "book" in globalThis)) return true;
    await this.run(`import("/browser.js").then(async ({ connect }) => {
      document.addEventListener("freeze", () => console.log("freeze"));
      const hasEngine = Promise.withResolvers(); // a download that is under way stalls in a freeze, and spoils Back
      globalThis.Worker = class extends Worker {
        constructor(...args) {
          (globalThis.worker = super(...args)).addEventListener("message", hasEngine.resolve);
        }
      };
      globalThis.stet = connect(${JSON.stringify(options)});
      globalThis.book = await stet.open(${JSON.stringify(name)});
      book.on("notice", (notice) => console.log("notice", JSON.stringify(notice)));
      await hasEngine.promise;
    })`);
    return false;
  }

  /** Inserts a word and a space after one of the spaces, counted round and round. It does not wait for the disk. */
  type(word: string, space = 0): Promise<void> {
    return this.run(`{
      const places = [...book.text().matchAll(/ /g)].map(({ index }) => index + 1);
      void book.insert(places[${space} % places.length] ?? 0, "${word} ").then(() => console.log("acknowledged", "${word}"));
    }`);
  }

  /** The same, but waits. */
  async write(word: string, space = 0) {
    await this.type(word, space);
    await eventually(() => assert.ok(this.acknowledged.has(word), `"${word}" is not acknowledged`));
  }

  /** On a busy machine the moment that a page gives its worker may be too short. So this warns that first, and waits. */
  async freeze() {
    await this.run(`new Promise((heard) => {
      worker.addEventListener("message", () => heard());
      worker.postMessage({ isFrozen: true });
    })`);
    await this.send("Page.setWebLifecycleState", { state: "frozen" });
    await eventually(() => assert.equal(this.state, "frozen"));
  }

  async wake() {
    await this.send("Page.setWebLifecycleState", { state: "active" });
    await this.send("Page.bringToFront");
    this.state = "awake";
  }

  /** Follows a link. */
  async leave() {
    this.state = "left";
    const elsewhere = `${this.what.site}elsewhere`;
    await this.send("Page.navigate", { url: elsewhere });
    await this.#arrive(elsewhere);
  }

  /** Presses Back, and reports whether the browser had kept the page. */
  async back(): Promise<boolean> {
    await this.send("Page.bringToFront");
    // Chromium may never finish going back to a page that it is dropping just then, nor answer the call.
    this.run(() => void setTimeout(() => history.back())).catch(() => {});
    const stuck = setTimeout(() => void this.send("Page.navigate", { url: this.what.site }).catch(() => {}), 15_000);
    await this.#arrive(this.what.site).finally(() => clearTimeout(stuck));
    const wasKept = await this.connect();
    this.state = "awake";
    return wasKept;
  }
}

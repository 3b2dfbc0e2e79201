// One page of one system, and the times that are taken in it. A time is when the page's thread has finished a frame.

import { readFileSync } from "node:fs";
import type { CDPSession, Page } from "playwright-core";
import type { Laptop } from "../harness.js";

/** Its times are Unix milliseconds, so that two browsers' can be compared. */
interface Probe {
  editable: Promise<number>;
  keyDown: number;
  change: Promise<number>;
  awaitChange(): void;
}

declare const probe: Probe;

function installProbe() {
  // A timer would not do: the browser holds timers back while there is input.
  const { scheduler } = globalThis as unknown as { scheduler: { postTask(f: () => void, options: object): void } };
  const afterFrame = (done: (time: number) => void) =>
    requestAnimationFrame(() =>
      scheduler.postTask(() => done(performance.timeOrigin + performance.now()), { priority: "user-blocking" }),
    );
  const filled = (root: Document, blocks: number) =>
    new Promise<number>((resolve) => {
      const observer = new MutationObserver(() => {
        if ((root.querySelector(".ProseMirror")?.childElementCount ?? 0) < blocks) return;
        observer.disconnect();
        afterFrame(resolve);
      });
      observer.observe(root, { childList: true, subtree: true });
    });
  const editable = filled(document, 100);
  const probe: Probe = {
    editable,
    keyDown: 0,
    change: editable,
    awaitChange() {
      const before = editor.state.doc.content.size;
      probe.change = new Promise((resolve) => {
        const look = () => {
          if (editor.state.doc.content.size === before) return;
          editor.off("transaction", look);
          afterFrame(resolve);
        };
        editor.on("transaction", look);
      });
    },
  };
  addEventListener("keydown", ({ timeStamp }) => (probe.keyDown = performance.timeOrigin + timeStamp), true);
  Object.assign(globalThis, { probe });
}

export class Tab {
  private constructor(
    readonly laptop: Laptop,
    readonly page: Page,
    readonly session: CDPSession,
  ) {}

  static async in(laptop: Laptop): Promise<Tab> {
    const page = await laptop.newPage();
    await page.addInitScript(installProbe);
    return new Tab(laptop, page, await laptop.context.newCDPSession(page));
  }

  /** Resolves with the milliseconds from the start of navigation to the editor. */
  async open(address: string): Promise<{ origin: number; editable: number }> {
    await this.page.goto(address, { waitUntil: "commit" });
    return this.page.evaluate(async () => {
      const [origin, editable] = [performance.timeOrigin, await probe.editable];
      probe.awaitChange();
      return { origin, editable: editable - origin };
    });
  }

  /** The next change of the text is the one that `painted` waits for. */
  arm = () => this.page.evaluate(() => probe.awaitChange());

  painted = () => this.page.evaluate(async () => ({ at: await probe.change, keyDown: probe.keyDown }));

  press(text: string) {
    const special = {
      "\b": { key: "Backspace", windowsVirtualKeyCode: 8 },
      "\n": { key: "Enter", windowsVirtualKeyCode: 13, text: "\r" },
    }[text];
    for (const type of ["keyDown", "keyUp"] as const)
      void this.session.send("Input.dispatchKeyEvent", { type, ...(special ?? { key: text, text }) });
  }

  /** Puts the cursor in the paragraph that lies a share of the way through the book. */
  goTo = (share: number) =>
    this.page.evaluate((share) => {
      const { doc } = editor.state;
      let at = Math.round(share * doc.content.size);
      while (!doc.resolve(at).parent.isTextblock) at++;
      editor.chain().focus(at).run();
    }, share);

  /** The proportional set size, in MiB, of the browser's busiest page process, with its workers. */
  async memory(): Promise<number> {
    const browser = await this.laptop.context.browser()!.newBrowserCDPSession();
    const { processInfo } = await browser.send("SystemInfo.getProcessInfo");
    const [{ id }] = processInfo.filter(({ type }) => type === "renderer").sort((a, b) => b.cpuTime - a.cpuTime);
    return Number(readFileSync(`/proc/${id}/smaps_rollup`, "utf8").match(/Pss:\s+(\d+)/)![1]) / 1024;
  }
}

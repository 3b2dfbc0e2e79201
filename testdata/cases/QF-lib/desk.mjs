// The served editor in headless Chromium. Each writer has a profile and a line to the server of their own.
import { at, dependency, sleep, token } from "../CN-lib/rig.mjs";
import { line } from "../QB-lib/driver.mjs";

export async function desk(server, who, name = "novel") {
  const network = await line(server);
  const args = ["--disable-gpu", "--disable-quic", "--disable-background-networking", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.*"];
  const { chromium } = await dependency("playwright-core/index.mjs");
  const context = await chromium.launchPersistentContext(at(who), { executablePath: process.env.CHROMIUM ?? "/usr/bin/chromium", args });
  await context.addInitScript(`Object.defineProperties(globalThis, {
    editor: { get: () => document.querySelector(".ProseMirror").editor },
    doc: { get: () => editor.extensionManager.extensions.find((e) => e.name === "stet").options.manuscript } });`);
  const page = await context.newPage();
  await page.goto(`${network.url}/#token=${token(who, "--write", "*")}&doc=${name}`);
  await page.waitForSelector(".ProseMirror");
  const saved = () => page.evaluate(() => doc.saved());
  await saved();
  const place = (words, isAfter) => page.evaluate(([words, isAfter]) => {
    let from;
    editor.state.doc.descendants(({ text }, pos) => void (text?.includes(words) && (from ??= pos + text.indexOf(words))));
    const to = from + words.length;
    editor.commands.setTextSelection({ from: isAfter ? to : from, to });
    editor.view.focus();
  }, [words, isAfter]);
  return {
    page, context, network, saved,
    select: (words) => place(words, false),
    after: (words) => place(words, true),
    type: (words) => page.keyboard.type(words),
    press: (name) => page.getByRole("button", { name, exact: true }).first().click(),
    async keys(...keys) { for (const key of keys) await page.keyboard.press(key), await sleep(150); },
  };
}

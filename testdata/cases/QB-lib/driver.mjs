// Firefox and WebKitGTK through WebDriver, each on an Xvfb of its own. It needs Debian's firefox-esr, webkit2gtk-driver and xvfb,
// and conda-forge's geckodriver (on the PATH, or in GECKODRIVER). Firefox's own calls home go to a proxy here that hangs up.
import { spawn } from "node:child_process";
import net from "node:net";
import { address, at, dependency, fs, host, sleep, unjudged, until } from "../CN-lib/rig.mjs";

const [groups, [removeScratch]] = [[], process.listeners("exit").filter((f) => String(f).includes("scratch"))];
process.prependListener("exit", () => { for (const [pid, signal] of groups.reverse()) try { process.kill(-pid, signal); } catch {} });
function run(command, args, options, signal = "SIGKILL") {
  const child = spawn(command, args, { detached: true, stdio: process.env.LOUD ? "inherit" : "ignore", ...options }).on("error", () => unjudged(`${command} is not installed`));
  groups.push([child.pid, signal]);
  return child;
}
const listen = (server, port, where) => new Promise((done) => server.listen(port, where, () => done(server.address().port)));
async function freePort() { const s = net.createServer(); const port = await listen(s, 0, "127.0.0.1"); await new Promise((done) => s.close(done)); return port; }
const named = { Control: "\uE009", Shift: "\uE008", Alt: "\uE00A", Enter: "\uE006", Backspace: "\uE003", Delete: "\uE017", Tab: "\uE004", Escape: "\uE00C", Home: "\uE011", End: "\uE010", Left: "\uE012", Up: "\uE013", Right: "\uE014", Down: "\uE015", PageUp: "\uE00E", PageDown: "\uE00F" };

export async function launch(kind, prefs = {}) {
  const x = run("Xvfb", ["-displayfd", "3", "-nolisten", "tcp", "-screen", "0", "1400x1000x24"], { stdio: ["ignore", "ignore", "ignore", "pipe"] }, "SIGTERM");
  const home = fs.mkdtempSync(at("home-"));
  const env = { PATH: process.env.PATH, LANG: "C.UTF-8", HOME: home, TMPDIR: home, DISPLAY: `:${String(await new Promise((done) => x.stdio[3].once("data", done))).trim()}`, WEBKIT_DISABLE_COMPOSITING_MODE: "1", LP_NUM_THREADS: "1", NO_AT_BRIDGE: "1" };
  if (kind === "chromium") return chromium(env);
  const port = await freePort();
  let capabilities;
  if (kind === "firefox") {
    const nowhere = `127.0.0.1:${await listen(net.createServer((s) => s.destroy()), 0, "127.0.0.1")}`;
    run(process.env.GECKODRIVER ?? "geckodriver", ["--port", port, "--websocket-port", await freePort()], { env });
    capabilities = { proxy: { proxyType: "manual", httpProxy: nowhere, sslProxy: nowhere }, "moz:firefoxOptions": { binary: "/usr/bin/firefox-esr", prefs } };
  } else {
    run("WebKitWebDriver", [`--port=${port}`], { env });
    capabilities = {};
  }
  const raw = async (method, route, body) => {
    const { value } = await (await fetch(`http://127.0.0.1:${port}/${route}`, { method, headers: { "content-type": "application/json" }, body: body && JSON.stringify(body), signal: AbortSignal.timeout(60_000) })).json();
    if (value?.error && "message" in value) throw new Error(`${route}: ${value.error}: ${value.message}`);
    return value;
  };
  await until(() => raw("GET", "status").catch(() => false));
  const { sessionId } = await raw("POST", "session", { capabilities: { alwaysMatch: capabilities } });
  const call = (route, body, method = body ? "POST" : "GET") => raw(method, `session/${sessionId}/${route}`, body);
  const keys = (actions) => call("actions", { actions: [{ type: "key", id: "k", actions }] });
  const b = {
    call, env,
    goto: (url) => call("url", { url }),
    eval: (f, ...args) => call("execute/sync", { script: `return (${f}).apply(null, arguments)`, args }),
    shows: (words, ms) => until(() => b.eval((w) => document.body?.innerText.includes(w), words).catch(() => false), ms),
    status: () => b.eval(() => document.querySelector(".status")?.innerText.trim()),
    text: () => b.eval(() => document.querySelector(".ProseMirror")?.innerText.trim()),
    type: (words) => keys([...words].flatMap((value) => [{ type: "keyDown", value }, { type: "keyUp", value }])),
    async press(...chords) {
      for (const chord of chords) {
        const all = chord.split("+").map((k) => named[k] ?? k);
        await keys([...all.map((value) => ({ type: "keyDown", value })), ...all.reverse().map((value) => ({ type: "keyUp", value }))]);
        await sleep(60);
      }
    },
    async click(css) { await call(`element/${Object.values(await call("element", { using: css.startsWith("/") ? "xpath" : "css selector", value: css }))[0]}/click`, {}); },
    async newTab() { const { handle } = await call("window/new", { type: "tab" }); await b.to(handle); return handle; },
    to: (handle) => call("window", { handle }),
    shot: async (file) => fs.writeFileSync(file, Buffer.from(await call("screenshot"), "base64")),
  };
  return b;
}

/** The laptop's network: a TCP relay to a server. While it is `cut()`, connections are refused. */
export async function line(server) {
  const [where, sockets] = [address(), new Set()];
  const relay = net.createServer((a) => {
    const z = net.connect(+server.listen.split(":")[1], host);
    for (const [s, other] of [[a, z], [z, a]]) sockets.add(s.on("error", () => {}).on("close", () => (sockets.delete(s), other.destroy()))), s.pipe(other);
  });
  const l = { url: `http://${where}`, mend: () => listen(relay, +where.split(":")[1], host), cut() { relay.close(); for (const s of sockets) s.destroy(); } };
  await l.mend();
  return l;
}

/** The same calls in Chromium, for comparison. */
async function chromium(env) {
  const context = await (await dependency("playwright-core/index.mjs")).chromium.launchPersistentContext(`${env.HOME}/profile`, { executablePath: "/usr/bin/chromium", headless: false, ignoreDefaultArgs: ["--disable-back-forward-cache"], viewport: null, env, args: ["--disable-gpu", "--disable-quic", "--window-size=1380,980", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.*"] });
  process.off("exit", removeScratch).on("exit", removeScratch); // after Playwright has ended the browser
  let page = context.pages()[0];
  const b = {
    env,
    goto: (url) => page.goto(url),
    eval: (f, ...args) => page.evaluate(`(${f}).apply(null, ${JSON.stringify(args)})`),
    shows: (words, ms) => until(() => b.eval((w) => document.body?.innerText.includes(w), words).catch(() => false), ms),
    status: () => b.eval(() => document.querySelector(".status")?.innerText.trim()),
    text: () => b.eval(() => document.querySelector(".ProseMirror")?.innerText.trim()),
    type: (words) => page.keyboard.type(words),
    async press(...chords) { for (const chord of chords) await page.keyboard.press(chord.replace(/\b(Left|Right|Up|Down)/, "Arrow$1")), await sleep(60); },
    click: (css) => page.locator(css).first().click(),
    newTab: async () => (page = await context.newPage()),
    shot: (path) => page.screenshot({ path }),
  };
  return b;
}

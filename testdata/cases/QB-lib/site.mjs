// An application's site: "/" connects with the package and opens "novel" as `doc`. "/help" is another page.
import { address, fs, host, http, path } from "../CN-lib/rig.mjs";

export async function site(url, token) {
  const where = address();
  const app = `<!doctype html><a href="/help">Help</a><script type="module">import { connect } from "/lib/browser.js";
    window.stet = connect(${JSON.stringify({ url, token })}); window.notices = [];
    window.doc = await stet.open("novel"); doc.on("notice", (n) => notices.push(n.kind + ": " + n.message)); await doc.saved();
    addEventListener("pageshow", (e) => (window.kept = e.persisted)); document.body.append(" Ready");</script>`;
  const server = http.createServer(({ url }, response) => {
    if (!url.startsWith("/lib/")) return response.setHeader("content-type", "text/html").end(url === "/" ? app : "<!doctype html><p>Elsewhere");
    response.setHeader("content-type", url.endsWith(".wasm") ? "application/wasm" : "text/javascript").end(fs.readFileSync(path.join("web", url)));
  });
  await new Promise((done) => server.listen(+where.split(":")[1], host, done));
  return `http://${where}/`;
}

/** Adds words at the end, and says what became of the edit's promise. */
export const append = (b, words, ms = 6000) => b.eval((words, ms) => Promise.race([doc.insert(doc.length, words).then(() => "acknowledged", (e) => e.message), new Promise((done) => setTimeout(done, ms, "waits"))]), words, ms);
export const saved = (b, ms = 15_000) => b.eval((ms) => Promise.race([doc.saved().then(() => "saved", (e) => e.message), new Promise((done) => setTimeout(done, ms, "waits"))]), ms);

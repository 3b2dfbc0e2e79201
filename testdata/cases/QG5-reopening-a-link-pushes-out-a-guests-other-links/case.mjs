import { execFileSync } from "node:child_process";
import { createRequire } from "node:module";
import path from "node:path";
import { control, end, judge, must, service, sleep } from "../HP-lib/rig.mjs";

const s = await service();
const ann = s.user("ann");
const links = {};
for (const name of ["alpha", "beta"]) {
  await ann.create(name, `The words of ${name}.`);
  links[name] = `${s.url}/#doc=${name}&token=${must(await ann.call("POST", `/${name}/share`, { level: "comment" })).json.token}`;
}
const executablePath = process.env.CHROMIUM ?? execFileSync("sh", ["-c", "command -v chromium"], { encoding: "utf8" }).trim();
const browser = await createRequire(path.resolve("web/package.json"))("playwright-core").chromium.launch({ executablePath, args: ["--disable-gpu", "--disable-background-networking"] });
const page = await browser.newPage();
const visit = async (url, name) => {
  await page.goto("about:blank");
  await page.goto(url);
  const opened = await page.getByText(`The words of ${name}.`).first().waitFor({ timeout: 20000 }).then(() => true, () => false);
  await sleep(400);
  return opened;
};
if (!(await visit(links.beta, "beta"))) throw new Error("the link did not open");
const bookmark = page.url();
for (let i = 0; i < (control ? 1 : 36); i++) await visit(links.alpha, "alpha"); // as from a mail, each morning
must(await ann.put("beta", "markdown", "The words of beta.\n\nNews.", "&force=true"));
await visit(bookmark, "beta");
const ok = await page.getByText("News.").first().waitFor({ timeout: 8000 }).then(() => true, () => false);
const got = await page.evaluate(() => `${JSON.parse(localStorage["stet.tokens"]).length} tokens; ${document.body.innerText.replace(/\s+/g, " ").slice(0, 300)}`);
await browser.close();
judge(ok, got, "beta still opens and syncs");
end();

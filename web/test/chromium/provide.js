// Makes sure that the tests have a browser, without needing root or a package manager other than npm.
//
// They use $CHROMIUM, or else the first Chromium or Chrome on the PATH, to whose end the Makefile adds bin/browser.
// If there is none, this puts one there: Chrome from a Mac's Applications, or on Linux for x86-64 a headless build from
// the npm registry, which brings its own libraries and a font. Anywhere else it provides none, and says nothing.

import { execFileSync } from "node:child_process";
import { existsSync, mkdirSync, rmSync, writeFileSync } from "node:fs";
import { delimiter, join } from "node:path";

const home = join(import.meta.dirname, "../../../bin/browser");
const macChrome = "/Applications/Google Chrome.app/Contents/MacOS/Google Chrome";

function isOnPath() {
  const names = ["chromium", "chromium-browser", "google-chrome"];
  return process.env.PATH.split(delimiter).some((dir) => names.some((name) => existsSync(join(dir, name))));
}

/** Writes bin/browser/chromium. That comes last, so an interrupted install is begun again. */
function writeLauncher(command) {
  mkdirSync(home, { recursive: true });
  writeFileSync(join(home, "chromium"), `#!/bin/sh\n${command} "$@"\n`, { mode: 0o755 });
}

async function unpackFromRegistry() {
  console.log("There is no Chromium on the PATH, so the tests will use one from the npm registry (70 MB).");
  execFileSync("npm", ["ci", "--ignore-scripts", "--no-audit", "--no-fund"], {
    cwd: import.meta.dirname,
    stdio: "inherit",
  });
  const files = join(home, "files");
  rmSync(files, { recursive: true, force: true });
  mkdirSync(files, { recursive: true });

  // The package unpacks into the temporary directory, and includes the libraries only if it seems to be on AWS Lambda.
  process.env.TMPDIR = files;
  process.env.AWS_EXECUTION_ENV = "AWS_Lambda_nodejs20.x";
  const { default: chromium } = await import("@sparticuz/chromium");
  await chromium.executablePath();
  const fonts = '<dir prefix="relative">fonts</dir><cachedir prefix="xdg">fontconfig</cachedir>';
  writeFileSync(join(files, "fonts/fonts.conf"), `<fontconfig>${fonts}</fontconfig>\n`);

  // Its sandbox would need a helper that only root can install. It opens nothing but the tests' own pages.
  writeLauncher(
    'files="${0%/*}/files"\n' +
      'export LD_LIBRARY_PATH="$files/al2023/lib" FONTCONFIG_PATH="$files/fonts"\n' +
      'exec "$files/chromium" --no-sandbox',
  );
}

if (!process.env.CHROMIUM && !isOnPath()) {
  if (existsSync(macChrome)) writeLauncher(`exec "${macChrome}"`);
  else if (process.platform === "linux" && process.arch === "x64") await unpackFromRegistry();
}

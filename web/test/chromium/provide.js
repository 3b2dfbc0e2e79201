// Makes sure that the tests have a browser, without needing root.
//
// They use $CHROMIUM, or else the first Chromium or Chrome on the PATH, to whose end the Makefile adds bin/browser.
// If there is none, this puts one there: Chrome from a Mac's Applications, or on Debian its own build, unpacked
// with the libraries that the machine lacks. Anywhere else it provides none, and says nothing.

import { execFileSync } from "node:child_process";
import { existsSync, mkdirSync, readdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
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

/** Ubuntu does not count: its package only installs a snap. */
const isDebian = () => existsSync("/etc/os-release") && /^ID=debian$/m.test(readFileSync("/etc/os-release", "utf8"));

function unpackDebians() {
  console.log("There is no Chromium on the PATH, so the tests will use Debian's, unpacked in bin/browser.");
  const [state, files] = [join(home, "apt"), join(home, "files")];
  const [lists, archives] = [join(state, "lists"), join(state, "archives")];
  rmSync(home, { recursive: true, force: true });
  for (const dir of [lists, archives]) mkdirSync(join(dir, "partial"), { recursive: true });

  // With folders of its own, apt changes nothing on the machine.
  const settings = [`Dir::State::Lists=${lists}`, `Dir::Cache=${state}`, "Debug::NoLocking=1"];
  const apt = (...args) =>
    execFileSync("apt-get", ["-qq", ...settings.flatMap((s) => ["-o", s]), ...args], { stdio: "inherit" });
  apt("update");
  // The browser looks for the files of chromium-common beside itself, so it is no use that the machine has them.
  const packages = ["chromium", "chromium-common", "fonts-dejavu-core"];
  apt("install", "--download-only", "--reinstall", "--no-install-recommends", ...packages);
  for (const name of readdirSync(archives)) {
    if (name.endsWith(".deb")) execFileSync("dpkg-deb", ["--extract", join(archives, name), files]);
  }
  rmSync(state, { recursive: true });
  const fonts = '<dir prefix="relative">usr/share/fonts</dir><cachedir prefix="xdg">fontconfig</cachedir>';
  writeFileSync(join(files, "fonts.conf"), `<fontconfig>${fonts}</fontconfig>\n`);

  // Its sandbox would need a helper that only root can install. It opens nothing but the tests' own pages.
  writeLauncher(
    'files="${0%/*}/files"\n' +
      'lib=$(echo "$files"/lib/*-linux-gnu) usr=$(echo "$files"/usr/lib/*-linux-gnu)\n' +
      'export LD_LIBRARY_PATH="$lib:$usr:$usr/pulseaudio" FONTCONFIG_PATH="$files"\n' +
      'exec "$files/usr/lib/chromium/chromium" --no-sandbox',
  );
}

if (!process.env.CHROMIUM && !isOnPath()) {
  if (existsSync(macChrome)) writeLauncher(`exec "${macChrome}"`);
  else if (isDebian()) unpackDebians();
}

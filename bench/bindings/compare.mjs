// Plays each case in each binding, and prints a Markdown table. With --verbose it also prints every wrong result.

import { Window } from "happy-dom";

const window = new Window();
for (const name of ["window", "document", "navigator", "Node", "HTMLElement", "MutationObserver"]) {
  Object.defineProperty(globalThis, name, { value: window[name], configurable: true });
}
globalThis.getComputedStyle = window.getComputedStyle.bind(window);
const { cases, print } = await import("./cases.mjs");
const { systems } = await import("./systems.mjs");

const trials = 16;
const letters = (text) => text.replace(/\b\w+\(|[^A-Za-z0-9]/g, "");

async function play(start, [, source, ann, ben, ...right]) {
  const { views, meet } = await start(source);
  try {
    if (print(views[0].state.doc) !== source) return ["cannot hold it", print(views[0].state.doc)];
    [ann, ben].forEach((steps, i) => steps.forEach((step) => step(views[i])));
    await meet();
    const [result, other] = views.map((view) => print(view.state.doc));
    if (result !== other) return ["editors differ", `${result} | ${other}`];
    if ([...ann, ...ben].some(({ typed }) => typed && !result.includes(typed))) return ["**loses typing**", result];
    if (right.length === 0 || right.includes(result)) return ["ok"];
    if (letters(result).length > letters(right[0]).length) return ["doubles text", result];
    if (result.replaceAll("*", "") === right[0].replaceAll("*", "")) return ["wrong bold", result];
    return [letters(result) === letters(right[0]) ? "wrong blocks" : "text out of place", result];
  } catch (error) {
    return ["throws", error.message];
  } finally {
    for (const view of views) view.destroy();
  }
}

const names = Object.keys(systems);
const alwaysRight = names.map(() => 0);
const details = new Set();
console.log(`| Ann / Ben | ${names.join(" | ")} |\n|${" --- |".repeat(names.length + 1)}`);
for (const each of cases) {
  const cells = [];
  for (const [i, name] of names.entries()) {
    const wrong = new Map();
    for (let trial = 0; trial < trials; trial++) {
      const [verdict, result] = await play(systems[name], each).catch((error) => ["cannot hold it", error.message]);
      if (verdict === "ok") continue;
      wrong.set(verdict, (wrong.get(verdict) ?? 0) + 1);
      details.add(`${each[0]}, ${name}: ${verdict}: ${result}`);
    }
    if (wrong.size === 0) alwaysRight[i]++;
    cells.push(
      [...wrong].map(([verdict, n]) => (n < trials ? `${verdict} (${n}/${trials})` : verdict)).join(", ") || "ok",
    );
  }
  console.log(`| ${each[0]} | ${cells.join(" | ")} |`);
}
console.log(`| **right every time, of ${cases.length}** | ${alwaysRight.join(" | ")} |`);
if (process.argv.includes("--verbose")) console.log(["", ...details].join("\n"));
process.exit(0);

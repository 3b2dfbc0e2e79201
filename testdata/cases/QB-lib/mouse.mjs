// A real mouse and keyboard, by xdotool, for a browser of driver.mjs.
import { execFileSync } from "node:child_process";
import { sleep } from "../CN-lib/rig.mjs";

export async function mouse(b) {
  const x = async (...words) => (execFileSync("xdotool", words.map(String), { env: b.env }), sleep(120));
  await b.eval(() => addEventListener("mousemove", (e) => (window.pointer = [e.clientX, e.clientY]), true));
  await x("mousemove", 490, 490), await x("mousemove", 500, 500), await sleep(300);
  const [left, top] = (await b.eval(() => pointer)).map((n) => 500 - n);
  /** Where some words are on the screen, so many letters in. */
  const at = (words, letters = 0) => b.eval((words, letters, left, top) => {
    const walker = document.createTreeWalker(document.querySelector(".ProseMirror"), 4), range = document.createRange();
    while (!walker.nextNode().data.includes(words));
    const i = walker.currentNode.data.indexOf(words) + letters;
    range.setStart(walker.currentNode, i), range.setEnd(walker.currentNode, i + 1);
    const box = range.getBoundingClientRect();
    return [Math.round(box.left + left + 1), Math.round(box.top + box.height / 2 + top)];
  }, words, letters, left, top);
  return {
    x, at,
    async select(words) { await x("mousemove", ...(await at(words)), "click", 1); await sleep(300); await x("key", "--repeat", words.length, "shift+Right"); await sleep(900); },
    async carry(from, to) {
      await x("mousemove", ...from, "mousedown", 1), await sleep(300);
      for (const dx of [2, 4, 6, 8]) await x("mousemove", from[0] + dx, from[1]);
      for (let i = 1; i <= 6; i++) await x("mousemove", ...from.map((n, k) => Math.round(n + ((to[k] - n) * i) / 6)));
      for (const dy of [1, 2, 1, 0]) await x("mousemove", to[0], to[1] + dy);
    },
    drop: async () => (await x("mousemove_relative", 0, 1), await x("mousemove_relative", 0, 1), await x("mouseup", 1), sleep(1500)),
  };
}

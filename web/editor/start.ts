// The page's first script. It is small, so that a preview is painted before the editor's code takes the thread.

import { showPreview } from "./preview/cover.js";

/** The build fills this in. */
declare const EDITOR_FILE: string;

/** A slow disk, or a tab in the background that paints nothing, holds the editor up for at most so many milliseconds. */
const patience = 150;

const sleep = (ms: number) => new Promise((resolve) => setTimeout(resolve, ms));
const painted = () => new Promise(requestAnimationFrame).then(() => sleep(0));

void Promise.race([showPreview().then((isShown) => isShown && painted(), console.warn), sleep(patience)]).then(() =>
  document.head.append(Object.assign(document.createElement("script"), { type: "module", src: EDITOR_FILE })),
);

// A double click, or a key that is held down, presses a button once. The second press would act on what has taken the
// first one's place, such as the next suggestion, before anybody has seen it.

import { listen } from "./ui.js";

/** Buttons that people press in quick runs, and that show each step, such as Undo. */
const repeatable = ".toolbar .tool, .repeats";

export function ignoreRepeatedPresses() {
  const ignore = (event: Event) => {
    const button = event.target instanceof Element && event.target.closest("button");
    if (!button || button.matches(repeatable)) return;
    event.preventDefault();
    event.stopPropagation();
  };
  listen(window, "click", (event: MouseEvent) => event.detail > 1 && ignore(event), true);
  listen(window, "keydown", (event: KeyboardEvent) => event.repeat && event.key === "Enter" && ignore(event), true);
}

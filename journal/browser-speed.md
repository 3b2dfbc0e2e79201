# Opening and typing in a full-size manuscript

The targets are 2 s to open, and 30 ms at p99 from a key to its paint. `make bench-browser` measures both.

**Every figure here is from a 32-core machine that was shared and overloaded** (the load average is given), with
Chromium drawing in software. Variants were therefore run side by side, and compared by the page thread's processor time
for each key (`cpu`) as well as by the waits. None has been measured on a quiet machine.

## Where the time goes

With `--marks visible` the text is 212,000 runs, 13 MB as JSON. In a profile of opening, the worker took 1.3 s of
processor time (loading the snapshot, listing the runs, writing JSON) and the page 0.8 s. The service's smaller snapshot
took 0.82 s to load as WebAssembly against 0.42 s for the laptop's own, so the laptop now rewrites it after catching up.

Of a keystroke, ProseMirror and our code together took 5 ms. The rest was Chromium's editing, layout and paint, and much
of that grows with the number of paragraphs. My guess had been that `content-visibility: auto` would be enough. It makes
opening fast, but checks all 2,000 paragraphs against the screen in every frame, for 4 ms a key.

## What was tried

`cpu` in ms for each key, alone / with a co-editor and a cut every 2 s. Compare only within a table.

| b650063, load 90 to 170 | history | visible |
| --- | --: | --: |
| `content-visibility: auto`, far paragraphs without their marks | 21 / 31 | 32 / 46 |
| the same, typing through `beforeinput` and not the browser's editing | 22 / 30 | 30 / 40 |
| that, without `content-visibility` | 27 / 40 | 40 / 73 |

Going past the browser's editing gained little and puts spelling and accent menus at risk, so it was taken out (2129789).

| load 430 to 1,200 | history | visible |
| --- | --: | --: |
| `content-visibility: auto` (7562be3) | 34 / 40 | 51 / 67 |
| far paragraphs `hidden="until-found"` (586cfc6, with small fixes since) | 24 / 31 | 43 / 58 |

That was kept. It is meant to leave the browser's find working, which no test checks. The price is that a screen reader
sees only the text near the screen and the cursor, in manuscripts over 50,000 characters.

## Results (d5a3c54)

| marks | seed | load | first open, with download | open, ms | key p50 / p99 | with cuts |
| --- | --: | --: | --: | --: | --: | --: |
| history | 41 | 49 | 967 | 626 to 657 | 16 / 32 | 20 / 36 |
| history | 5 | 125 | 1,771 | 1,105 to 1,233 | 25 / 70 | 22 / 37 |
| visible | 41 | 126 | 3,336 | 2,643 to 3,442 | 36 / 159 | 49 / 241 |
| visible | 5 | 90 | 3,636 | 2,769 to 3,049 | 28 / 49 | 34 / 101 |

Opening meets its target with ordinary marks and misses it with all marks visible. **The keystroke target is missed in
every run.** The download is 2,038 kB gzipped: 1,771 for the engine, 161 for the editor and 106 for fonts.

Two earlier figures were the benchmark's own fault. Presentation seemed to stall for a second whenever the cursor was low
on the page, because the browser's window was smaller than the emulated one. And a timer marked the end of a frame, but
Chromium holds timers back during input, which gave a p99 (332 ms) above the browser's own figure to the screen (144 ms).

Left to try: sending the text to the page in pieces, so that the two halves of opening overlap; and putting paragraphs
back to sleep, as those that have been seen stay awake.

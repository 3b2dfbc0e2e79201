# Opening and typing in a full-size manuscript

The targets are 2 s to open, and 30 ms at p99 from a key to its paint. `make bench-browser` measures both.

**Every figure here is from a 32-core machine that was shared and overloaded** (the load average is given), with
Chromium drawing in software. Variants were therefore run side by side, and compared by the page thread's processor time
for each key (`cpu`) as well as by the waits. [The final figures](results/browser-performance.md) are from a calmer hour.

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

## First results (d5a3c54)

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

## Folding (d3256a9)

A trace (`--trace`) of typing showed that hidden paragraphs still cost: each is a box and a paint layer, and layout,
pre-paint, paint and compositing visited all 2,000 for every key, 7.5 ms in all. Now sleeping neighbours are folded: the
first holds the plain text and the height of about 4,000 characters, and the rest are `display: none`. The same four steps
take 2.5 ms. Paragraphs also go back to sleep. The first version gave 1.5 ms back by listing the unfolded blocks in every
frame, and woke whole folds, which with visible marks left the browser too many nodes to walk for the selection.

Two other designs were thought through but not built. Section nodes in the schema would put a seam in every editing
command. Slots in a shadow root would group the boxes behind ProseMirror's back, but rely on editing across slots.

Before → after, run side by side. `open` is the worst of three.

| marks | seed | load | open | key p99 | with cuts | `cpu` |
| --- | --: | --: | --: | --: | --: | --: |
| history | 101 | 41 | 861 → 930 | 34.5 → 23.3 | 35.6 → 25.4 | 18 / 27 → 14 / 19 |
| history | 102 | 26 | 815 → 954 | 41.2 → 32.2 | 30.7 → 19 | 18 / 25 → 14 / 18 |
| history | 103 | 21 | 659 → 621 | 25.8 → 17.9 | 32.3 → 19.6 | 17 / 25 → 14 / 17 |
| visible | 101 | 40 | 2,730 → 2,608 | 66.6 → 38.3 | 89.7 → 38.7 | 32 / 43 → 25 / 32 |
| visible | 102 | 23 | 2,455 → 2,216 | 45.4 → 35.7 | 47.9 → 34.5 | 30 / 43 → 25 / 30 |
| visible | 103 | 24 | 2,407 → 1,938 | 35.7 → 26.5 | 38.1 → 29.1 | 27 / 32 → 19 / 26 |

Opening with visible marks gained from not collecting garbage in the worker while it loads (370 ms of write barriers in
one profile), and a little from making common sets of marks once. Opening with ordinary marks did not change.
That pause was later taken out, since it could [fill the memory](bugs/SG2-garbage-filled-the-engine.md).

The benchmark was checked too. It adds no frame of its own, as it waits for the one that the key causes. It could have
flattered by counting a frame that came before the key's change; it now waits for the change. Its main figure stops before
the frame is drawn, so the browser's own figure to the screen is reported beside it.

Making the whole book bold took 3.4 s under tracing, and with visible marks had not ended when the run was stopped after
minutes. Tiptap makes a step for every run of text, each step copies the list of paragraphs, and we composed their patches
one by one. `LongText` now makes one step of a long selection: 0.6 to 0.9 s, and 4.5 to 6 s with visible marks. Removing
a link from a long selection still goes run by run.

Left to try: sending the text to the page in pieces, so that the two halves of opening overlap; and warming the typing
code, as the first key after opening takes several times as long as the others, with no one function to blame.


## After blocks, tracked changes, the report of absences and the word count

On a machine of 32 AMD EPYC cores that ran nothing else, d89afc7 → 81cd2f9, in turn. The two kinds of marks ran at the same
time. d89afc7 has blocks, and none of the others. `open` is the worst of three.

| marks | seed | first open | open | key p50 | key p99 | with cuts |
| --- | --: | --: | --: | --: | --: | --: |
| history | 201 | 1,054 → 1,166 | 827 → 933 | 11.5 → 10.9 | 25.3 → 20.9 | 24.2 → 25.3 |
| history | 202 | 1,345 → 1,203 | 945 → 948 | 14.4 → 13.2 | 34.2 → 23.3 | 38.5 → 26.8 |
| history | 203 | 1,148 → 1,129 | 954 → 956 | 13.3 → 13 | 28.2 → 23.3 | 27.4 → 26.9 |
| visible | 201 | 2,607 → 2,663 | 2,269 → 2,216 | 18.7 → 18.5 | 38.9 → 42.9 | 54 → 50.9 |
| visible | 202 | 3,539 → 2,968 | 3,064 → 2,354 | 24.5 → 21.4 | 48.3 → 42.5 | 93.3 → 74.7 |
| visible | 203 | 2,810 → 3,088 | 2,710 → 2,595 | 22.5 → 21.8 | 47.9 → 43.5 | 84.6 → 116.3 |

The earlier run of seed 202 waited 45 s in all for its host's processors, so it flatters the comparison. The new features
cost nothing that this can see. The quiet p99 fell in every `history` run, perhaps because Tiptap's `delete` extension is off.

The targets of 1 s and 25 ms are missed with cuts, by up to 2 ms, and by far with all marks visible. There the page's
thread works 22 to 27 ms for each key, and 31 to 36 with cuts, against 12 to 15 and 18 to 19. No attempt was made on that
this time. These figures are also worse than those from before blocks (open 0.5 to 0.7 s, p99 16 to 21 ms), but those were
taken on another processor, so how much blocks cost is not known.

That was then measured: ef7d407 → 1fcb735, three times in turn on one idle machine, with ordinary marks and seed 301.

| first open | open | key p50 | key p99 | with cuts |
| --: | --: | --: | --: | --: |
| 888 → 1,107 | 734 → 941 | 11.3 → 12.0 | 20.1 → 26.3 | 20.7 → 22.6 |
| 977 → 1,116 | 777 → 975 | 11.3 → 12.9 | 19.2 → 25.5 | 22.0 → 23.7 |
| 977 → 982 | 791 → 937 | 10.6 → 12.9 | 18.5 → 25.6 | 19.9 → 21.4 |

So the round made opening a quarter slower, and costs the page's thread 2 ms more for each key. On this seed p99 just misses 25 ms.

## The book with all marks visible, again

**Both targets are still missed.** A trace of opening, in ms, with the tracer's own cost:

| | before | after | what changed |
| --- | --: | --: | --- |
| starting the page, the worker and Go, and reading the disk | 510 | 440 | nothing; the machine was calmer |
| loading the snapshot | 640 | 460 | nothing |
| listing the runs | 290 | 240 | nothing |
| writing 13 MB of JSON, posting it and parsing it | 600 | 320 | It goes in parts, so the page parses while the engine writes. |
| making ProseMirror's 212,000 nodes | 500 | 370 | Reading a run's marks makes less garbage. |
| the view, and the first frame | 300 | 250 | nothing |

The rows that did not change fell by a fifth, so the parts gain about 160 ms by themselves, and the marks about 30.

The first three rows alone are over a second, and no work on the page can hide them. The floor for 13 MB of JSON and that many
nodes is about 0.4 s more. So one second needs a page that shows a stored reading of the first screen before the engine has
loaded. That is a second copy of the text to keep current and to erase, and could take no edits at first. It was not built.

Of a traced key's 43 ms, the browser's editing takes 11. Half of that is in finding the selection's offset in the whole editable text.
Frames take 12, ProseMirror and the binding 9, and the editor's own components 4. Those were all drawn twice for each key, as the count of
unsent edits rose and fell; now they are not. Enter could take 60 ms more after a co-editor's long mark, by writing out every
paragraph to compare it; equal ones are now skipped.

Four variants ran side by side on eight cores each of an otherwise idle machine, three times, with seed 41 and 200 keys.
With so few, the quiet p99 is one of the first keys after opening.

| | open, median (range) of 9 | key p50 | key p99 | p99 with cuts | `cpu` |
| --- | --: | --: | --: | --: | --: |
| before | 2,555 (2,246 to 2,962) | 23 to 24 | 46 to 69 | 47 to 57 | 31 to 32 |
| **after** | 2,110 (2,040 to 2,561) | 22 to 23 | 54 to 68 | 40 to 44 | 29 to 31 |
| and 96 MB of ballast while loading, with less text awake | 2,106 (1,921 to 2,223) | 21 to 22 | 49 to 56 | 40 to 42 | 29 to 30 |
| or no collector at all, and typing through `beforeinput` | 2,019 (1,834 to 2,264) | 21 | 59 to 71 | 33 to 45 | 26 to 27 |

The last two gain too little for their risks, and are in `experiments/browser-speed`. Taking away the comments' shadows, the gaps in
links' underlines, kerning or the margin changed `cpu` by no more than the noise.

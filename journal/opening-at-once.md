# Opening a book at once

**Since 1.5 only the packed lines are left.** The preview and the kept reading lost keys, and [were taken out](opening-exactly.md).

**The problem.** The full-size manuscript, with its 250,000 marks, showed its text after about 3 s, and had its first key on the disk after 5.
Yjs opened an ordinary book in two thirds of our time, with half of the memory.

**The choice.** A page no longer waits for the engine. It paints a stored first screen, then opens from a stored reading and takes keys, and the engine joins later.
[The engine's README](../web/internal/engine/README.md) has the rules. All times below are milliseconds, from a shared machine that was often overloaded, so trust the ratios.

## What was measured first

A study came before this work, with rough patches on 1.3's code. Its figures are medians of three to six turns, on seed 41 and four overloaded cores.

| marked book | first text | first key painted | that key on disk | MiB |
| --- | --: | --: | --: | --: |
| Yjs | 5,540 | 5,640 | | 324 |
| Loro | 5,010 | 5,140 | | 625 |
| Stet | 3,240 | 3,350 | 4,830 | 488 |
| listing only images' marks | 3,430 | 3,540 | 4,220 | 374 |
| packed lines | 2,220 | 2,390 | 3,250 | 388 |
| packed lines, and a kept reading | 670 | 790 | 3,590 | 365 |
| a preview | 150 | 3,620 | 4,240 | 428 |
| all of its patches | 150 | 810 | 1,760 | 333 |

| ordinary book | first text | first key painted | that key on disk | MiB |
| --- | --: | --: | --: | --: |
| Yjs | 850 | 900 | | 97 |
| Loro | 1,290 | 1,420 | | 150 |
| Stet | 1,310 | 1,440 | 1,490 | 178 |
| all of its patches | 130 | 770 | 960 | 222 |

In a trace of the marked book, the worker took 450 to start, 790 to load the snapshot and 420 to write JSON. The page took 300 to parse that, 720 to make nodes and 380 for its view.
Then the worker took 1,200 to list the images, while keys waited. **The limit** is starting Tiptap and its view, which cost the page 650 to 900 of processor time there for either book.

## Each step

**Images.** The worker listed every mark to find those that name an image. It now looks in the table of distinct marks first. The table above has its gain; it was not timed alone again.

**Packed lines.** Go writes each line as two rows, and the page parses the second, with the marks, only on demand. A paragraph's ProseMirror fragment knows its size and letters, and makes
its nodes when asked. So the document is whole for every plugin. The study's patch lacked the guard against bulky texts: packing now counts as it goes, and gives way to the careful path.
It also split a row at a line break within a peer's JSON, and spelled marks with code of its own.

**The preview** is the editor's own HTML for the first 3,000 characters. The study kept it in `localStorage`, where it could be stale and was any account's.

- *Rejected: dropping it at any edit.* A writer in chapter 12 would never have one. The engine compares only the words that it shows.
- *Rejected: Go makes it from the text.* It would always be there, but would need a second renderer for tables, notes and suggestions.
- It lies in a closed shadow tree, since the editor's code and its tests look for `.ProseMirror`.

With those three, and still waiting for the engine, the marked book took a key at 0.54 of the best peer's time, and the ordinary one at 1.4 to 1.5. On a calmer machine their timelines were:

| | the editor's code runs | the engine has started | the text has come | the editor is painted |
| --- | --: | --: | --: | --: |
| ordinary | 160 | 390 | 600 | 790 |
| marked | 220 | 460 | 1,190 | 1,440 |

The page was idle for over half of that. Starting the worker sooner and warming the editor up might have saved 200, which meets neither aim.

**The kept reading.** The study's patch mended a stale reading by position, and after a crash showed text without acknowledged edits. Here the reading is never stale.
Each commit stores its own patch beside the packed text, and the checkpoint counts them. The page is then exactly like one whose engine has died: it sends its pending edits,
undos included, through `resume`. Nothing new merges.

- *Rejected: storing the packed text in each commit,* which is 5.5 MB. *Or only when idle:* a writer who types and closes the tab would never gain.
- *Built and replaced: one composed patch within the checkpoint.* It wrote up to 16 kB again for each key, and signing out could not erase it without editing the engine's record.
- *Rejected: a waiting session for every open tab.* A frozen tab would keep each long book loaded, and make `leave` refuse. At first only the engine's own tab, and those that had asked, got one.
  That left one inexact case, which [a lock has since closed](attacking-early-opening.md).
- *Rejected: `resume` with the page's whole text.* The study measured 27 s and 1 GB for that, with one key pending on a stale page.
- **A test that passed for nothing.** The new crash test counted no early opening at first: its token was empty, and the page took that for a reader's. It now prints the count, which was 48 of 48.
- To try the rare paths, a build with every threshold at 0 ran 24 files of the browser tests. All passed.

**`editTree`.** Comparing took 1,500 to 2,300 for three paragraphs in 10,000, since Go wrote and aligned both whole trees. Now each run of untouched paragraphs is replaced, in the text and in the tree,
by one paragraph of random letters. If the patch leaves each such stub alone, it is widened; otherwise the whole is compared. That takes 90 to 140.
Keeping only the ends of a run, with no stub, was rejected: among empty paragraphs the comparison can match the wrong ones, and nothing would show it.

**Catching up.** In native Go, one co-editor's letter cost the marked book about 195, nearly all for the report of absences. That read the text once more than it needed, looked for
suggestions in a book with none, and searched for each run. It now costs 40 to 80. After a cut it was 650 to 700, and is about 410.

## What the study tried, and we left

| | result |
| --- | --- |
| `wasm-opt -O2` | It saves 3% of the engine's 13 MB, or 1% gzipped. |
| caching compiled code | Browsers do so already, after a second visit. |
| reading only the changed line for a key | Processor time fell from 31 to 28, and the wait did not change. We kept only its caches of tokens, lengths and footnotes. |
| polling by message, in place of nested timers | The gain was below the noise. |

## What must be shown

`make bench-browser SEED=77`, on books that nothing was tuned to, with 500 keys (60 for each peer) and three openings. *Before* is the build at the start of this work, which took its turns
in the same run. **The machine's load was about 120 on 32 cores.** Each cell is marked / ordinary.

| | before | now | the aim | |
| --- | --: | --: | --: | --- |
| first text, over the best peer's | 0.56 / 1.81 | 0.04 / 0.22 | 0.25 | holds, with a preview that takes no keys |
| first key, over the best peer's | 0.57 / 1.78 | 0.24 / 1.18 | 0.2 / 0.9 | **missed** |
| that key on the disk, over the best peer's paint | 0.75 / 1.85 | 0.38 / 1.54 | | |
| a key to a co-editor's paint, over the best peer's | 0.31 / 0.52 | 0.31 / 0.53 | 0.35 / 0.5 | holds / **missed**; unchanged |
| a key's own paint at p99, over no sync | 1.68 / 1.45 | 1.63 / 1.30 | 1.2 | **missed**; unchanged, within the noise |
| memory, MiB | 421 / 214 | 237 / 200 | 330 / 178 | holds / **missed** |
| `editTree` of three paragraphs in 10,000 | 1,900 to 2,800 | 440 to 900 | 400 | **missed** |

The first key's three openings were 779, 996 and 1,322 for the marked book (Yjs: 2,991 to 5,745), and 658, 722 and 860 for the ordinary one (Yjs: 574 to 957).
`editTree`'s figures include a separate run of both builds.

**On 32 quiet cores** (virtual EPYC, at 7662b129) one run of the same command and seed gave these. That was before the kept reading had its checksum.

| | marked | ordinary | the aim | |
| --- | --: | --: | --: | --- |
| first text, over the best peer's | 0.04 (153 / 3,832) | 0.13 (94 / 701) | 0.25 | holds |
| the editor, over the best peer's | 0.22 (827 / 3,832) | 0.81 (567 / 701) | | |
| first key, over the best peer's | 0.24 (925 / 3,923) | 0.88 (658 / 747) | 0.2 / 0.9 | **missed** / holds |
| that key on the disk, over the best peer's paint | 0.42 (1,661 / 3,923) | 1.21 (904 / 747) | | |
| a key to a co-editor's paint, over the best peer's | 0.29 (46 / 160) | 0.63 (32 / 51) | 0.35 / 0.5 | holds / **missed** |
| a key's own paint at the median, over no sync | 1.35 (23 / 17) | 1.58 (14 / 9) | | |
| the same at p99 | 1.69 (49 / 29) | 1.31 (28 / 22) | 1.2 | **missed** |
| memory, MiB, and the best peer's | 264, 503 | 235, 131 | 330 / 178 | holds / **missed** |

`editTree` took 602, 571 and 529, where the aim is 400.

| a miss, or a step that is not built | the attempt, and what stands in the way |
| --- | --- |
| the first key | What is left is the page's own work, and is nearly the same for both books. In a profile of 1,020, Chromium took 280, the editor and its view 320, the toolbar, focus and other effects 110, and reading the text 35. The worker compiles and loads beside that, and the peers have no toolbar. |
| a key's own paint | A profile gave the binding 8 of a key's 36: 3.3 to store it, 3.5 to read the text again, and 1 to announce the cursor. Chromium took 17. The study's shortcut would save about 3, and adds a second way to read. |
| an ordinary book's memory | The engine is 13 MB of WebAssembly with its own heap, beside the page's text. Packing saved only 14 MiB where there are few marks. What the rest is was not measured. |
| `editTree` | Reading the whole tree takes 350 to 540, since the text goes to Go as JSON and the tree comes back. The callback may look at any node at once, so it cannot be read on demand. |
| catching up costs what changed | It is cheaper, but still in proportion to the book. The report reads all formats twice. After a cut the laptop loads the service's whole snapshot, which is about half of the cost. |
| a laptop with 10,000 manuscripts | **Not built, and not attempted.** A browser already keeps at most 256 closed ones loaded, and visits the rest in turn. A Go laptop past 4,096 channels rests each for 39 s. One stream of changes needs a new message through the relay and every partition. |
| the crash tests and the browser's audit | The crash tests pass at a small scale. The full `make crashes` was not run. **The browser's audit failed** here, in one run at `--rate 40` on three busy cores: five waits ran out, and a Go laptop reported that an undo took away a co-editor's letter. [That was traced, and the audit run again](attacking-early-opening.md). Its pages do not open early. |

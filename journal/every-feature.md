# Timing every feature

`make bench-features` times each feature through the command, HTTP, Go, Node and the editor in Chromium, and checks the answers.
Its inputs are 2,000 characters (small), 600,000 (usual), 6 million (tenfold), and 600,000 with 250,000 marks (marked).
N is 5, 200, 2,000 and 200. Each feature is timed through some of its interfaces, and not through every one.

**These are single runs, from several commits, on a machine with five to ten times as much work as cores.** They rank the gaps, and
no more. A blank was not measured. \* is from before the changes to images below. † used one paragraph of repeated letters.

| ms | small | usual | tenfold | marked |
| --- | --: | --: | --: | --: |
| HTTP: export Delta | 20 | 160 | 939 | 1,394 |
| Markdown | 20 | 285 | 1,591 | 3,358 |
| HTML | 21 | 273 | 2,354 | 2,267 |
| Word | 44 | 219 | 1,644 | 1,645 |
| HTTP: import a new Delta | 61 | 328 | 2,426 | 11,335 |
| Markdown | 48 | 1,946 | 5,133 | 10,554 |
| HTML | 74 | 1,925 | 5,348 | 11,993 |
| Word | 72 | 1,061 | 5,179 | 10,707 |
| command: export | 126 | 1,178 | 4,805 | 3,949 |
| import one change | 219 | 1,626 | 11,086 | **36,514** |
| suggest one change | 260 | 1,448 | 10,309 | |
| HTTP: save a version | 26 | 199 | 1,997 | 1,282 |
| compare it, after N changes | | 388 | 5,134 | 2,254 |
| command: restore it | | 420 | 4,380 | 2,496 |
| backup | 107 | 338 | 552 | 1,159† |
| restore from that | 183 | 522 | 741 | 1,242† |
| restore from the archive | | | 724 | 1,827† |
| extract from the archive | | | 630 | 1,877† |
| HTTP: delete, until archived | 181 | 171 | 215 | 175† |
| Go: open on a new laptop | | 98 | 646 | 2,715† |
| a key to a co-editor, p99 | | 18 | 16 | 28† |
| delete a twentieth; undo that | | 7; 14 | 11; 38 | 35; 72† |
| N moves | | 82 | **6,956** | 3,891† |
| then make it all bold | | 26 | 6,588 | 1,494† |
| replace 10 N words; undo that | | 193; 348 | 2,830; 4,064 | 151; 160† |
| the longest cut with a laptop away | | 1,432 | **12,668** | 4,865 |
| its return with N edits | | 406 | 3,125 | 430 |
| add and save N images | | 6,224\* | 33,083 | |
| fetch those | | 1,113\* | 9,131 | |
| a key while 100 go up, p50 / p99 | | 9 / 25\* | 10 / 44 | |
| start N threads | | 191 | 6,524 | 388† |
| add N anchors; find them | | 26; 0.4 | 122; 10 | 35; 33† |
| HTTP: start a thread; list them | | 262; 131 | 827; 942 | 1,054; 680† |
| add N anchors; find them | | 189; 145 | | 558; 361† |

| ms, in Node / Chromium | small | usual | tenfold | marked |
| --- | --: | --: | --: | --: |
| open on a new laptop | 1,331 / 2,521 | 1,791 / 3,012 | 2,460 / 7,049 | 3,384 / 5,241 |
| 20 keys, each saved | 330 / 614 | 346 / 865 | 232 / 1,564 | 800 / 1,880 |
| delete a twentieth | 20 / 54 | 66 / 94 | 164 / 1,009 | 74 / 345 |
| undo that | 34 / 35 | 105 / 144 | 478 / 670 | 347 / 455 |
| move a twentieth | 44 / 48 | 183 / 295 | 766 / 4,657 | 1,238 / 1,293 |
| replace 10 N words | 63 / 106 | 1,493 / 897 | 5,425 / 9,521 | 1,320 / 1,881 |
| undo those | 66 / 158 | 673 / 670 | 4,481 / 12,084 | 894 / 1,832 |
| add and find N anchors | 34 / 62 | 533 / 483 | 7,557 / 6,752 | 371 / 702 |
| read the tree | 13 / 8 | 183 / 109 | 1,104 / 1,191 | **13,220** / 7,561 |
| make it all bold | 14 / 72 | 273 / 318 | 1,315 / 2,201 | 4,884 / 5,095 |
| add and save N images | 489 / 677\* | 8,428 / 14,915\* | 56,254 / **stopped after two minutes** | 4,742 / 19,373 |
| start N threads, in Node | 159 | 4,800 | **47,258** | 7,381 |

## Images came first

An image took over 30 ms, and more as they grew in number. Three things changed together, and were not timed apart:

- An upload waits for six commits in a row. Small images now go four at a time.
- Each edit that placed an image made the page store again all that were still waiting for the disk.
- The Go laptop counted its images after each, and that read a page for every one. An index now serves.

In Go an image went from 31 ms among 200 to 19 among 2,000, and to 17 once commits stopped lingering.

## What is left, worst first

- **An import takes time for the whole book, however little has changed.** It writes the book, reads that back and compares, twice.
  The profile is flat: trees, marks and the collector. Only passing over unchanged blocks would change it.
- **Each new thread reads all the comments,** and in JavaScript takes several exchanges with the engine.
- **Each move works out the whole reading order again,** and is charged for that. The long wait for bold afterwards used almost no
  processor time, so it is probably `--limit-work`.
- **A version of over 3 million characters is stored whole.** Packing those was five sixths of the slow cuts.
- **JavaScript's tree** sends the whole text to the engine as JSON, and gets the whole tree back.

In the paragraph of repeated letters, restoring a version after 200 insertions was refused as needing over a million edits.
A cut there with a laptop away outlasted its request, and its exported Delta was too large to import. Marked prose has none of that.

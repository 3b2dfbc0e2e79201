# Loose cuts

A book with any deletion is cut every ten minutes, so that the deleted text leaves the disks. At 0.35 to 2.1 s each, 10,000 open books needed 6 to 36 cores for that alone.
Nearly all of it was block sorting, which the next cut undid. So a busy book is now stored with quick codecs, and packed tightly by the cut that finds it at rest.

The aims were 40 ms for the typical book, and 200 ms with all 250,000 marks visible. `bench/cut` times the compactor's whole job. [The results](results/release-1.3.md#a-whole-cut) have
the final figures. Those here are from a busy machine, where runs differ by a fifth.

| ms of processor; plain / shelved | typical | all marks visible |
| --- | --: | --: |
| before, after ten minutes of typing | 278 / 196 | 1,925 / 807 |
| each column is expanded once, and the counts come from the encoding | 159 / – | 879 / – |
| loose | 40 / 20 to 31 | 363 / 121 |
| the digest and the snapshot share one pass | 36 / the same | 325 / the same |

## The roofline

A plain snapshot has to be expanded, loaded, compacted, encoded, compressed, expanded and loaded again. With all marks visible it has 4.4 MB of columns and 700,000 events.

| step | ms, at best | for each |
| --- | --: | --- |
| expand and load, twice | 2 × 55 | 80 ns an event |
| compact | 26 | 120 ns a run |
| encode and hash | 31 | 45 ns an event |
| Zstandard | 27 | 6 ns a byte |
| index the labels, compare the texts, look for images | 20 | |

That is 215 ms with warm caches, and without collecting the garbage. **So that case misses its aim,** and its profile is flat. Dropping the second load would save a quarter, but a cut cannot be undone.
A shelf meets the aim for typing, since it rewrites one block of twelve. A replacement all over the book rewrites them all, and costs what a plain snapshot does.
The fleet has 500 such books, which come to 0.3 cores, so we stopped there.

## The choices

| option | typical, ms | bytes while busy | |
| --- | --: | --: | --- |
| Always tight. | 120 to 160 | 1 | Sorting 600 kB takes 70 ms, and each of two expansions 30. |
| Keep the tight snapshot, and store a patch beside it. | | 1 | Deleted text would stay. |
| Tight, in small volumes. | 60 | 1.3, also at rest | [Measured before](dividing-the-shelf.md#blocks). |
| Update the old order of suffixes, with a faster entropy coder. | about 45 | about 1 | An estimate. It needs a codec of our own, and with all marks visible it would still take over 500 ms. |
| **Loose while busy.** | **35** | **1.5 to 1.9** | Laptops download that much more, but need not undo a block sort. |

A cut is loose if another is expected: hidden text has yet to close, or the window had edits and a laptop is there to release its pin. So the tight cut is nearly always one that would have been taken anyway.
The Seal says that the snapshot is loose, so any later owner knows to cut once more. An operator's cut is tight, and so is a script's in `stetlab replay`, whose figures are those of books at rest.
A book that is restored from a backup stays as it was until somebody opens it.

## On a shelf

A loose cell keeps its runs in the mixer, and writes its marks as plain numbers. A small layer copies stretches of the plane above, where a tight one sweeps over every mark of the block.

Replacing a word in 300 places at first cost 200 and 700 ms, which we had not expected. The released layer was joined to the absent laptop's at almost every cut, for two reasons.

| change | typical | all marks visible |
| --- | --: | --: |
| Loose layers wait until rewriting them has cost as much as a join. By itself this gained nothing. | 176 | 766 |
| A label that is only laid again [does not force a join](hazards-of-a-shelf.md#an-address-outlived-its-erasure), and light layers wait too. | 90 | 418 |
| Rejected: any layer with few writes is loose. An old layer then takes 220 kB more. | 70 | |

## Images and versions

A book with an image was loaded a second time, cut a second time, and had all its marks listed twice. Now only its images are listed, and the second cut is taken only if one has gone.
That took a plain book from 63 and 994 ms to 46 and 609, and a shelved one from 103 and 718 to 77 and 406. A book without images had the labels of every layer expanded, and now only those that its edits can reach.

**A cut that keeps a version takes 150 to 1,200 ms more.** Replacing 2,000 characters is enough for one. Nearly half of that reads the version before from the start of its chain, and most of the rest compares the two.
Making the patch from the log would cure both. It was not built.

## Laptops

A laptop's cut takes 5 or 60 to 80 ms, in the background. With all marks visible, starting it takes 2 ms of the editor's thread and finishing it 3, in native code.
The longest step between was 8 to 11 ms, in which the labels were indexed again. The index is now copied, and no step takes over 5.

## Wrong guesses

- That a better entropy coder after the block sort would pay for Hides. Kanzi's CM gains 1 to 3% on prose and loses 2% on a real paper, in twice the time. Ranks and runs through our own mixer gained nothing.
- That the mixer waits for its cache. Putting related contexts in one line changed nothing. A quarter of the counters was a fifth quicker in one noisy run, and 1.7% larger.
- That page faults were much of a heavy cut. The kernel takes 5% of it.

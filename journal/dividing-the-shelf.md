# Dividing the shelf by position

The [first shelf](cold-layers.md) passed over the whole book for each layer. With 30 laptops away, answering the oldest took 31 s of CPU and folding its few edits in took 49, where one snapshot took 16 for both.

All times here are from a machine with two or three times as many busy threads as cores, so wall times may be double those of a quiet one.

## The roofline

The oldest laptop is sent the whole book as its pin sees it, so its answer has to read every cell: 2.6 MB, which decode to 30 million runs and changes. That is about 75 million binary decisions. We
reckoned 25 ns for each and 100 ns for each run and change that has to be joined, so 4 or 5 s of CPU. Writing takes a survey, the coding and a reading back, so a fold that touches everything costs
over three times that. Neither can be made small, but both can be made parallel, and a fold that touches little need not pay it.

## Blocks

A block is a stretch of the stored order in every layer. It starts with all the marks in force, so it decodes alone. Each cell learns its model afresh, and that is the price. Text, names and values
are compressed in *volumes* of several blocks, since a block sort needs far more input than the cells' model does.

The table has kB in all, and CPU time for a cut after ten minutes of typing, with one laptop away. Block sizes are in *items*: changes, runs, and four characters.

| block, volume | the hard book | revised prose | the typical book |
| --- | --: | --: | --: |
| undivided | 813, 1,030 ms | 1,712, 1,760 ms | 285, 170 ms |
| 320,000, 1 MiB | 825, 800 ms | 1,734, 1,370 ms | 285, 140 ms |
| **80,000, 1 MiB** | **880, 320 ms** | **1,763, 570 ms** | **287, 160 ms** |
| 40,000, 1 MiB | 915, 350 ms | 1,778, 400 ms | 290, 170 ms |
| 20,000, 1 MiB | 963, 270 ms | 1,804, 410 ms | 294, 150 ms |
| 80,000, 256 KiB | 887, 170 ms | 1,829, 450 ms | 298, 130 ms |
| 80,000, 64 KiB | 892, 150 ms | 1,919, 280 ms | 306, 140 ms |
| 20,000, 16 KiB | 989, 90 ms | 2,151, 140 ms | 346, 60 ms |

These predate two gains in bytes, and the sizes are `usualSizes` in `text/shelf.go`. We chose for bytes, with enough blocks for eight cores. Below that, a cut's time is that of sorting one volume again.

So smaller volumes do not lead to a cut of 40 ms: the typical book's top grows by 6% in two and by 31% in eleven. [Loose cuts](loose-cuts.md) do.

## A return

An edit under an old pin finds its blocks from the counts in the index, and from the runs of its own layer. The others are only counted.

| the hard book with 30 away, on eight cores | CPU, s | wall, s | peak, MiB | the first shelf |
| --- | --: | --: | --: | --- |
| answering the oldest | 15 | 4.6 | 596 | 31 s, 1,301 MiB |
| folding its 100,000 keystrokes, in a twentieth of the book | 12 | 6.6 | 189 | 49 s and 615 MiB, for a few edits |
| the same, in 2,000 places all over it | 40 | 7.9 | 765 | |
| a few edits by each of the 30 in one window, and then their release | 37 | 8.9 | 733 | |
| answering a co-editor | 2.2 | 1.3 | 259 | |

Under more load the widest fold has taken 12 s. Revised prose has more labels: its answer takes 23 s of CPU and 847 MiB, and its widest fold 54 s.

The hard book is at three times the roofline. The mixer takes 35 to 45% of it, at 40 to 80 ns a decision, and the rest of the profile is flat. Co-editors do not wait for the fold, but for a second thaw.

| change | its gain |
| --- | --- |
| A context that is nearly certain skips the mixing. | Decoding takes about a fifth less time, and 0.2% fewer bytes. |
| The mixer's loops are written out. | Decoding took 433 ms, and then 317, for a set of sample cells. |
| Untouched text is passed over without asking. | It was lost in the noise. We had expected 15%. |
| A block's layers are revised and coded one at a time. | The widest fold took 1,237 MiB, and then 1,011. |
| The outline is freed before any cell is read. | Then 711. |
| Blocks are assembled while later ones still thaw, and untouched marks are copied straight through. | The answer took 4.0 s and 512 MiB, and a co-editor's 0.8 s. |
| Idle cores code the layers of a block. | The fold in one twentieth took 5.2 s. Reading its 30 layers is still serial. |

## An ordinary cut

Every cut releases the writers' pin on the one before, and its layer is joined to that of the laptop which left last. That made a cut dearer with anybody away: such a cell takes as long to decode as the top's, or up
to three times that. Now a released layer waits until it is a 32nd of the one below, or a window is empty. At an eighth, the typical book was caught 6% larger.

| the hard book, one core, from its stored bytes | nobody away | 30 away |
| --- | --: | --: |
| after ten minutes of typing | 0.49 to 0.59 s, 49 MiB | 0.48 to 0.55 s, 52 MiB |
| after a tenth of it is revised | 1.5 to 2.1 s, 65 MiB | 1.7 s, 78 MiB |

A cut that does join pays for it. Playing the whole hard book, half of which is revised between cuts, takes 90 s of CPU with nobody away and 170 with one.

## Light pins

A layer for each of the paper's 1,000 visitors took 111 kB in the first shelf, and the first of them 81 s to return. Neighbouring layers are now joined while they have under 20,000 runs and writes
together, and a cell says which pin each birth and death follows. Those visitors share one layer, the shelf is 49 kB, and that cell decodes in 20 ms.

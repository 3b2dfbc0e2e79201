# How snapshots and batches are encoded

> **Partly replaced.** The compressors and the bounds still hold. A snapshot's runs and marks are now [one series of events](what-a-pin-costs.md), and the floor is taken under our own compressor.

Stored bytes are the number that matters most. The floor is the visible text and its formatting alone, under zstd:
242 kB for the full-size manuscript, or 1,137 kB when all 250,000 marks are visible. `docs/formats.md` has the layout.

## Columns

Marks are stored as stretches of cells and not as a format on each run, so a comment's name is written once however
many runs it covers. Each mark type has its own columns, because their lengths and values have nothing in common. The
digest is a hash of the same columns before compression, so there is one canonical form and not two.

Columns cost a header each, which is most of a keystroke. So small things put every column into one stream, by the same
code: a keystroke is about 27 bytes, 10 of them its replica id.

## The compressor

With zstd the settled snapshot was 245 kB, and `Inspect` showed that 205 kB of that was the text and 18 kB link
addresses. So nothing was left to gain from the layout, and only a better compressor could get under the floor. The
made-up prose could flatter one, so each was also tried on two real texts. Sizes are in kB; times are for the first column.

| | manuscript, 606 kB | Opticks, 567 kB | a paper in LaTeX, 105 kB | write, ms | read, ms |
| --- | --: | --: | --: | --: | --: |
| zstd, default | 205 | 178 | 29.5 | 6 | 1 |
| zstd, best | 185 | 159 | 26.7 | 34 | 1 |
| brotli 11 | 166 | 142 | 22.9 | 1,344 | 4 |
| BWT, ranks, ANS | 145 | 133 | 25.7 | 47 | 15 |
| **BWT, sorted ranks, FPAQ** | **137** | **126** | **23.2** | **57** | **32** |
| BWT, context mixing | 133 | 122 | 23.6 | 92 | 70 |
| TPAQ | 133 | 115 | 20.0 | 352 | 387 |

The last four are from the kanzi library. The chosen one saves a third on the manuscript, and 21 to 30% on real text.
The next step up saves 3% more for twice the time.

We expected block sorting to help only the text. It won on nearly every column: link addresses went from 479 kB to
248, comment names from 224 to 164, and even plain lengths by a few percent. So every column over 2 kB tries it.

| whole snapshot | `Snapshot` (zstd) | `SnapshotSmall`, zstd best (7e36b29) | `SnapshotSmall`, block-sorted (a7fde47) |
| --- | --: | --: | --: |
| at the end | 244 kB | 223 kB | 168 kB |
| 250,000 visible marks | 1,230 kB | 1,121 kB | 809 kB |
| cut and write, the first | 14 ms | 46 ms | 123 ms |
| open, the first | 5 ms | 6 ms | 42 ms |

That is a real trade, so both stay. The service stores the small form; a laptop, which has disk to spare and a person
waiting, writes the quick one. Opening the 809 kB took 277 ms, too slow, so block-sorted columns now expand in parallel.

A quarter of the time to write is reading each column back. It stays: a snapshot replaces the log, and kanzi is far less
used than zstd. For the same reason a batch, which any laptop can send, may not use it, its panics are caught, it has a
fuzz target of its own, and a stored sample would show a change in its format. It adds 150 kB to the WebAssembly build.

## Bounds

A fixed cap on what a decoder will expand is either too small for some honest document or too large to be safe. A cap on
the ratio refuses honest but repetitive text, and a snapshot that will not load is a lost manuscript. So the ratio is
capped and the *encoder* pads to meet it. Eight million of the same letter take 7 kB instead of a few hundred bytes.

# The engine's size and speed

> These runs were of code from before 1.0. [The current results](../../docs/results.md) replace them.

The workload is `stetlab book` at scale 1: 2.5 million steps, 9 million characters typed, 600,000 left, 250,000 mark
steps and 200 cuts. With **history** marks come and go with the text. With **visible** all 250,000 are there at the end.
Every reading is checked against the never-compacted replay, and the text against Loro's.

    make sizes                             # stored bytes, through the real protocol
    make bench-engine                      # speed beside Loro; PEERS=loro,automerge,yjs for more
    go run ./bench/engine size             # both kinds of snapshot, pinned and settled
    go run ./bench/engine -marks history pins   # up to 1,000 absent laptops

## Size

`stored_bytes` from `stetlab replay`, seed 1, in kB. The floor is the final text and its visible formatting alone, under zstd;
Stet can get below it because it stores snapshots with a stronger compressor.

| | floor | Stet | goal | Loro's smallest |
| --- | --: | --: | --: | --: |
| history, at the end | 242 | 170 | 266 | 2,984 |
| visible, at the end | 1,137 | 810 | 1,251 | 5,692 |
| history, the most on the way | | 193 | 305 | |
| history with a laptop away, the most | | 292 | 425 | |

No tombstone or root is left at the end. With the laptop away, the second half stays between 286 and 293 kB. With visible
marks the most on the way is 864 kB, just before the end.

Under plain zstd, which is what `Snapshot` gives, the four snapshots are 244, 1,230, 264 and 385 kB.
[settled-or-pinned.md](../settled-or-pinned.md) has the figures for `settled` and for many absent laptops.

## Speed

Loro 1.20.0 runs as WebAssembly under Node 20, and Stet as native Go, so part of each ratio is that. Loro takes no cuts.
Each cell gives two runs, of seeds 1 and 2, with the engine at b340ed8. They shared a 32-core Xeon with a great deal of other
work, so times are rough. Ours are medians of 3 to 21 tries, and Loro's are single.

| | history | visible | goal |
| --- | --- | --- | --- |
| Loro plays the script | 251, 228 s | 30.8, 41.2 s | |
| apply the log, with its cuts | 3.6, 2.5 s: **69, 90 ×** | 3.2, 3.3 s: **9.6, 12.4 ×** | 30 ×; 5 × |
| write each edit, apply its echo too, and cut | 7.5, 5.5 s: 34, 42 × | 6.0, 6.1 s: 5.1, 6.7 × | the same |
| Loro opens and reads it | 5.2, 7.1 s | 2.7, 3.8 s | |
| open a `Snapshot` and read it | 8, 13 ms: **650, 550 ×** | 112, 143 ms: **24, 26 ×** | 20 ×; 10 × |
| the same from a `SnapshotSmall` | 42, 64 ms: 123, 110 × | 175, 260 ms: 15.5, 14.5 × | the same |
| memory that the document holds | **1.8 MB** | **37.6 MB** | 16; 48 MB |
| the same with the whole Delta held too | 3.8 MB | 65.1 MB | |
| `Compact`, in opens | **0.8, 0.8** | **0.8, 0.9** | 2 |
| `Compact` and `Snapshot`, in opens | 2.9, 2.4 | 1.7, 1.8 | |
| `Compact` and `SnapshotSmall` | 167, 126 ms | 413, 386 ms | |
| load, decode and merge a backlog of 100,000 edits | **115, 82 ms** | **229, 220 ms** | 1 s |
| a step's cost at scale 1, over that at 0.1 | **1.03, 0.96** | **1.09, 1.04** | 2 |

Where it falls short, or comes close:

- **A cut is within two opens only without saving.** With `Snapshot` it is 2.4 to 2.9 for history. With `SnapshotSmall`, which is
  what the service does, it is 8 to 21 opens of a `Snapshot`, and for history 2 to 4 of its own.
- **Writing, echoing and cutting the visible script has no margin.** An earlier run, at f311e67, gave 4.6 ×.
- **The Delta of 250,000 marks takes 28 MB more** than the document. Loro's 410 MB is a peak of WebAssembly memory, measured
  with the reading let go. Opening allocates 81 to 101 MB in all. Read by `Range` where that matters.
- **A `SnapshotSmall` opens on several cores.** On one, the visible manuscript took 277 ms at a7fde47, about 9 × Loro.
- Cuts are timed over the last 21 full windows. The visible marks are mostly laid in those, so the last cut costs about
  2.5 times the median, and so does the open after it.
- Marks that each cover most of the others cost the square of their number: 3,000 such comments take 6 s to write,
  or to follow as they arrive. A server's cut, and opening a stored manuscript, take under 0.5 s for 8,000 and 2 to 3 s for 64,000.
  See [engine-data-structure.md](../engine-data-structure.md).

## Longer checks

    go test ./text -run Random -histories 100000 -timeout 0   # the engine alone, against the replay
    go test ./text -run KeepLosing -marks 250000 -v           # 250,000 marks lose their ends, over 200 cuts
    make fuzz                                                 # every decoder

The second holds 458,334 roots in 303,400 bytes after 100 cuts, and exactly the same after 200.

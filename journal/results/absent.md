# Roots, and many absent laptops

> These runs were of code from before 1.0. [The current results](../../docs/results.md#size) replace them.

All of this is from one busy 32-core Xeon, so the times are rough. Sizes are of the snapshot that the service stores, unless
said otherwise.

**Roots and bytes are not flat from the start.** They rise while the text that an absent laptop saw is being replaced. Once that
is gone, roots stop and slowly fall, and bytes stay within a few percent. This takes a volume of edits, and not a number of cuts.

## 250,000 marks through 200 cuts, on the service

Four manuscripts of 600,000 characters, each with 250,000 visible marks and a laptop away throughout, on a [fleet](../../bench/fleet.md) of 10
hosts on the one machine, at 3f78f1d. Twelve writers keep [retyping](../../bench/load.md#the-built-in-workload) passages and laying their marks again, so
that in 30 minutes each mark loses its anchors about 15 times. Laptops, an owner and a store node were killed, and others paused,
for three minutes each. The disks were in memory. The check needs some tens of GB.

    GOGC=100 SMALL=3 LASTS=1800 STAGE=40 KEEP=run bench/fleet.sh --laptops 12 --docs 4 --stored 0 --rate 2200 --full 1 \
        --full-size 600000 --full-marks 250000 --retype --away 1 --absent 0.05 --open-rate 0 \
        --store-args '--sweep 1s' --server-args '--erase-within 4s --log-cuts'
    bench/plot.py cuts run/*.log > roots.svg

They went through 347 to 396 cuts each. Of 33 million edits, 1.7 million were late merges, and none was lost, doubled or refused. All 20
readings matched the never-compacted replay.

![Roots, bytes and mark runs at each cut](roots.svg)

| manuscript | 0 | 1 | 2 | 3 |
| --- | --: | --: | --: | --: |
| its last 200 cuts with the laptop away | 166 to 365 | 148 to 347 | 147 to 346 | 196 to 395 |
| roots: the median of the first 50 of those | 43,354 | 43,621 | 43,362 | 42,762 |
| of the last 50 | 39,520 | 40,671 | 39,279 | 38,621 |
| the most at any cut | 43,438 | 43,723 | 43,498 | 43,620 |
| kB: the median of the first 50 | 1,916 | 1,890 | 1,870 | 1,887 |
| of the last 50 | 1,967 | 1,932 | 1,917 | 1,902 |
| the most at any cut | 2,130 | 2,003 | 2,854 | 2,937 |
| kB as the laptop left | 519 | 523 | 515 | 517 |
| kB once it was back, with no root | not cut in time | 649 | 660 | 714 |

**Over those 200 cuts roots fell by 7 to 10%, and bytes rose by 1 to 3%.** What is not flat:

- The first 150 cuts, in which the snapshot grew 3.6 times. The laptop can still type anywhere in the text that it saw, so that text's
  formatting stays, and so do the removals that its marks would have to lose to.
- The bytes' last 1 to 3%. On the engine alone, with one writer, they fall by 2% instead. Writers here also retype the same passage at once, which
  chops up the text itself. That probably explains it: with the laptop back, the engine alone holds 591 kB.
- The spikes. The small ones are writers that are offline for some seconds, and so hold a second version. The two large ones
  are laptops that wake from a pause and take three minutes' steps at once.
- One copy on the stores' disks, with logs and what awaited sweeping, swung between 12 and 16 MB after the tenth minute (means of three
  minutes). The manuscripts' files were 7.5 to 7.8 MB of that.

A cut took about 3 s of a core, and one followed another. This is no test of the waits: p50 to a co-editor was 12 ms, but p99 was minutes, from the pauses.

## The same on the engine alone

This part and the next are from just before 585d497.

**Where every mark keeps losing its ends, roots and bytes are flat.** All 250,000 are visible throughout, one laptop is away,
and in every ten cuts each mark is laid again and has the characters at both its ends deleted. When the laptop is back no root
is left, and the text reads as it began. `go test ./text -run KeepLosing -marks 250000 -v`; bytes are of a `Snapshot`.

| after cut | 20 | 60 | 100 | 140 | 200 |
| --- | --: | --: | --: | --: | --: |
| roots | 458,334 | 458,334 | 458,334 | 458,334 | 458,334 |
| bytes | 303,359 | 303,359 | 303,400 | 303,400 | 303,400 |

**In the full-size manuscript, bytes are flat and roots nearly so.** Here the 250,000 marks come and go with the text, and a laptop
is away from cut 35. Roots still rose by 4% over the last 40 cuts. Each reading is checked against the never-compacted
replay. `go run ./bench/engine size`

| after cut | 40 | 80 | 120 | 160 | 200 | back and confirmed |
| --- | --: | --: | --: | --: | --: | --: |
| roots | 31 | 1,296 | 2,011 | 2,284 | 2,370 | 0 |
| kB | 207 | 277 | 284 | 287 | 285 | 170 |
| kB, `settled` | 236 | 1,060 | 1,976 | 2,899 | 3,822 | 170 |
| kB with nobody away, and no root | 176 | 183 | 184 | 187 | 186 | 168 |

With marks that all stay visible, that command finds no root at any of those cuts. The size then follows the marks, most of
which are laid late, and the absent laptop adds 10 to 22 kB.

## Laptops that each leave at a different cut

The same history with 1,250 cuts. The laptops leave at even intervals over the last 1,000, and each then brings back one edit,
which is checked against the replay. The floor is 242 kB. `go run ./bench/engine -marks history pins`; times are of two runs.

| laptops | kB | × floor | tombstones | roots | a cut, ms | an open, ms | all their first edits, s |
| --- | --: | --: | --: | --: | --: | --: | --: |
| 0 | 169 | 0.7 | 0 | 0 | 3, 4 | 6, 8 | |
| 1 | 261 | 1.1 | 606,280 | 2,461 | 11, 23 | 12, 56 | 0.001 |
| 10 | 811 | 3.4 | 3,893,574 | 4,024 | 87, 127 | 51, 82 | 0.03, 0.04 |
| 100 | 1,850 | 7.6 | 6,160,736 | 1,061 | 258, 842 | 160, 325 | 0.6, 2.2 |
| 1,000 | 4,015 | 16.6 | 7,201,106 | 0 | 524, 567 | 282, 218 | 10, 12.5 |
| 1,000, `settled` | 4,016 | 16.6 | 7,201,131 | 0 | 959, 708 | 509, 227 | 14, 9.9 |

`settled` stores the same for one such laptop as for 1,000, and `pinned` never stored more. With a pin on every cut the two do
the same work, so the last two rows' times differ only by noise. The cost was not reduced beyond compressing it better:
[the journal](../settled-or-pinned.md) says what remains, and has the first run.

## The stores' disks, under `pinned` and `settled`

A [fleet](../../bench/fleet.md) of 11 hosts on the one machine, at f23895f, with kills of 24 s. (Its pauses stopped only the laptops, by a
mistake in the script; [a later pair](fleet-100.md) is on 100 machines.) Its 24 short manuscripts each
have a laptop away throughout, and are revised all over and cut every 5 s. That is chosen to show in four minutes what ordinary
typing [takes far longer to](../fleet.md). Each run made 213,000 edits, and nothing was lost, wrong, doubled or refused.

    SMALL=4 LASTS=240 KEEP=pinned bench/fleet.sh --laptops 48 --docs 24 --stored 0 --rate 1000 --full 0 --full-size 1000 \
        --scatter 1 --away 1 --absent 0.05 --open-rate 0 --store-args '--sweep 2s' --server-args '--erase-within 10s --compaction pinned'

One copy on the disks stays near 0.37 MB under `pinned`, and passes 1 MB under `settled`. Roots rise to about 16 for each
manuscript. A run with ten times the edits for each peaked there too, and then fell to 5.

![Waits, stored bytes, roots, cores and memory](absent.svg)

### Twenty minutes of the fleet's own workload

The same 11 hosts at 809c733, with the workload of [the large fleet](../../bench/fleet.md) but five times the edits for each manuscript. Each run made
4.4 million edits, 10,200 cuts and 275,000 late merges through kills and pauses, and nothing was lost, wrong, doubled or refused. The disks were in memory.

    SMALL=4 LASTS=1200 STAGE=40 KEEP=pinned bench/fleet.sh --laptops 300 --docs 100 --stored 100 --rate 4000 --full-size 600000 \
        --full-marks 5000 --revised 0.5 --away 1 --absent 0.05 --absent-for 60s --open-rate 0 \
        --store-args '--sweep 5s' --server-args '--erase-within 20s --compaction pinned'

| the mean of the two minutes up to | 2 | 4 | 8 | 12 | 16 | 18 | 20 |
| --- | --: | --: | --: | --: | --: | --: | --: |
| MB in one copy on the disks, `pinned` | 2.3 | 2.4 | 2.2 | 2.2 | 2.7 | 2.6 | 2.6 |
| `settled` | 2.7 | 3.7 | 4.9 | 6.3 | 8.9 | 9.9 | 11.0 |
| MB in the manuscripts' files, `pinned` | 0.86 | 0.89 | 0.90 | 0.93 | 1.01 | 1.03 | 1.03 |
| `settled` | 1.17 | 1.99 | 3.09 | 4.65 | 6.17 | 7.15 | 7.97 |
| roots, `pinned` | 225 | 448 | 570 | 729 | 857 | 926 | 963 |

The files grew by a fifth under `pinned`, and 6.8 times under `settled`. **Roots had not levelled off**, at ten for each manuscript.

### Why those roots rose, and where they stop

A root stands where a late insert would stop, so there is **at most one for each pin and each character that it can name**, and one for the
start of the text. One appears only where somebody has typed into the absent laptop's text, deleted the end of what they typed, and left a
change of format there. Nobody present can type right after a character that has been deleted, so no new places open once that text is gone.

After those twenty minutes, 29% of it was left in the ordinary manuscripts, and more in the full-size one. Here are the same
manuscripts and typists on the engine alone, for 64 times as long. The bound is 1.2 million.

    go test ./internal/lab/load -run RootsLevelOff -root-edits 281.6e6 -v -timeout 0

| million edits | 1.1 | **4.4** | 8.8 | 17.6 | 35 | 70 | 141 | 282 |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| roots in the short, revised manuscripts | 321 | 228 | 194 | 178 | 174 | 176 | 177 | 177 |
| in the ordinary ones | 250 | 805 | 1,177 | 1,386 | 1,353 | 1,289 | 1,253 | 1,111 |
| % that is left of what their absent laptops saw | 61 | 29 | 16 | 9 | 4 | 1 | 0 | 0 |
| in the full-size one | 0 | 6 | 73 | 320 | 1,067 | 1,893 | 1,733 | 1,347 |
| % that is left there | 93 | 72 | 52 | 27 | 7 | 0.5 | 0 | 0 |
| **all roots** | 571 | **1,039** | 1,444 | 1,884 | 2,594 | 3,358 | 3,163 | 2,635 |
| kB in all | 488 | 561 | 595 | 630 | 654 | 668 | 657 | 655 |

The service had 963 where this has 1,039. None is a leak: `TestEveryRootIsNeeded` finds, for each root, late edits that would read
differently without it. It did for all 230,633 in 5,000 random histories. [The journal](../roots.md) has the rest.

**On the service, roots levelled off after about 18 million edits.** This is that run at 3f78f1d with seven times the rate, and without the
full-size manuscript, which would need a run at least twice as long. It made 37 million edits, 17,600 cuts and 2 million late merges through kills and
pauses, and all 500 readings matched the replay. Roots and kB are the sums of what each manuscript's last cut logged.

    GOGC=200 SMALL=4 LASTS=1440 STAGE=30 KEEP=run bench/fleet.sh --laptops 300 --docs 100 --stored 100 --rate 28000 --full 0 \
        --revised 0.5 --away 1 --absent 0.05 --absent-for 60s --open-rate 0 --store-args '--sweep 5s' --server-args '--erase-within 20s --log-cuts'

| the mean of the two minutes up to | 2 | 4 | 8 | 12 | 14 | 16 | 20 | 24 |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| million edits by then | 3 | 7 | 11 | 18 | 20 | 23 | 30 | 37 |
| roots | 541 | 998 | 1,282 | 1,455 | 1,480 | 1,449 | 1,455 | 1,440 |
| kB in snapshots | 617 | 672 | 668 | 705 | 672 | 677 | 710 | 700 |
| MB in one copy on the disks | 6.0 | 6.1 | 4.3 | 5.8 | 4.7 | 5.4 | 6.4 | 6.4 |

# What an absent laptop costs

**The problem.** At ef7d407 one laptop that was away for a week took the full-size manuscript to 1.75 times its floor, the
visible text and formatting under our own compressor. On a real paper, 100 absent laptops took it to 2.8 and 1,000 to 7.6.
The aims were 1.5, 2.2 and 5. [Pins that expire](expiring-pins.md) deal with visitors. This entry is about the rest.

    go run ./bench/engine -marks history away
    go run ./bench/engine visitors

## Where the bytes go

`stet inspect` on the full-size manuscript's last snapshot, in kB:

| | nobody away | a laptop away for a week |
| --- | --: | --: |
| the text | 137 | 137 |
| where runs and marks start and end | 13 | 59 |
| link addresses and comment names | 18 | 42 |
| stamps and births | 0 | 4 |

So stamps, which we had expected to matter, hardly do. The laptop can still type anywhere in the text that it saw. So we
keep where each of its 630,000 dead characters lay among the living ones, and which link or comment covered it. Both are
facts that a late edit's reading depends on, and the addresses are random.

With many laptops the ledger took over. It had a row for each laptop and each pin, and is stored twice.

## What was tried

All figures are over the floor. "The most" is taken while the writers still hold the cut before, as they do in any busy book.

| idea | one away: the most | at rest | 100 away | 1,000 away | kept? |
| --- | --: | --: | --: | --: | --- |
| before (ef7d407) | 1.75 | | 2.8 | 7.6 | |
| 1. tell a snapshot as one series of events (639f146), and 2. store the ledger in compressed columns (e7ed037) | **1.63** | **1.47** | **2.19** | **3.58** | yes |
| 3. also code the columns by context mixing (c64d196) | 1.63 | 1.47 | 2.12 | 3.47 | reverted |
| 4. store the ledger once (worked out, not built) | 1.63 | 1.47 | 2.10 | 2.89 | no |

1. Runs and marks each had their own lengths, so a place where a link and a deletion both began was stored twice.
   As events, it is stored once. This also took a manuscript with 250,000 visible marks from 809 to 714 kB.
2. A ledger of 1,000 laptops is now 16 kB, of which half is their random ids.
3. Every size fell by 2 to 3%, but so did the floor. It doubles the time to open a stored snapshot
   ([the earlier measurement](engine-encoding.md)), which a person waits for.
4. The second copy is what lets a new owner order edits without reading the manuscript's file. The aim was met without it.

## The result

The aims for 100 and 1,000 laptops are met. **One laptop away misses 1.5 at its worst moment,** and meets it at rest.
The difference is the 21 kB that the present writers' own pins cost, with or without an absent laptop.

We found no new rule that keeps less. What is left is the dead text's formatting, and each part of that can change how a
late edit reads. Giving that up is what an expiring pin is for.

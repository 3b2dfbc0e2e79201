# No writer costs the others their time

## The problem

At ef7d407 one token could stop everybody. Two megabytes of deletions froze co-editors' laptops in all their manuscripts,
kept 7 of 16 unrelated manuscripts from being cut, and hung the backups, while `stet status` said healthy. Nothing bounded
laptop ids, manuscripts, or the memory of connections without a token. Every limit was for one connection, and connections
are free.

## What was built

- **Accounts for each subject** (`internal/limits`). Rates are buckets that may go into debt, so nothing is ever too large
  to pass; what follows it waits. Quotas are counted on each node, and added up in the store only at each hundredth, so an
  ordinary subject never causes a write.
- **The owner charges for work** that it estimates from the ledger (`Ledger.Cost`). A session in debt keeps its messages
  in its inbox, its window fills, and it stops sending. Measuring the real time was not tried: the owner never holds the
  text, so it would learn the cost only at the next cut, after every co-editor had paid it.
- **Two lanes for cuts**, so that heavy books queue only behind each other, and a status for those that are stuck.
- **Putting right without reading**: deleting, and `versions restore --discard`, never load the text.
- **A backup goes on** past a manuscript that cannot be replayed, or that is cut again each time that it has been pinned.
  Either used to fail the whole backup, so one writer could have left a cluster without any.

## What an honest laptop sees

`make bench-siege`: 3 stores and 4 servers on one machine of 32 cores, fresh for each attack. The attacker repeats its
attack for 7 s, through the honest laptop's server, so these are its burst, before it is slowed down. The honest laptop
types 100 letters a second, has its book cut twice a second, and has the attacked book open too. The aim is that its p99
at most doubles. In peace that is 1.9 to 2.6 ms until acknowledged and 7.2 to 8.7 ms until saved, and the longest cut takes
17 to 23 ms. Three runs on a quiet machine, **before the last two changes below**:

| attack | accepted | acknowledged | saved | longest cut | a node's memory | the book then opens in |
| --- | --: | --: | --: | --: | --: | --: |
| deleting what is dead | 156,000 edits | 2.5 to 3.9 | 8.2 to 9.2 | 17 to 21 | 80 MB | 0.0 s |
| long marks | 100,000 runs, 240 marks | 2.3 to 2.8 | 13.7 to 14.1 | 16 to 19 | 74 MB | 0.1 s |
| one-letter runs | 700,000 | **5.0 to 6.0** | 9.1 to 11.1 | 20 to 23 | 248 MB | 0.3 s |
| laptop ids | 500 | 2.1 to 2.4 | 13.0 to 13.9 | 18 to 20 | 42 MB | 0.0 s |
| unfinished messages | 2,000 | 2.4 to 3.8 | 12.0 to 12.9 | 18 to 27 | 78 MB | |
| nested comments | 87,000 to 153,000 | **5.3 to 314** | **327 to 354** | **126 to 1,920** | 1,294 MB | 2.1 s |
| new manuscripts | 1,880 | 2.2 to 2.8 | **22 to 23** | **47 to 50** | 51 MB | |

With no limit on work, one-letter runs fill a book at 3.5 million. The owner then takes 900 MB (it was 3.2 GB), the book
opens in 0.8 s, and the honest p99 are 23 and 27 ms.

## Three things that were wrong

**Nested comments stopped whole processes for a third of a second.** My first guess was the laptop's lock, but a profile
showed 19 ms of contention in all, so I blamed the busy machine's disk. The quiet machine refuted that. The table of formats
is one slice, of hundreds of megabytes here. `append` copies it in one step that Go cannot interrupt, and a collection that
starts meanwhile stops every other goroutine until that ends. It is now copied in pieces (`palette.grow`).

**Creating had too long a burst.** It was charged 25 ms against the common allowance, which let 1,900 through at once, each
a write that others' commits queue behind. It now has its own bucket: ten at once, then twenty a second on each node.

After those two, on a machine with a load average of 30 to 100, with six cores for each process (peace → attack, in ms):

| | acknowledged | saved | longest cut |
| --- | --- | --- | --- |
| nested comments | 5.7 → 12.4, 7.7 → 13.5, 34 → 28, 6.6 → 12.0 | 12.9 → 20.7, 13.6 → 23.7, 77 → 44, 12.7 → 22.4 | 29 to 37 |
| the same, with the disks in memory | 3.7 → 5.3, 3.3 → 6.9, 3.6 → 7.6 | 8.9 → 16.5, 9.3 → 16.8, 8.6 → 17.0 | 47, 1,522, 1,606 |
| new manuscripts (440 accepted) | 12.0 → 12.1, 6.6 → 8.4, 16.4 → 6.0 | 27.5 → 23.9, 12.1 → 18.7, 39 → 14 | 22 to 43 |

A busy machine raises the figure for peace, which flatters the ratio. So all were repeated three times on an idle one, at
3100651 (`make bench-siege`). These are the p99 under attack over that in peace, which was 2 to 4 ms and 9 to 13 ms:

| | acknowledged | saved |
| --- | --- | --- |
| dead text | 1.1, 1.5, 1.3 | 1.1, 1.0, 1.2 |
| nested comments | **2.1, 2.5**, 1.8 | 1.2, 1.1, 1.4 |
| long marks | 1.4, 1.1, 1.1 | 1.5, 1.2, 1.4 |
| one-letter runs | 2.0, **2.9, 2.4** | 1.1, 1.3, 1.6 |
| laptop ids | 1.1, 1.1, 1.1 | 1.2, 1.5, 1.1 |
| new manuscripts | 0.9, 0.6, 1.1 | 1.1, 0.9, 1.1 |
| unfinished messages | **2.2**, 0.6, 1.0 | 1.4, 0.9, 1.2 |

No acknowledgement's p99 was over 6 ms, and no node took over 600 MB. Nested comments filled the book, and were then refused.

**An honest writer could fall behind without end.** The ledger cannot tell how far a mark reaches, so each is charged a pass
over the text: 0.3 s in a book with 250,000 visible marks. Somebody who made five marks a second there would have had one
saved every 1.6 s. Bounding the reach by the numbers of its ends is unsound, since any number of tombstones can lie between
two neighbours. But a replica paints all the marks of one commit together, so a session now pays for one pass in each commit,
and all that has piled up goes through at once. Such a writer waits under 3 s (`internal/owner/limits_test.go`).

## Honest work

`stet_limited_total` stayed 0 for every limit, with a subject for each laptop, in:

- 20,000 edits/s from 7,500 laptops, while 3,000 more returned with 1,000 edits each;
- a threefold burst on 3,000 laptops, while all reconnected and 100 opened one full-size book.

Both overloaded the machine, so their waits mean nothing. Only `--limit-anonymous` grows with the number of laptops, and it
counts those that are between connecting and showing a token. What does meet a limit is a load test's setting of its stage,
which writes a book in seconds; it uses an operator's token. With a writer's token, importing 620,000 characters with 5,000 marks
took 0.4 s and met no limit. With 250,000 marks it was slowed down, and took 21 s. An import several times as heavily marked
could outlast its two minutes, and needs an operator's token. Offers were not run at scale: one of a full-size book is charged 60 ms.

## What is still missed

- **A tab's p99 more than doubles.** `make bench-siege-browser`, on the busy machine: from 10 to 40 ms in peace to 54 to 135
  (dead text), 60 to 231 (runs), 266 to 364 (long marks) and 353 to 853 (nested comments). Every edit is acknowledged and saved,
  and the attacked book takes edits again within 12 s. The page is not held up, but the one worker is. Timing each slice showed
  stalls in many places, most of them where a large slice is allocated, with the heap at up to 700 MB. More checks would not cure
  that; a worker for each heavy manuscript should.
- **A Go laptop's acknowledgement** takes 2.1 to 2.6 times as long while it follows a flood of runs, and about twice under nested
  comments. The cause was not found. Its manuscripts share a heap and a database.
- **A node with one core for cuts** (it has under 8 in all) can make an honest cut wait 2 s, once for each hostile book, before
  that book is moved to the slow lane.
- **Nested comments take about 10 kB each** at the owner while they are cut. The burst allows some 150,000, so 1.5 GB. From the
  next cut their overlap counts in the book's weight, which is then full at about 35,000 of them.
- 10,000 connections without a token can each hold up to 64 kB of headers.
- Subjects do not share a limit, so four of them can fill a partition's queue for large pushes.

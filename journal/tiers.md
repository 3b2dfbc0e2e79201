# Logs, files and takeover

## The problem

A server that dies at peak owns about four partitions with 2,500 open manuscripts. Saving must resume within 2 s, of
which noticing takes 0.7 s. The comparison of stores shows that one append for each edit cannot reach the target, so
edits share a partition's log, and something has to move them out of it.

## Options

These were weighed on paper; only the last was built.

1. **The new owner loads each manuscript.** About 30 records each: 75,000 reads and some 100 MB before the first edit.
2. **A checkpoint of all ledgers** in the partition's log. One large record every few seconds, in front of keystrokes.
3. **A ledger with a manuscript's first note in each round.** The log alone then gives the ledger and the last entries
   of everything that is active, with no large record. An idle manuscript costs one read of its file's head.

## A file is one log

Snapshots, segments and the ledger could have been separate objects with a manifest. That leaves orphans after a
crash, and needs a collector that must not race a new owner. Instead a manuscript is one log in the store, each write
ends with a head, and a cut trims all before its own first record. Whatever a crash leaves is trimmed by the next cut.

No fencing is needed on files: only saved entries are written, so a stale owner's write is correct, merely redundant.

## A wrong guess

The first rule for cutting compared the file's size with its snapshot's. The first test with real servers never went
quiet: each cut is followed by confirmations, those are flushed with a copy of the ledger, and with a small threshold
that was enough to cause the next cut. With 300 members it would have happened at the default threshold too. A window
without edits now counts as freeing nothing until the file has many writes in it.

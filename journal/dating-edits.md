# Dating edits

Up to 1.4 an edit's time was a guess: that of the next write to its file, or of the backup that had it. [AP10](bugs/AP10.md) and [OQ1](bugs/OQ1.md)
made the guess wrong by hours or days, and `--at` still called its answers exact.

## A commit records its time

| option | |
| --- | --- |
| write all files at SIGTERM | Needs no format, but leaves every crash wrong. Not built. |
| a time in each entry | Laptops read and hash entries, so the sync protocol would change. Not built. |
| a time in each section | Five bytes for each manuscript in each commit. Not built. |
| **a time in each commit** | Five bytes for all of its manuscripts. |

A section is a change if the kind of one of its entries says so, which takes no decoding of edits. The owner keeps the first and the last date of each hour
until they are in the file, and a head lists those of its write. A book at rest has one date, which its head had already. A cut keeps the dates of the entries
after it; those used to get the time of the last change.

The first build listed a file's earlier dates again after an unfinished write, and the next cut's head was then unreadable. The simulator found that in 3 of 600 seeds.
Dates that make no sense no longer make a head unreadable.

Heads of format 6 are read as before. Its commits have no time, so their entries get one by which they were surely saved, marked as *late*. The text before a late date is never exact.

## What is not known

A restore or a loss adds a *lapse* to the recovery's setting, which backups carry. Marking each book's dates was rejected: a restore's files must not depend on
when it runs, a book that nobody touches logs nothing, and a version has one span of time, with no room for a hole.

An archive is whole up to a time for each partition, and has no record that an idle one stayed idle. Its books are therefore not called exact from its last change on.
An old disk does not say how long it was right, so the lapse covers the text that each book had when the loss was reported. If only a laptop shows the loss,
it covers all since the reporting node started. **That misses a book which is edited on the old disk before another restart, with the loss still unnoticed.** It takes a cluster with no archive.

If the clock goes back, dates are left as they are. Forcing them to rise would let one reading of 2099 stop a book's history for good. The hour gets a version
that ends before it begins, and nothing between its two times is exact. We first chose the answer among the versions by the latest time. The law
(`TestThePastKeepsItsLaw`) then found an older text, though not called exact, in 2 of 50 histories with such a clock. The order of the log is right.

## When a file is due

The feed reads files, and only a manuscript's turn in a round wrote them, within 35 s if nothing held that up ([AP19](bugs/AP19.md), [RN2](bugs/RN2.md)). Now a change is also
due after 30 s, and at once at a new owner. With 20 s, a round's length, a busy manuscript's write could only ever move earlier in the round, so all would drift to its start.
That was reasoned, and not measured.

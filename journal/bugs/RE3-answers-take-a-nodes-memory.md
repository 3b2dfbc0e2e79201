# RE3: laptops that caught up took a node's memory without bound

**Found by** the outside reviewer of 1.0's relay.

**How it showed.** Eighty laptops on slow links, each opening 20 books, took `stet serve` to 3.3 GB.

**Cause.** An owner holds a copy of each answer until it has been read. Those were bounded for each manuscript and each
subject, but not for the node. Nor was the number of files that were being read for them.

**Fix.** A laptop has one long answer at a time ([RE1](RE1-many-books-never-catch-up.md)). A node holds at most 512 MiB
of answers, half of it only for each subject's first. A partition reads at most 16 files for laptops at a time.

**Cost.** Beyond that bound a laptop is told to ask again, and does within 5 s.

**Tests.** `TestLaptopsThatCatchUpHoldABoundedShareOfMemory` in `client`, in which all 60 laptops must also finish, and
`TestANodesAnswersAreBoundedAndShared` in `internal/limits`.

**Attacked.** By reading, for bytes or places for readings that are never released. None was found.

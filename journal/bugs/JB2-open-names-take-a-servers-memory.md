# JB2: a reader could fill a node's memory by opening names

**Found by** somebody whose role is not recorded.

**How it showed.** A token that may read a prefix opened 4,096 names on each of 15 connections. None of them existed. The server grew from 35 to
500 MiB. The token may have 1,000 connections.

**Cause.** Channels were bounded for each connection, and not for each subject. Each keeps a manuscript in its owner's memory.

**Fix.** A channel counts 8 KiB against `--limit-buffered-mib`. The same attack then reached 185 MiB.

**Cost.** A subject may have 16,384 manuscripts open on one server. A laptop that is refused one tries again every 30 s.

**Test.** `TestTheManuscriptsThatASubjectHasOpenAreBounded` in `internal/server`.

**Attacked.** By reading. Every way of closing a channel frees its 8 KiB. One laptop keeps at most 4,096 open, a quarter of the bound, and an operator's token has none. A backend with one subject and more than 16,384 must raise the flag.

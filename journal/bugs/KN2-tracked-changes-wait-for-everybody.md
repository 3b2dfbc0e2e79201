# KN2: with tracked changes, one absent laptop kept every dead draft

**Found by** 1.0's developers, whose notes admitted it. The outside review of 1.0 showed it with a test.

**How it showed.** A page was rewritten with *Suggest* while a laptop was away. Each draft added 1 kB for good.

**Cause.** The sweep waited for the oldest pin, whatever that had seen. It also deleted neighbouring runs only together.

**Fix.** The engine knows under which cut each character was typed, as far as any pin can tell ([text.Ages](../../text/age.go)). The sweep
ignores pins that are older than all of a run, and joins only runs that overlap. Noting the cut in each suggestion was the other way.
It needs a new format, and an absent laptop may have typed in old text whose deletion is suggested after it left.

**Cost.** While dropped text waits, the engine lists the marks once for each cut.

**Tests.** In `web/test/apart.test.ts`: "a page that is rewritten with tracked changes stays small while one laptop is away" (3,761 bytes after
10 drafts, 3,960 after 100), and "an absent laptop keeps the suggestions that it did see, and only those".

**Attacked.** No laptop reads past its newest pin, and compaction only makes ages older, so one that stays away loses nothing that it saw.
One that returned with unsent edits could: see [BJ3](BJ3-swept-under-a-returned-laptop.md).

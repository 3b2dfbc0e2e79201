# YK9: a redone paste swaps an empty line (open)

**Found by** playing more seeds after the fixes of [YK1](YK1-first-words-stay-behind-after-enter.md) and [YK4](YK4-formats-that-both-undo.md). It fails without those too.

**How it shows.** A paste in a table within a table is undone and redone. An empty paragraph that stood above the words of a cell is then below them. It is not traced, and no fix has been tried.

**Test.** The last in `web/test/moves-random.test.ts` plays seed 51, and is expected to fail. `STET_SCALE=3` reaches that seed too, and the other tests then time out.
With `STET_SCALE=6`, `web/test/laws.test.ts` also fails at seeds 63, 78 and 108, with or without those fixes. In the one that was read, a note stands elsewhere after its move is accepted, as in EZ2.

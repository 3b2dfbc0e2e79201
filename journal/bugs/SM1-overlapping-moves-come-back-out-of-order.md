# SM1: suggested moves that overlap can come back out of order

**Found by** the random histories of the laws.

**How it shows.** Two people, apart, suggest moving passages that overlap in part. After Reject all each letter is there once, but some can be
out of order, or in another block.

**Cause.** Each struck copy is typed at its passage's start, and the other's move can carry it off, or land on either side of it.

**What was tried.** In books of four short paragraphs, with up to two edits each, 9 of 100 histories broke it. Four rules were added: a move's
rank counts only moves of its own words; of two that overlap, the smaller goes back first; passages go back in their copy's order; and text
between two pieces that another move has parted stays. Then 4 of 100 did, and 5 with lists, tables and notes. The generator had been rewritten
in between, so the figures compare only roughly.

**Still open.** The copy would have to be tied to the stored place of its words, which only the engine knows.

**Test.** It is marked in `web/test/laws.test.ts`.

# EZ6: typing at a suggested move's edge strays (open)

**Found by** the fourth law of `web/test/laws.test.ts`, on fresh seeds.

**How it shows.** In 2 of 1,500 histories of the book with lists, a table and a note, a letter that was typed offline did not end after its neighbour. None was lost.

**Cause.** Not known. Both seeds passed when played again, three times each, so timing or the replicas' ids matter.

**Test.** That file, marked as sometimes failing.

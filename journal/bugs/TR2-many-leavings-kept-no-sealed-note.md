# TR2: a laptop that left many manuscripts at once kept no sealed note

**Found by** a tester of the fix for [TK3](TK3-a-leaving-ended-before-its-note-was-sealed.md), on real processes.

**How it showed.** Ann left 101 manuscripts over a line of 150 ms, and closed. Each leaving took 10 s, and the names stayed on her disk. After a restore, with her access gone, Ben waited for her.

**Cause.** Notes go one at a time, and their answers were stored only after the last. Every leaving waited for that, and all gave up together after 10 s.

**Fix.** An answer that changes a note's bytes is stored at once, and a leaving waits only for its own. Its 10 s count from the last answer to any note.
Answers that only bring a new epoch are still stored together.

**Test.** `TestEachOfManyLeavingsWaitsUntilItsOwnNoteIsSealedAndStored`, in replica.

**Cost.** A leaving can take more than 10 s: one round trip for each note before its own, of at most 1,000. Each first answer writes all the notes, as each removal does.

**Attacked.** On real processes, 100 leavings at 150 ms take 16 s and leave no name on the disk, in Go and in JavaScript. Nor do 30 at 600 ms (Go) or 400 at 10 ms (JavaScript).
A server that is paused for a second ends all the waits: 50 of 60 notes were still plain when the laptop then closed. That is what is left of SX6.

# FL1: a laptop without a `MarkLimit` read every mark when it fell back

**Found by** a developer who took an exemption out of the siege's tests.

**How it showed.** A book is buried in 4,000 nested comments, an operator restores an earlier version, and a laptop returns with an
offline edit. Without a `MarkLimit` its fallback allocated 5 GB, and took 12 to 60 s. A laptop with a limit was quick, but if the book was still
buried it would not fall back at all, and its edits waited.

**Cause.** The fallback compares Deltas, which repeat a mark on each piece of text under it. It could only read them all, or give up.

**Fix.** One rule for every laptop, in `internal/replica/crowded.go`. If the repeats of a text's marks would take over 128 MiB, its long comments are set aside, and
then other long marks until there is room. The fallback neither reads nor changes those. They stay as the service has them, and what it inserts under them keeps
them (`text.Author.Ignores`). A mark that the laptop's unsent edits put on is never set aside. The return now allocates 47 MiB, and the refusal is gone.

**Tests.** `TestALaptopWithoutAMarkLimitCanAffordToLeaveABuriedBook` and `TestARetiredLaptopBringsItsEditIntoABookThatIsStillBuried`, in `internal/lab/siege`.
`TestAnOfflineEditOutlivesTheRestoreOfABookThatWasBuriedInComments` runs with and without a limit. In `internal/replica`:
`TestAFallbackInACrowdedBookIsAsTheExactMerge`, `TestAFallbackBringsAllItsOwnLongComments` and `TestAFallbackSaysThatItHasLeftLongMarksOn`.

**Cost.** In such a book, a long mark that the laptop took off may stay on, and one that only a lost log had is not brought back. The notice says so in both cases. Its copy
of the laptop's text lacks the marks that were set aside.

**Attacked.** By reading, for a change in an ordinary book. Nothing is set aside below 128 MiB, and the full-size book with 250,000 marks comes to
about 20. With nothing aside, the readings and the patch are made as before.
With the limit set to 0, random disasters showed only the cost above: marks that the laptop took off stay on.

# NB1: a laptop's longer stream stood for another, and saved words were lost

**Found by** somebody attacking the fix for CF1.

**How it showed.** Ben's laptop and the store both came back with old disks. In one of the two logs he had typed a word. In the other he started nine times or more, and typed
each time. Dee, who had read the lost log, returned and was told that her state had been merged. The word was gone, whichever log had had it.

**Cause.** A row remembers eight writers. Beyond them, `mayContinue` took a longer stream with higher asks to have grown from the shorter. An old copy of a laptop has lower asks
than the lost log saw, and passes them in time.

**Fix.** Where the writer is forgotten, `CountsEditsOf` says no if the shorter stream's laptop was seen later. The dates only ever turn a yes into a doubt.
And a base that has parted from an offered state contains it only by writers that it remembers (then `ContainsLost`).

**Tests.** `TestALongerStreamOnOldDisksDoesNotHideTheWordsOfALostOne` and `TestALongerStreamInALostLogDoesNotHideTheWordsOfOldDisks`, in client.

**Cost.** A state with no lost edits may find no base on old disks that have been cut, if an editor has written there in over eight starts.

**A second way.** An adoption took items whose writer its state had forgotten for repeats, and dropped them. It now does so only if the state remembers the writer of a later entry.
Otherwise the state is merged. The test is `TestAnAdoptionKeepsTheWordsOfAStreamThatItsStateHasOutgrown`.

**A third way,** found by the independent audit. A clock that went back with the disks defeated the dates, so a merge took the old disks for its base, and deleted the word.
Now, if the terms show that two logs have parted, dates count for nothing. A forgotten writer's edits must lie before the fork, which the other ledger's cuts and terms can show
(`afterEditsOf`). The tests are `TestALostLogDoesNotHideTheWordsOfOldDisksWhoseClockWentBack` and, for the honest case, `TestOldDisksThatWereOnlyCutAreTheBaseForALongerStream`.
That cost the base in a far more ordinary case, so dates count again if the old disks' last cut shows a later clock: see [XF1](XF1-a-reader-on-old-disks-cost-the-base.md).

**What is left.** A clock that goes back, and is put right before the book is next cut, still defeats the dates.

And if the lost log has forgotten its terms too, after 16 owners and with no pin from that time, only dates remain. With wrong ones the state is adopted, and the word is gone.
`TestALostLogOfManyDaysDoesNotHideTheWordsOfOldDisksWhoseClockWentBack` is expected to fail. Ben is now told, and keeps a copy: `TestAnOldCopyOfALaptopKeepsWordsThatAnAdoptedStateMayLack`.

**Tried for that, and not kept:** doubting every forgotten writer. The marked test then passes, but `TestALostLogOfManyDaysIsAdoptedThoughItHasForgottenAWriter` fails: a deleted word is back, and each
changed paragraph is there twice. That would follow most losses of a week or more, in which no clock or laptop went back at all.

**No rule is right in both.** Let the disks be copied just before Ben's word, or just after it, and in the second case let the lost log delete it. The old disks then hold the same. The lost log's state has
the same text, and neither the term nor the writer. A longer memory would only move the limit, and laptops of 1.0 must read the ledger as it is.

**Attacked.** A tester repeated the second way on a real server: the word is lost without the fix, and kept with it. At first the fix refused an honest state too:
[TF1](TF1-an-honest-state-was-not-adopted.md).

**Attacked** again, after the third way. Its cost is a regression in a far more ordinary case (XF1). All disks go back unnoticed, a co-editor merely opens the book, and it is cut.
A writer with nine lost sessions then has no base: her deletions are undone, and changed paragraphs are there twice. She is told. The build before was exact. No wrong clocks were tried.

**Closed in 1.2** by [histories that have ids](../histories-have-ids.md).

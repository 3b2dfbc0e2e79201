# NB1: a laptop's longer stream stood for another, and saved words were lost

**Found by** somebody attacking the fix for CF1.

**How it showed.** Ben's laptop and the store both came back with old disks. In one of the two logs he had typed a word. In the other he started nine times or more, and typed
each time. Dee, who had read the lost log, returned and was told that her state had been merged. The word was gone, whichever log had had it.

**Cause.** A row remembers eight writers. Beyond them, `mayContinue` took a longer stream with higher asks to have grown from the shorter. An old copy of a laptop has lower asks
than the lost log saw, and passes them in time.

**Fix.** Where the writer is forgotten, `CountsEditsOf` says no if the shorter stream's laptop was seen later. The dates only ever turn a yes into a doubt.
And a base that has parted from an offered state contains it only by writers that it remembers (`ContainsLost`).

**Tests.** `TestALongerStreamOnOldDisksDoesNotHideTheWordsOfALostOne` and `TestALongerStreamInALostLogDoesNotHideTheWordsOfOldDisks`, in client.

**Cost.** A state with no lost edits may find no base on old disks that have been cut, if an editor has written there in over eight starts.

**A second way.** An adoption took items whose writer its state had forgotten for repeats, and dropped them. It now does so only if the state remembers the writer of a later entry.
Otherwise the state is merged. The test is `TestAnAdoptionKeepsTheWordsOfAStreamThatItsStateHasOutgrown`.

**What is left.** A clock that went back with the disks defeats the dates. `TestALostLogDoesNotHideTheWordsOfOldDisksWhoseClockWentBack` shows it, and is expected to fail.
No fix without dates has been built.

**Attacked.** A tester repeated the second way on a real server: the word is lost without the fix, and kept with it. At first the fix refused an honest state too:
[TF1](TF1-an-honest-state-was-not-adopted.md).

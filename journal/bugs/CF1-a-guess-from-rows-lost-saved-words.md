# CF1: HD1's guess from rows and clocks lost saved words

**Found by** somebody attacking the fix for HD1.

**How it showed.** Ben had joined an old book early. He typed a word and was retired, and the next cut forgot him. The store then came back with old disks, on which
he was retired and forgotten too. Dee, who had read his word and typed nothing, returned. She was told that her state had been merged, and the word was gone. No clock was wrong.

**Cause.** [HD1](HD1-an-old-book-had-no-base.md) took a ledger to have forgotten no unshared editor if its last cut was the earlier by date. That holds for a log's own past, but not
for another log. So the old disks seemed to contain Dee's state. With the two logs swapped, the same rule would give a base that deletes the word.

**Fix.** The rule reads no clock and counts no rows. Rows are forgotten only at a cut, so it asks for a stream that shows both logs to have had the other's newest cut.
The other then lists everybody who has written since.

**Tests.** `TestAnOldBookKeepsTheWordsOfAnEditorWhomBothLogsHaveForgotten`, in client; `TestNoLogCountsTheEditsOfALaptopThatBothHaveForgotten`, in manuscriptlog.

**Cost.** If nobody had taken up the newest cut of a backup or an old disk, there is no base, as before HD1. That is now part of [HD2](HD2-the-lost-log-forgot-the-last-editors.md).

**Attacked.** `TestNoLogCountsAnEditThatOnlyItsForkHas` forks random logs that keep one to three gone rows. In 100,000 of them the rule said yes 723,093 times, and never wrongly.
It relies on a forgotten laptop coming back with a new writer, which a replica does. A laptop whose own disk goes back broke an older rule: [NB1](NB1-a-longer-stream-stood-for-another.md).

# KN138 (partly open): a recovery holds edits up

**Found by** a reader of the documents.

**How it showed.** In a recovery, each commenter stopped after 1,024 edits, and all of them after 3,072.

**Cause.** Only a cut weighed how their marks overlap, and a recovery takes none.

**Fix.** The review of the push that has no room weighs the book instead. `TestACommenterGoesOnThroughoutARecovery`.

**What failed.** With no bound, one commenter's 210,000 marks were still being taken after a minute, and none could be compacted. So each subject gets 15 weighings from an owner.

**Cost.** A reading of the book for each thousand edits, charged to the commenter.

**What stays.** That bound, for which `TestACommenterIsNeverStoppedByARecovery` is expected to fail. A cut would shut out the laptops that are still away, so a full book stays full.
And after a loss, a writer who did not wait would write under a cut that the lost log may have dropped.

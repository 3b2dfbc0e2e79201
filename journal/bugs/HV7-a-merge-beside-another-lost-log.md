# HV7: a paragraph that came back by two lost logs was there twice, unmarked

**Found by** a fresh reader who was attacking the fix for BR1.

**How it showed.** After several restores, two laptops had the same paragraph by different merges, and had changed it or its neighbours. The
second merge put its form in as plain text.

**Cause.** A merge takes whatever its base lacks for new. Here the two texts had more in common than any base.

**Fix.** If the log has a base from which the offered state does not descend, each paragraph that the merge adds is marked `recovered`.
A first attempt marked only those beside others' additions, and random runs still doubled paragraphs that were further apart.

**Tests.** `TestAParagraphThatComesBackByTwoLostLogsIsMarked`, in client, and `TestMergeMarking`, in internal/recovered.

**Cost.** More paragraphs are marked after a second disaster. The first is as before.

**Attacked.** Random runs of restores, losses and deletions, with ledgers that forget all but one term. In 2,050 runs one word was there twice
without a mark, after ten restores; its cause was not found. The few words that were lost were all in runs with deletions.

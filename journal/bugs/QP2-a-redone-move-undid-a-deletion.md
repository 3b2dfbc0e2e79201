# QP2: a redone move undid a deletion

**Found by** the tester who checked clients' records against the promises.

**How it showed.** Cal, offline, deleted a sentence. Ann moved its paragraph and undid that, Ben typed in the sentence, and Ann redid her move. The sentence was back.

**Cause.** The redo wrote a Keep for each unbroken stretch of the moved characters, with that stretch's size. Ben's typing had made those smaller than Cal's Hide.

**Fix.** Each claims the size of the whole passage, as the first move did.

**Test.** `TestARedoneMoveSavesNoMoreThanTheFirst`.

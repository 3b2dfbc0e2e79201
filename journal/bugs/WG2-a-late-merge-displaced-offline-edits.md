# WG2: a late merge displaced a co-editor's offline edits

**Found by** a tester of restores, in random histories on real processes, and repeated by another.

**How it showed.** The backup had "The minister was guilty of the secret theft." Ann added "old", and came back after the recovery had ended. Ben, offline, had typed "not" and deleted "secret".
The result was "The old minister was guilty of the secret theft.not ", and nobody was told. If Ann is back in time, it is exact.

**Cause.** The owner's merge deletes each changed paragraph and types it anew, so as not to build it from letters that a co-editor may be deleting. Ben still has his pin, so his edits
merge exactly, into the deleted copy.

**Attempt.** Keep each word that is surely the base's own: the offered state does not know it as typed since, and it can have come from only one place. If the typing that is known does not
explain the paragraph, replace it whole as before. The case is then exact on real processes, also if the lost log was cut. Of 20,000 random merges that an offline change follows, 85% have the exact text,
where 53% had (with two words, 77% and 50%). Of 100,000, one has a word less than both the exact merge and the old one: it was typed again in another paragraph, which reads as before, and the old merge had a spare copy.
It was not released, because it lost that typed word in 1 of 100,000 random merges, and no tester has attacked it.

**Fix.** [Tracing words](../tracing-words.md). [WG3](WG3-a-late-merge-retypes-what-it-cannot-trace.md) is what that left.

**Tests.** `TestALateMergeLeavesAnOfflineCoEditorsEditsInPlace` in client, and `TestMergeLosesNoWordToAnOfflineChange`.

# KN123: an old title arrives last, and wins

**Found by** a reading of the documents.

**How it showed.** A title that was set offline on Monday replaced Wednesday's on Friday.

**Cause.** The last in the log wins.

**Fix.** None yet; two were weighed, and neither was built. If a laptop drops a title that another has overtaken, Thursday's offline title loses to Wednesday's, as silently. Times would let a wrong clock decide, and change what the documents promise. Keeping both needs a place to show the loser.

**Cost.** None.

**Tests.** `TestATitleThatWasSetOfflineDoesNotReplaceALaterOne` is expected to fail.

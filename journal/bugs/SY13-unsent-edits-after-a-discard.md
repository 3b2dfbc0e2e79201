# SY13: unsent deletions and repeated paragraphs were dropped after a discard

**How it showed.** A new paragraph "Yes." was lost since the book had another, and a deletion was not made.

**Cause.** An erased manuscript had a merge of its own, which only counted paragraphs.

**Fix.** It now takes the same replay as every other fallback; see SY7.

**Tests.** `TestUnsentEditsSurviveADiscard`.

**Cost.** None.

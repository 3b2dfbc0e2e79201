# EN2: the version from before a large deletion silently lost all formatting

**Found by** the outside reviewer of 1.0's engine.

**How it showed.** A book had 20 comments on all of it, and was deleted. The automatic version had the words and no mark.

**Cause.** Where a Delta would have taken over 256 MiB, only the words were kept.

**Fix.** Long comments are stored as ranges, as [EN3](EN3-long-comments-stop-exports.md) describes. If that is not enough, all marks are.

**Tests.** `TestTheVersionBeforeADeletionKeepsItsFormatting` in `internal/api`, and `TestAShortenedReadingLosesNoMark` in `internal/versions`.

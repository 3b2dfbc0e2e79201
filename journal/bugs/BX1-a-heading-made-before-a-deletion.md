# BX1: the version before a deletion lacked a heading that was made offline

**Found by** somebody attacking the fix for EN12.

**How it showed.** Offline, a writer made the first block a heading. Then they selected all and typed, or deleted a letter and then
everything. Neither the text nor any version had the heading.

**Cause.** [EN12](EN12-the-version-lacked-offline-marks.md)'s fix counts marks on one marker as part of a deletion that spares it. It took the
marks of two actions for one's, and let a deletion that took the marker join a run from before those marks.

**Fix.** An action sets its marks in the order of their types, so one that is out of order begins another. A large deletion that
takes the marker begins a new run.

**Test.** `TestTheVersionBeforeADeletionHasAHeadingMadeJustBefore` in `internal/api`.

**Cost.** None.

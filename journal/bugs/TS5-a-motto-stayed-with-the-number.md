# TS5: a recurring paragraph stayed with its chapter's number

**Found by** a tester of the fixes of [TL1](TL1-a-merge-changed-the-wrong-row.md) and [TL2](TL2-a-cell-went-to-another-row.md), on real processes.

**How it showed.** Each chapter began with "Epigraph to come." A file inserted a chapter and renumbered the rest. Ben's epigraph ended up in the new chapter. Before the fix of TL1 that merge was refused.

**Cause.** A recurring paragraph always went with its heading, and that was never in doubt.

**Fix.** If the rest of its section is now under another heading, and the heading is numbered, the paragraph goes with that rest. It is in doubt unless a section has come or gone.
Under a heading that does not look numbered ("Two"), it stays, and is in doubt.

**Test.** `TestWhatHasNotMovedKeepsACoEditorsWork` and `TestRandomRevisionsInPlaceKeepACoEditorsWork`, in convert. [TS1](TS1-a-change-followed-a-value.md) has the counts.

**Cost.** Those refusals. Under headings such as "Two", an offline edit still stays with the heading.

**Attacked.** Of 1,070 random merges of prose in one process, with chapters added, cut, split and joined, none that was right or refused before the fix of TL1 is wrong now, and 3 that were right are refused.
Of 386 offline edits, one that was right is now misplaced, among equal neighbouring paragraphs.

**Still open.** An offline edit does not follow what a file has moved, renumbered or swapped. `TestAnOfflineEditFollowsARenumberedChapter`, in convert, shows it and is expected to fail.
Nothing further was tried: a patch has no way to say that text has moved.

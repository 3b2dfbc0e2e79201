# ED3, ED4: a paragraph that was triple-clicked, cut and pasted left its start, style and note

**Found by** a tester of the editor, in Chromium.

**How it showed.** Ben, offline, typed at a paragraph's start, made it a heading, or gave it a footnote. Ann moved its words. All of that stayed behind, also after a reload (ED4).
A correction within the words already followed after a reload, by [LP19's fix](LP19-a-paste-in-another-tab-was-a.md).

**Cause.** These hang on the marker, or lie after the words. [EW1's mend](EW1-a-first-word-stayed-behind.md) moved only words, and only from a line that was still there and empty.

**Fix, and what it leaves.** See [what hangs on a marker](../a-marker-follows-its-words.md).

**Test.** `web/test/triple-click.test.ts`, and `internal/replica/crossed_starts_test.go`.

# XC3: a moved footnote, or the next typing, lands in the wrong place

**Found by** a tester of UE1's second fix, in Chromium with a real server. That fix caused it.

**How it showed.** After a suggested paste of a note just before its reference, typing went before the paste. And a dragged passage that starts at a note's first word, and runs into the body,
lands at the edge of the paragraph that it is dropped in. No words are lost.

**Cause.** The binding had a rule for the cursor after a paste whose references were suggested anew. A note that stays one is closed, and ProseMirror drops what starts with a closed block between blocks.

**Fix.** The rule for the cursor went with [XC1](XC1-a-suggested-move-parted-a-note-from-its-reference.md)'s fix.

**What is open.** The drop. Before, the passage landed at the very place, but its note became body text and the reference had none ([UE1](UE1-moved-footnotes-became-body-text.md)). That is worse, so this part of the fix stays.
A handler of our own for drops was not tried, since four changes to the pasting of notes have each broken something.

**Tests**, in web/test/editing.test.ts. 'typing goes on after a footnote whose move to "came." is suggested…' passes. "…is dragged to the very place of the drop" is expected to fail.

**Since closed.** See [moving footnotes](../moving-footnotes.md).

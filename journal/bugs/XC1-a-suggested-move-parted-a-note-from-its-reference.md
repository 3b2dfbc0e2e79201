# XC1: a suggested move parted a footnote from its reference

**Found by** a tester of UE1's second fix, in Chromium with a real server. That fix caused it.

**How it showed.** With *Suggest* on, Ann dragged a passage that had notes but not their references. Ben, offline, moved a sentence with one of the references. After all was accepted, his sentence had no note,
and the note was cited from the place that the sentence had left. Each reference also got a card that read only "▣ ▣", and another verdict on that than on the move left the note without a reference. No words were lost.

**Cause.** The moved note got a new id, and its references were suggested anew.

**Fix.** That was taken out of web/editor/footnote-pastes.ts. A dragged note keeps its id, and its references are left alone. The tester's five cases end as they did before the fault.

**Cost.** Parts of [UE1](UE1-moved-footnotes-became-body-text.md) and [UI3](UI3-word-leaves-out-notes-whose-move-is-suggested.md) are open again.

**Tests.** The two "a suggested drag of a footnote leaves its reference alone…", and "…when it is dragged again", in web/test/editing.test.ts.

**Attacked.** About 350 random and 56 chosen pastes and drags in Chromium with a real server, compared with the build before UE1's second attempt. In the random ones no more letters were lost, and no more notes were parted from their references.
One fault is left of that attempt: a drag that copies, if Ctrl is pressed after the mouse button, lands at the paragraph's edge when it starts at a note's first word, and gains a paragraph break when it ends inside a note (YA4).

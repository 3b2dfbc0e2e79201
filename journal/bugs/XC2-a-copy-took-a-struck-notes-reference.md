# XC2: a copy of a struck footnote took its reference

**Found by** a tester of UE1's second fix, in Chromium with a real server. That fix caused it.

**How it showed.** Cy suggested deleting a passage with notes but not their references. Ann, with *Suggest* on, copied it elsewhere. Cy's suggestions were rejected and Ann's accepted.
The references then cited the copies, and the original notes had none. No words were lost.

**Cause.** Any struck note was taken for one that this writer had cut.

**Fix.** A struck note counts as present, since its deletion may be rejected. The copy is body text. The tester's case ends as it did before the fault.

**Cost.** So is a note that really was cut as a suggestion ([UE1](UE1-moved-footnotes-became-body-text.md)).

**Test.** "a copy of a footnote that a co-editor has struck out does not take its reference", in web/test/editing.test.ts.

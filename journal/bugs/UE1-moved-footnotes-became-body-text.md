# UE1: moved or replaced footnotes became body text

**Found by** a tester of TX1's fix, in Chromium with a real server.

**How it showed.** A passage had notes, but not their references. It was moved with *Suggest* on, pasted over itself, or dragged when it ended at a note's end. The notes became paragraphs, and their references lost them.

**Cause.** [TX1's fix](TX1-TX2-pasted-pieces-of-footnotes.md) counted a note as present although it was about to go, so no reference seemed to need the copy.

A passage that starts inside a note and runs past it, pasted over itself, goes wholly into that note.

**A failed attempt.** What a paste replaces, or a drag moves, was judged as if it had been cut first, and a struck-out note left its id to its copy. The three first cases were then right. But a tester found that a word from a struck note
became a second note ([UI2](UI2-a-word-from-a-struck-footnote.md)), that Word exports left moved notes out ([UI3](UI3-word-leaves-out-notes-whose-move-is-suggested.md)), and that a paste took over the references of
the notes that it replaced ([UI4](UI4-a-paste-takes-the-replaced-notes-references.md)). Those hide or miscite words, where this bug leaves them in sight, so the attempt was undone.

**A second attempt, of which a part stays.** The rule is still that a note stays one only if a reference needs it (web/editor/footnote-pastes.ts). What the attempt lacked is that a note which is about to go gives way only to a *whole* copy,
from the same book. So a word is never a note (UI2, UI4). In a suggested move the copy got a new id, and its references were suggested anew, which is how Word tracks a note (UI3).
A passage with notes that is pasted over itself changes nothing.

**Attacked.** By its author. About 1,500 random pastes and drags, with notes in quotes, lists and cells, were made with the old code and the new, and references without notes, notes without references and shared ids were counted.
References without notes were fewer in 90 cases and more in 4; notes without references, in 101 and 1; shared ids, in 18 and 1. Most of the worse ones have a note in a quote or list, which now behaves as one outside does:
a piece of it is words, and what is pasted inside it goes into it.
Rejecting all never gave back less than before. One fault was found and fixed: after a suggested move to an earlier place, the cursor went to the reference.

**Attacked.** By a tester who did not write it: about 50 pastes, drags and suggestions in Chromium with a real server, on this build and the one before. No words were lost, and rejecting all gave back the original wherever it was tried.
The fix caused three faults. A suggested drag of a note now parts it from a reference that a co-editor has moved offline, even if all is accepted, and the reference's own card reads only "▣ ▣" ([XC1](XC1-a-suggested-move-parted-a-note-from-its-reference.md)).
A mere copy of a note that somebody else has struck out takes its reference ([XC2](XC2-a-copy-took-a-struck-notes-reference.md)). A drag that starts at a note's first word lands at the paragraph's edge, and typing after a suggested paste just before its reference goes before the paste ([XC3](XC3-a-moved-note-lands-in-the-wrong-place.md)).

**What was undone.** All that it did for suggestions. A suggestion takes no note away, since it may be rejected, and no reference is suggested anew.

**What is open.** A note whose cut is suggested becomes body text where it is pasted. So does one at the edge of a passage whose drag is suggested, or one that a suggested paste puts over a changed passage.
Its reference has no note once that is accepted. The words stay. Keeping the id failed in the first attempt, and changing it in the second. Undoing the second also opened [UI3](UI3-word-leaves-out-notes-whose-move-is-suggested.md) again for drags.

**Tests**, in web/test/editing.test.ts. Of what is fixed: "…is pasted over itself without its reference…", the two "…is unchanged when pasted over itself", "…a passage that ends with it is dragged" and "…brings its footnote back".
The two "a footnote whose cut is suggested…" are expected to fail.

**Since closed.** See [moving footnotes](../moving-footnotes.md).

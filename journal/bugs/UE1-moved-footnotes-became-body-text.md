# UE1: moved or replaced footnotes became body text

**Found by** a tester of TX1's fix, in Chromium with a real server.

**How it showed.** A passage had notes, but not their references. It was moved with *Suggest* on, pasted over itself, or dragged when it ended at a note's end. The notes became paragraphs, and their references lost them.

**Cause.** [TX1's fix](TX1-TX2-pasted-pieces-of-footnotes.md) counted a note as present although it was about to go, so no reference seemed to need the copy.

**Fix.** What a paste replaces, or a drag moves, is judged as if it had been cut first. A note whose blocks are all struck out does not count, and leaves its id to a copy that comes without a reference.

**Tests.** The two "…stays that reference's note", in web/test/editing.test.ts. The drag was checked only with the tester's script, in Chromium.

**Still open.** A passage that starts inside a note and runs past it, pasted over itself, goes wholly into that note, as it did before this fix. Judging that paste as a cut too was tried, and put notes inside notes, so it is left out.
One that ends in the middle of a note now splits it into two of one id; before this fix, all of that note became body text. The two "…is unchanged when pasted over itself" are expected to fail. The developer found both while checking the fix.

**Cost.** While such a move is only suggested, both copies have the note's id. Both stay if the insertion is accepted and the deletion rejected.

**Attacked.** A tester tried about 20 more ways to paste and drag in Chromium. The three first cases are right now. The fix caused three finds:
[UI2](UI2-a-word-from-a-struck-footnote.md), a word from a note that is struck out becomes a second note; [UI3](UI3-word-leaves-out-notes-whose-move-is-suggested.md), Word leaves out notes whose move is suggested; and [UI4](UI4-a-paste-takes-the-replaced-notes-references.md), a paste takes the references of the notes that it replaces.

# UE1 (open): moved or replaced footnotes became body text

**Found by** a tester of TX1's fix, in Chromium with a real server.

**How it showed.** A passage had notes, but not their references. It was moved with *Suggest* on, pasted over itself, or dragged when it ended at a note's end. The notes became paragraphs, and their references lost them.

**Cause.** [TX1's fix](TX1-TX2-pasted-pieces-of-footnotes.md) counted a note as present although it was about to go, so no reference seemed to need the copy.

A passage that starts inside a note and runs past it, pasted over itself, goes wholly into that note.

**A failed attempt.** What a paste replaces, or a drag moves, was judged as if it had been cut first, and a struck-out note left its id to its copy. The three first cases were then right. But a tester found that a word from a struck note
became a second note ([UI2](UI2-a-word-from-a-struck-footnote.md)), that Word exports left moved notes out ([UI3](UI3-word-leaves-out-notes-whose-move-is-suggested.md)), and that a paste took over the references of
the notes that it replaced ([UI4](UI4-a-paste-takes-the-replaced-notes-references.md)). Those hide or miscite words, where this bug leaves them in sight, so the attempt was undone.

**Tests.** The two "…stays that reference's note" and the two "…is unchanged when pasted over itself", in web/test/editing.test.ts. They are expected to fail.

# EZ4: an accepted cut leaves its note (open)

**Found** while the editor's suggestions were tested.

**How it shows.** With *Suggest* on, a writer cuts a reference and never pastes it. Once that is accepted, the note stays, uncited.

**Cause.** A cut leaves the note alone, since the reference is probably on its way somewhere.

**What failed.** Striking the note at the cut cured this case, and broke none of 59 other tests of notes, tables and suggested moves. But a paste then
suggests a copy of the note. A co-editor's offline words were only in the struck one, which Accept drops. That is worse, so it was undone.

**Test.** `web/test/open-notes.test.ts`, marked as expected to fail.

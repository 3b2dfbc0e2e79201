# TL10: the cursor jumped after a composition

**Found by** a tester of the clients, in Chromium with a real server.

**How it showed.** Ann typed "cafés of Paris" while Ben commented on the sentence. " of Paris" was saved at the sentence's end.

**Cause.** ED19's fix held Ben's change back during the accent. It was then shown along with her next letter, and on that path nothing carried the selection over it.

**Fix.** A change that has been held back is never shown along with an edit. The timer, or the co-editor's next change, shows it.

**Test.** "typing goes on at the cursor when a change was held back for an input method", in web/test/editor-faults.test.ts.

**Cost.** Such a change can wait until the writer pauses for a tenth of a second.

**Attacked.** In 32 random sessions in Chromium, half of them suggesting, a writer composed, typed, erased and split while a co-editor typed and formatted around her. All were saved as typed. Before this fix and TL3's, 13 of 16 went wrong.

# TR4: while the access hook was down, a laptop's pins went at one in 10 s

**Found by** a tester of the fix for [TK1](TK1-no-note-was-vouched-for-under-the-hook.md), on real processes. That fix caused it.

**How it showed.** After a restore the hook answered 503. Ann had six notes that were not vouched for, and 25 s after she connected, three of her pins were still there.

**Cause.** The server did not answer such a note, so that it would come again. But a laptop waits 10 s for an answer before it sends the next.

**Fix.** The server answers with a Pong that has no note, which puts that note off and lets the others through. The pause doubles each time, and now stops at 10 minutes.

**Tests.** `TestANoteIsPutOffWhileTheAccessHookIsDown` in server, and `TestANoteThatIsPutOffIsSentAgainEverLessOften` in replica.

**Cost.** Once the hook is back, a laptop that has stayed connected sends the note within about as long as the outage lasted, and at most 10 minutes. That used to be 10 s for the first note.

**Attacked.** On real processes all six pins go within 5 s while the hook is down, and Ben syncs 5 s after its return. A leaving whose note is put off ends at once:
with the hook down for 4 s during 60 leavings, 26 notes were still plain when the laptop closed. That is what is left of SX6.

# RN2: the feed was late after a restart

**Found by** the tester of the core.

**How it showed.** After store nodes were restarted in turn, the feed lacked some edits for up to 80 s.

**Cause.** Each new owner began the random wait for a manuscript's turn again.

**Fix.** What the last owner left is [due at once](../dating-edits.md#when-a-file-is-due). After an outage the feed still answers before those writes have ended.

**Cost.** A takeover writes its files at once, a few at a time, and not over 15 s.

**Test.** `TestWhatTheLastOwnerLeftIsDueInItsFileAtOnce`.

# QQ11: a paste made two notes with one id

**Found by** the tester of the clients.

**How it showed.** A note was pasted over a selection that ended inside that same note.

**Cause.** The editor judged by what a deletion of the selection would leave, which is no note. A paste leaves the rest of it.

**Fix.** The pasted note is joined to that rest.

**Cost.** None is known.

**Test.** `web/test/imported-notes.test.ts`.

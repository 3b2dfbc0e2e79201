# BE1: mending a tie undid a co-editor's comments and deletions

**Found by** somebody attacking the fix for KN10.

**How it showed.** Ben came back with a new paragraph and much else to send. Ann saw the paragraph, commented on it and deleted a
letter. Once Ben had sent everything, the comment had lost its words and the letter was back.

**Cause.** The first fix for [KN10](KN10-typing-at-a-paragraphs-end.md) moved the paragraph by deleting and retyping it. The move joined the end
of Ben's outbox, so co-editors worked on the original meanwhile.

**Fix.** That of [BE2](BE2-a-move-leaves-an-absent-editors-work-behind.md): the original is never sent.

**Failed attempt.** The move waited for the backlog, and was given up after an outage of 15 seconds. That left BE2, and let a threshold
decide whether a comment lived.

**Test.** "a comment and a deletion in a paragraph hold…" and the next two in `web/test/paragraph-ends.test.ts`.

# BE1: mending a tie undid a co-editor's comments and deletions

**How it showed.** Ben came back with a new paragraph and much else to send. Ann saw the paragraph, commented on it and deleted a
letter. Once Ben had sent everything, the comment had lost its words and the letter was back.

**Cause.** The fix for [KN10](KN10-typing-at-a-paragraphs-end.md) moved the paragraph as soon as Ben had caught up. The move joined the end
of his outbox, so co-editors worked on the original for as long as the rest took, or for days if he was cut off again.

**Fix.** The move is made only once that backlog is saved, from the text as it then is, and not at all if a co-editor has changed
its length. After an outage of over 15 seconds, text that the log already has is not moved (`web/internal/engine/ties.go`). Giving
up at any new connection was tried first, but a slow link often connects again before its timeout has adapted.

**Test.** "a comment and a deletion in a paragraph hold…" and the next two in `web/test/paragraph-ends.test.ts`.

**Cost.** In those cases, and after a restart with the backlog unsent, the tie stays. [BE2](BE2-a-move-leaves-an-absent-editors-work-behind.md) remains.

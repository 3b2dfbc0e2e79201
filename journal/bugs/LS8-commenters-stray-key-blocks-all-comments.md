# LS8: an edit that a commenter may not make held up all later ones (LS18, KN139 too)

**Found by** the tester of laptops' storage.

**How it showed.** After a key before the first sync, or a thread deleted under 1.1, none of their comments was saved.

**Cause.** The outbox is one queue, and the owner refused its head for ever.

**Fix.** The laptop finds such edits when an answer tells it its role, and falls back without them. It tells its user, and keeps a copy. The text of a writer who was demoted still waits, since that may be taken later. A commenter's laptop that 1.2 had jammed is known by its first unsent edit, which is its first of all and names nothing.

**Cost.** A writer who was demoted under 1.2 looks the same, if their first edit was at the very start of a book that had never been cut. Their text then goes to the copy, with a notice. A writer's offline deletion of a thread is dropped, with a notice, if they return as a commenter.

**Test.** `internal/replica/untakable_test.go`; `internal/replica/jams_test.go`.

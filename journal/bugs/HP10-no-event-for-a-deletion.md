# HP10: a deletion had no webhook if its name was used again

**Found by** the tester of a publisher's backend.

**How it showed.** The backend heard only `manuscript.changed`.

**Cause.** A later change cleared the outbox's one flag.

**Fix.** The outbox keeps the deletion's revision, stores it as one more entry, and sends it first. Reporting every Erase was tried, and called a discard a deletion.

**Cost.** The new book's first event comes one `--webhook-every` later.

**Tests.** `TestADeletionIsToldThoughTheNameIsUsedAgainAndTheOwnerChanges`.

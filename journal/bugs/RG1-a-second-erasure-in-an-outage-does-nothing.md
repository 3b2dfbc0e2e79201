# RG1: a second erasure or revocation during an outage of the archive did nothing

**Found** by the tester of the operator's tools.

**How it showed.** With the archive away, `stet versions erase --all` and `stet revoke` say that they have taken effect, and are not yet archived.
Run again after a new version or token had been made, they said the same, and left it.

**Cause.** The command kept its `Idempotency-Key` after any failure, so the second call was a repeat. But `not_archived` is an answer.

**Fix.** For these short commands, `not_archived` settles the key, as a success does. An import or a discard keeps its key, since making one twice
can delete words.

**Test.** `TestAnErasureThatIsNotYetArchivedCanBeMadeAgain`.

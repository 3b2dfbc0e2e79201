# HP5, HP13: the repeat of a call was a new call

**Found by** the tester of a publisher's backend.

**How it showed.** An answer was lost. The repeat of a restore, or of an import with `If-Match: *`, deleted what a co-editor had typed in between. The repeat of a copy was told to delete the copy.

**Cause.** Those calls start from no version, so nothing in them says that they are a repeat.

**Fix.** They take `Idempotency-Key`. A hash of the key, the subject and the request is the `Stamp` of the receipt, which is in the entry that has the edits. So no format changes. `stet` keeps a key in the user's cache directory until its call has succeeded, so running the command again is a repeat. The JavaScript package and the editor keep theirs in memory, and the Go client over the servers that it tries.

A repeat answers `repeated`, with counts of 0 and the first call's `before`. Giving the first counts too would take a new stored record, and was not done. With no key, a repeat cannot be told from a second call.

**Cost.** A call with a key logs a receipt even if it changes nothing.

**Tests.** `TestACallWithAKeyIsMadeOnce`, `TestARepeatedCopySucceeds` and `TestACommandThatGotNoAnswerIsNotMadeTwice`.

# AC19: a Word export showed a forged comment as genuine

**Found by** the outside reviewer of access and hostile input in 1.0.

**How it showed.** An unsigned line with `"by":"Chief Editor"` was exported with that author, like a real one.

**Cause.** The server never looked at signatures.

**Fix.** It verifies each remark as the editor does, over the very values that it exports, and takes a repeated one for a copy.
Any other gets the author `(unverified) NAME`. Reading a file takes that prefix off, so importing it doubles nothing.

**Test.** `TestAWordExportDoesNotVouchForAForgedComment`, `TestAWordExportVouchesForExactlyWhatWasSignedUntilItsTokenIsRevoked`.

**Cost.** Comments that came from a Word file have no signature, so they go out as unverified too, as the editor shows them.

# GR3: a writer who was lowered during an upload replaced the book

**Found by** the tester of access.

**How it showed.** Ann began an import with `write`. The access hook lowered her to `suggest`. The rest of the body then replaced the text outright.

**Cause.** The need for `write` was checked before the body. After it only the route's `suggest` was, and a suggester's import is given a token that may write.

**Fix.** `mayImport` is asked with the claims that hold at the body's end. It is also asked beforehand, only to spare an upload.

**Cost.** None.

**Test.** `TestAWriterWhoIsLoweredDuringAnUploadReplacesNothing`.

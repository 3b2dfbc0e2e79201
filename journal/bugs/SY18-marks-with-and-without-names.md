# SY18, EN11: one type of mark, with a name and without, stopped the fallback

**Found by** the outside reviewer of 1.0's sync and recovery.

**How it showed.** The laptop raised an alarm for ever. A version with named links could not be restored.

**Cause.** `Doc.Edit` wanted a type to be always or never named, though the log takes both.

**Fix.** A patch may have either. The fallback no longer declares types of its own.

**Tests.** `TestTheFallbackTakesAnyMarksThatTheTextHas`, and `mark_values_test.go` in `internal/api`.

**Cost.** A patch that forgets a comment's name is no longer refused. An import still refuses a name on bold, italic and
their like, which `TestBadRequestsChangeNothing` asks for.

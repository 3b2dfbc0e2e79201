# AU4: creating a manuscript answered "exists already" to the request that made it

**Found by** the outside audit of 1.0, on real processes.

**How it showed.** In a failover, the only PUT of a new name got 409.

**Cause.** `server.Call` repeated Create after a lost answer.

**Fix.** The API asks first whether the name exists, and 409 means that it did, or that a request which was sent only once found
it so. If a repeated request finds it made, the answer is 503, and says that it is not known who made it. An import then counts as
having created it, and the quota is charged. Create names its life, so a late one cannot undo a deletion.

**Test.** `TestCreatingDoesNotSayThatItsOwnManuscriptExisted`, in internal/e2e.

**Cost.** One more call to the owner for each new manuscript.

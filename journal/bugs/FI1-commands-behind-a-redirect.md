# FI1: behind a redirect, commands reported success and did nothing

**Found by** the outside reviewer of 1.0's files, versions and backups.

**How it showed.** Through a proxy that answers 301, `stet revoke`, `delete` and `versions erase` exited 0.

**Cause.** Go's client repeats the request as a GET, which those paths answer with 200.

**Fix.** Commands follow no redirect, and name the new address. They take a success only if it has the API's header. After 20 s
without a byte they ask `/healthz`, and give up if that is silent too; some calls honestly take minutes, so a plain timeout would
not do.

**Test.** `TestACommandThatIsRedirectedWorksOrFails`, `TestACommandFailsUnlessItIsTheAPIThatAnswers`.

**Cost.** Commands that only read no longer work through a redirect either.

# TR5: an unknown parameter was ignored

**How it showed.** `?at=2020-01-01` got today's text, with 200. By the same cause `DELETE …?dry_run=true` deleted, and `DELETE …/versions` with a list of ids in its body erased them all.

**Cause.** Handlers read what they knew of a request, and nothing looked at the rest. Go also drops the pairs of a query that it cannot parse.

**Fix.** One table has each route's parameters. Any other gets 400, as do two values for one, a query that cannot be parsed, a body on a call that takes none, and a condition that a write cannot check.
A test compares the table with `openapi.yaml`. It found two parameters that worked and were not documented.

**Two first tries failed existing tests.** Refusing `If-Match: *` broke callers that send it with every call; it asks only that the manuscript exists. And a body must be refused after the token's level, or 400 hides 403.

**A third broke three of our own programs,** which export and import at one address with `force=true`. Others' would too. So an export takes `force` and `suggest`, which cannot change what it answers.

**Tests.** `TestNoPartOfARequestIsIgnored`, `TestTheOpenAPIFileHasExactlyWhatEachRouteTakes`.

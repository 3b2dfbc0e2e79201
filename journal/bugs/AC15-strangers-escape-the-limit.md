# AC15: strangers' connections escaped `--limit-anonymous`

**Found by** the outside reviewer of access and hostile input in 1.0.

**How it showed.** Requests with no token that promised a body stayed open for five minutes, uncounted.

**Cause.** A connection left the lobby, and had its deadline extended, as soon as a request's head had come.

**Fix.** A connection is in the lobby except while one of its requests counts against a subject. Only such a request's body
extends the deadline.

**Test.** `TestStrangersWhoPromiseABodyCountAsAnonymous`.

**What the fix cost.** A program's idle HTTP connection queued with the strangers, so a flood could close it just as a POST was sent. `TestConnectionsWithoutATokenKeepNoLaptopOut` failed
so in 3 of 291 runs on starved cores, one of them on 1.1. Since 1.2 such connections have their own queue within the same limit, and the longer queue gives way. Then 929 runs passed.

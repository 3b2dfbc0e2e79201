# AC15: strangers' connections escaped `--limit-anonymous`

**Found by** the outside reviewer of access and hostile input in 1.0.

**How it showed.** Requests with no token that promised a body stayed open for five minutes, uncounted.

**Cause.** A connection left the lobby, and had its deadline extended, as soon as a request's head had come.

**Fix.** A connection is in the lobby except while one of its requests counts against a subject. Only such a request's body
extends the deadline.

**Test.** `TestStrangersWhoPromiseABodyCountAsAnonymous`.

# EO6: comments that were written after a `download` were unverified for good

**Found by** the tester of the clients.

**How it showed.** On a new laptop, offline, every remark was unverified, and so were the writer's own once they were sent.

**Cause.** Only `threads` fetched the laptop's certificate and the service's key.

**Fix.** `download` fetches them with a book's comments, and lists the book as failed if it cannot.

**Test.** `web/test/ready.test.ts`, "remarks are signed and checked offline…".

# KN152: the service keeps no list of shared links (open)

**Found by** reading the documents.

**How it shows.** Ann shares a link in one browser. In another, or after signing out, the Share dialog does not list it, so she cannot withdraw it there. An operator can, with `stet revoke`.

**Cause.** A link is a signed token, of which the service stores nothing.

**Fix.** None has been built. It needs a stored list for each book, a call that reads it, and withdrawal by id. The dialog makes a link whenever it is opened or changed,
so it would also have to say which were given out.

**Test.** "The Share dialog lists a link that another browser made", in `web/test/guests.test.ts`, is expected to fail.

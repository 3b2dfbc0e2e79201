# Whose laptop it is

**The problem.** At ef7d407 the editor named its database after the token's subject *and grants*. A renewed token that
granted one more book opened an empty database and said "Saved", while a train journey's work sat in the old one.
Offline, a book that had never been fetched opened as a blank page. All six tests in `web/test/identity.test.ts` fail there.

The database is now named after the subject and the service (4d256c9). That alone would have broken three things which
the old name had kept apart. The alternatives below were rejected by reasoning, not built.

**One person, several tokens.** Every link that Ann shares has the subject "guest of Ann", so a guest with links to two
books is one laptop with two tokens, often in two tabs. Letting the last token win stops the other tab. A connection for
each token means moving manuscripts between connections. A server call to merge tokens does not work offline, and muddles
revocation. So a connection may present up to 32 tokens, and gets what any valid one allows: 30 lines in `auth.VerifyAll`.

**Readers who become writers, and back** (54d270f). A reader asks for a grant. A demoted writer cannot release its pin,
since that is a write, so it reads on under a new key and the pin stays until it is retired. My first version went by
the token's claims. But a revoked token still looks good, and a fast clock makes a good one look expired, so it now waits
for the service to refuse.

**Knowing what is unsent.** The count was known only once a manuscript was loaded, two seconds apart, and never for another
account. Loading everything at the start would cost up to a second for each book. Each manuscript now has a summary,
written in the same commit as its edits, so it can overstate but not understate. Any tab can read any account's, and starts
that account's laptop until its edits are sent. Edits that can never be sent would have kept "Saved" away for ever, so
they can be discarded, after a warning.

**A surprise.** Chromium writes `localStorage` lazily, so a browser killed seconds after a link was opened forgets the
token though it keeps the edits. Accounts are therefore found from the databases' names, and the banner asks for a link.

**The engine was downloaded twice** on a first visit, by the worker and by the service worker: 4,383,862 bytes for an
engine of 1,939,808. The files had `no-cache` and no ETag. With an ETag the second request is answered 304.

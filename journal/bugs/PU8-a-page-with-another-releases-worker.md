# PU8: a visit during a rolling upgrade left a new page with an old worker

**How it showed.** One request went to a server that was still old. The browser kept the mixture until the next release.

**Cause.** The editor's files had fixed names, and the service worker stored whatever came under its own version.

**Fix.** Scripts, styles and the engine are named after their content, so another release's server answers 404. The service worker also checks that the page
names its own files. Otherwise it does not install, and the next visit tries again. A first visit that meets both releases fails to load, and a reload mends that.

**Rejected.** A hash in the query: an old server ignores it. `integrity` on each request: it protects no first visit, and a proxy that adds a line to the page would end offline use.

**A wrong first try.** The editor starts laptops in three places, and only one was given the new names. `identity.test.ts` caught that another account's edits were no longer sent.

**Test.** `web/test/rolling.test.ts`.

# X1: the package neither asked a browser to keep edits nor warned

**Found by** the reader who listed the promises.

**How it showed.** Only the editor did both. Any other application had to know to.

**Cause.** It was left to a sentence in the guide.

**Fix.** The package calls `persist()` at the first unsent edit, and not before, since Firefox asks its user. `evictable` says when unsent edits lack the promise, and the console is warned once if a book is offline then.

**Cost.** Firefox shows a writer its question in every application.

**Test.** `web/test/browser-defaults.test.ts`.

**What is left.** A browser that refuses can still clear the only copy.

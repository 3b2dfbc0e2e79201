# EO9: `download` called a book ready that lacked saved edits

**Found by** the tester of the clients.

**How it showed.** The sync connection had died in silence. A chapter was saved, `download` succeeded at once, and offline the chapter was not there.

**Cause.** It trusted `saved()`, which needs no round trip while the laptop believes that it is following.

**Fix.** It asks the service anew for each text, and waits for that answer.

**Cost.** One more ask for each book and each set of comments. A page that has the book open is `syncing` meanwhile.

**Test.** `web/test/ready.test.ts`, "a download over a connection that has died…".

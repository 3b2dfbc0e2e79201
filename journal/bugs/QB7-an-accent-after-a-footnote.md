# QB7: an accent after a footnote was torn from its letter

**Found by** the tester of the clients.

**How it showed.** A dead key after a paragraph's last reference gave "´e".

**Cause.** The reference was an empty element, after which Chromium gives up a composition. Hiding or removing ProseMirror's separator and trailing
break did not help.

**Fix.** On the page, a reference holds a word joiner.

**Cost.** None is known.

**Test.** `web/test/footnote-edits.test.ts`.

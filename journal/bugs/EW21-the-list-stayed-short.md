# EW21: the list of manuscripts stayed short after the connection returned

**Found by** the tester who wrote in the editor.

**How it showed.** After a reload offline it had only the laptop's own, even once all was saved.

**Cause.** A list that could not be fetched counted as empty.

**Fix.** The editor asks again every few seconds until it is answered.

**Cost.** None.

**Test.** `web/test/browser-defaults.test.ts`.

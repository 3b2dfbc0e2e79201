# QI8: an accepted deletion kept its row

**Found by** a tester of the clients.

**How it showed.** Ann struck a word, and Ben its row. His suggestion was accepted, and then hers. An empty row stayed.

**Cause.** The cell's marker was kept for her word, with no suggestion left on it.

**Fix.** Such a marker becomes part of the suggestion that it stays for. Striking her word a second time was built first, but would not have helped
suggestions that are stored already.

**Cost.** None is known.

**Test.** `web/test/suggested-tables.test.ts`.

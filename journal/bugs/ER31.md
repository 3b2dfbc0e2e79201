# ER31: a co-editor was told that a book in the trash was gone

**Found by** the tester of reviewing in the editor.

**How it showed.** His sidebar called it deleted, and offered to remove his copy without a word about his unsent edits. It stayed there after it was back.

**Cause.** Only admins get the list of the trash, and the editor took any 404 for a deletion.

**Fix.** It goes by the code `in_trash`, lists such books apart, and asks every 5 s whether they are back. Each removal says how many unsent edits would go.

**Cost.** Up to five small requests in 5 s, while a laptop holds books in the trash.

**Test.** `web/test/library.test.ts`.

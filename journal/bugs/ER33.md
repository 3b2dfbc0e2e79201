# ER33: a new manuscript was poured into a book in the trash

**Found by** the tester of reviewing in the editor.

**How it showed.** A writer who was no admin made a manuscript with a trashed book's name. When that came back, it ended with his text.

**Cause.** That of [ER31](ER31.md).

**Fix.** "New manuscript" asks the server about the name. Offline it cannot, and the text is then added to whichever book has that name, with a notice.

**Cost.** One request before a new manuscript opens.

**Test.** `web/test/library.test.ts`.

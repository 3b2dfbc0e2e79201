# CL2: a closed book stayed read-only after access came back

**Found by** the tester of the clients, in Node and Chromium.

**How it showed.** Ann had downloaded a book. The access hook said `none` or `read` for four seconds, and then `write` again. She stayed online, and later opened the book offline. It refused her edits.

**Cause.** The refusal made any loaded manuscript a reader, but only one with a page asked to write again. The demotion also forgot that its pin was to be permanent.

**Fix.** A manuscript that was demoted asks once in each later session, with or without a page. Its new pin is permanent if the old one was.

**Cost.** One refused ask for each session of a closed book that stays a reader. The pin under its old key still stays until it is retired.

**Test.** The last of `web/test/promotion.test.ts`.

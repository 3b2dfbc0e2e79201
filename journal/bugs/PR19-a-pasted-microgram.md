# PR19: "5 µg" was pasted as "5 mg"

**Found by** the tester of public reports.

**How it showed.** A paste from Word lost the Symbol font, and showed hidden text.

**Cause.** A schema drops the styles that those depend on.

**Fix.** `asShown` first gives the HTML the characters that its fonts draw, and takes out hidden text, by inline styles and by the paste's own sheet. It names what it left out. The import's reader was not used: it is Go, on the server, and a paste must work at once and offline. So the table of symbols is written twice.

**Cost.** None.

**Tests.** `web/test/whole-things.test.ts`.

# CN10: `open` waited in silence while the service put the laptop off (QC6 too)

**Found by** the tester of connectors.

**How it showed.** With the access hook down, or a recovery under way, a book that the laptop lacked never opened.

**Cause.** AskAgain is retried without end, and is neither a refusal nor offline.

**Fix.** After nine asks and 20 s it opens as `missing`, as it does offline.

**Cost.** None.

**Test.** "a manuscript opens as missing…" in `web/test/jams.test.ts`.

# AS2: a tab of the last release kept the engine from new ones

**Found by** a reader of the code.

**How it showed.** While a tab of 1.3 was open, each tab of 1.4 showed an empty book, since the service refused the old engine.

**Cause.** 1.4 raised the sync protocol, but kept the names of its locks, the start of an engine's id and the database's version.

**Fix.** One number, `generation` in `web/src/tabs.ts`, gives all three. A tab that leads steals the old releases' locks, which ends their worker, and the database's version keeps it out. From now on an engine also ends when a later version asks for the database.

**Cost.** A browser that 1.5 has used cannot go back to 1.4.

**Test.** `web/test/mixed-tabs.test.ts`, with the real code of 1.0 and 1.4.

# PK3: an import struck, raised or straightened words otherwise than the page showed them

**Found by** the tester of files.

**How it showed.** A style sheet for print struck a word. `vertical-align` on a list's item raised all of it. Italics that were `!important` lost to a later rule. None was listed.

**Cause.** The reader followed only a part of the cascade. It knew `@media print`, but not a sheet's `media`, nor any longer query. It cut `!important` off. And it aligned blocks, which browsers do not.

**Fix.** One test of media serves both places. An important declaration outranks every other. Only an element that stands within a line is raised or lowered.
The case's fourth part, a Word table whose style makes a column italic, was already listed.

**Cost.** None. A query on width or colour still counts as true.

**Test.** `TestOnlyTheStylesThatAScreenShowsAreRead`.

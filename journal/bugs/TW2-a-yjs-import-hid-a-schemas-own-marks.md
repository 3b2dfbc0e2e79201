# TW2: after a Yjs import, a schema's own comments and tracked changes did not show

**Found by** a tester of the clients and connectors, on real processes.

**How it showed.** Struck-out words read as plain text, "He is guiltyinnocent", and nothing was listed.

**Cause.** Since ED28 the binding keeps a schema's own `comment`, `insertion`, `deletion` and `dropped` marks under other names. The importer did not.
It also took a mark without attributes for one that overlaps, and gave `strong` the name of `bold` in a document that has both.

**Fix.** The importer names marks by the binding's rule, and the service stores those four names as they come.

**Test.** "a schema's own marks show after an import, whatever they are called", in web/test/yjs.test.ts.

**Cost.** Stet's own editor no longer shows such marks as its comments or suggestions. A server of 1.0 stores them under a name that no editor shows.

**Attacked.** Documents of y-prosemirror 1.3.7 show their own and Stet's kinds of comments and tracked changes. But 1.2.12 puts no hash after the name of a mark that overlaps, so this fix takes its comments and
tracked changes for a schema's own, and they no longer showed (UD2). Its other marks that overlap did not show before either. A schema with `bold` and `strong` still shows the first for the second, if the document uses only that.

**What is left** is that last case. ProseMirror's basic schema, and the same with `bold` added, make the same Yjs document of a `strong` word. The first needs it stored as `bold` and the second as `strong`,
so no import that sees only the document is right for both. "a document that uses only strong shows it, though its schema has bold too", in web/test/yjs.test.ts, is expected to fail.

**Closed in 1.2.** The importer takes the schema, and without one lists each name that it changed.

**Closed in 1.3,** with TW3 and UD2. A listed guess was still a wrong text by default. An import that would have to guess is now refused before it stores anything, and `--guess` gives the old behaviour.
The cost is that a script with no schema must add one of the two. The tests are the three "…refused with no schema given" in web/test/yjs.test.ts.

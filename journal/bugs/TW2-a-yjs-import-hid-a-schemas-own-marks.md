# TW2: after a Yjs import, a schema's own comments and tracked changes did not show

**Found by** a tester of the clients and connectors, on real processes.

**How it showed.** Struck-out words read as plain text, "He is guiltyinnocent", and nothing was listed.

**Cause.** Since ED28 the binding keeps a schema's own `comment`, `insertion`, `deletion` and `dropped` marks under other names. The importer did not.
It also took a mark without attributes for one that overlaps, and gave `strong` the name of `bold` in a document that has both.

**Fix.** The importer names marks by the binding's rule, and the service stores those four names as they come.

**Test.** "a schema's own marks show after an import, whatever they are called", in web/test/yjs.test.ts.

**Cost.** Stet's own editor no longer shows such marks as its comments or suggestions. A server of 1.0 stores them under a name that no editor shows.

# UD2: an import from an older y-prosemirror hid comments and tracked changes

**Found by** a tester of the fixes to the clients and connectors, on real processes. TW2's fix caused it.

**How it showed.** A document of y-prosemirror 1.2.12 was imported, and an editor with its schema showed "He is guiltyinnocent" and no comments. Nothing was listed.

**Cause.** That version puts no hash after the name of a mark that may overlap. The importer took such marks for ones that cannot, and stored them
without a name, and as `mark:comment` and so on. The binding did not read those for a type that overlaps.

**A failed attempt.** The importer cannot tell, so the binding was made to read both spellings. The marks then showed, but were written back under Stet's names, so moving a sentence in Stet's editor
turned its tracked changes into real suggestions ([UI1](UI1-the-editor-rewrites-a-schemas-own-marks.md)). That changes what is stored, where this bug only hides it, so the attempt was undone.

**A partial fix.** A comment that may overlap and one that may not are the same bytes in such a document, and must be stored differently. So the importer now asks: it names the marks that it is unsure of
(all with attributes and no hash, but `link`, `highlight` and `textStyle`), and `--overlapping` settles them. A type that has a hash anywhere overlaps everywhere, which mends documents that both versions wrote.
The bug stays open because an import without that flag still hides the marks. The tests are "the command names what it had to guess…" and "a mark that has a hash in one place…", in web/test/yjs.test.ts.

**Why TW2's fix stays.** Without it, the same happens to every schema's own comments and tracked changes that do not overlap, from any version of y-prosemirror.

**Test.** "marks that may overlap show after an import, though an older y-prosemirror put no hash on them", in web/test/yjs.test.ts. It is expected to fail.

**Attacked.** By a tester who did not write it: seven schemas, each written by y-prosemirror 1.2.12 and 1.3.7, were imported with the command, and again with the advice that was true. Nothing was worse than before.
All showed exactly, except an overlapping `highlight` from 1.2.12, which the command does not name ([XC4](XC4-a-yjs-import-does-not-name-all-its-guesses.md)).

**Closed in 1.2.** The importer takes the schema, and without one lists every guess, `link` included.

**Closed in 1.3.** It [refuses instead](TW2-a-yjs-import-hid-a-schemas-own-marks.md).

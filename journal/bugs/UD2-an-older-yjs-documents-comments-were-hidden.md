# UD2: an import from an older y-prosemirror hid comments and tracked changes

**Found by** a tester of the fixes to the clients and connectors, on real processes. TW2's fix caused it.

**How it showed.** A document of y-prosemirror 1.2.12 was imported, and an editor with its schema showed "He is guiltyinnocent" and no comments. Nothing was listed.

**Cause.** That version puts no hash after the name of a mark that may overlap. The importer took such marks for ones that cannot, and stored them
without a name, and as `mark:comment` and so on. The binding did not read those for a type that overlaps.

**Fix.** The importer cannot tell, so the binding reads both spellings. Taking such a mark off in the editor clears the spelling that is stored.

**Test.** "marks that may overlap show after an import, though an older y-prosemirror put no hash on them", in web/test/yjs.test.ts,
and "marks that overlap, but are stored without a name, can be taken off", in web/test/marks.test.ts.

**Cost.** These marks show, in Stet's own editor too, but exports and verdicts do not take them for comments or suggestions.

**Attacked.** Documents of 1.2.12 and 1.3.7 now show these marks. In 778 random steps on such marks, by one laptop or two at once, the laptops always agreed.
But the binding writes the marks back under Stet's names. So Stet's editor now turns a schema's own tracked changes into real suggestions when they are moved ([UI1](UI1-the-editor-rewrites-a-schemas-own-marks.md), which this fix caused).

# TL3: an input method left unfinished letters when a co-editor typed further on

**Found by** a tester of the clients, in Chromium with a real server.

**How it showed.** Composing 日本 saved "に日本", whenever a co-editor typed later in the same paragraph.

**Cause.** ED19's fix showed such typing at once. That redraws the text under the composition, unless the words are added at its very end.

**Fix.** Only words at the block's end are shown at once.

**Test.** "an input method leaves no unfinished letters when a co-editor types further on in the paragraph", in web/test/editor-faults.test.ts.

**Cost.** Such typing shows only when the composition ends.

**Attacked.** In Chromium, a second editor typed, selected, split, indented, replaced and added rows and footnotes during a composition in a paragraph, a list, a table and a note. None of 55 cases left letters. The compositions were driven by the debugging protocol, not by a real input method.

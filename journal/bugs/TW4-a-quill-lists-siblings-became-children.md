# TW4: a Yjs import made a Quill list's siblings into children

**Found by** a tester of the clients and connectors, on real processes.

**How it showed.** In a list that was indented as a whole, or skipped a level, the second and third items became sub-items of the first.

**Cause.** An item went as deep as its indent and as there were lists, and the first item had made one more list.

**Fix.** An item's depth is the number of open items that are indented less.

**Test.** "items that Quill has indented alike stay side by side, however many levels they skip", in web/test/yjs.test.ts.

**Attacked.** 300 random Quill documents, with mixed kinds of list, skipped levels and other lines in between, were imported into a real server. Each item had the parent that its indent gives it. Nothing was found.

# Blocks, and a binding for any schema

This entry was written after the work (a5e7247 to f78e669), from the code and by running its tests. The alternatives have
numbers only where another project has built them.

**The problem.** At ef7d407 a paragraph's style sat on the line break that *closed* it, as in Quill, and the binding had a
list of the names that it knew. Enter at the end of a line gives that break to the new paragraph, so Ann's heading landed
on Ben's prose. Whatever was not on the list was deleted: a table became `YearCopies18152001816`. The five tests of these
cases in `web/test/content.test.ts` fail there.

## Three ways to store a tree

`make bench-bindings` plays 29 pairs of concurrent edits, 16 times each ([the table](../bench/bindings/README.md)).

| design | built by | always right | cases that lose typing |
| --- | --- | --: | --: |
| A tree of nodes, each with its own text | y-prosemirror, loro-prosemirror | 9 each | 11 each |
| Markers that open blocks, in one sequence | Automerge's binding | 17, and 5 that it cannot hold | 0 |
| The same, with one mark for each attribute, ids in paths, and end markers | Stet | 28 | 0 |

We chose the cases, so this compares designs and says nothing of how often each case occurs. In a tree, a change of type
or parent replaces the node, and a co-editor's typing goes with the old one. A tree would also have needed new rules of
compaction. Markers are ordinary characters with ordinary marks, so the engine and its proof did not change.

**Stet's miss** is typing at the end of a paragraph while another writer starts a new one there: in 9 of 16 trials the
typing ended the new paragraph. All three others get that right. An end marker after every paragraph would mend it, as it
does for table cells, at the price of a second character and its marks in every block, and of plain text no longer being
a well-formed manuscript. That was not tried.

## Repairs are read, and not written

Two writers can make a sequence that no schema allows, such as a row with a cell too few. If editors wrote the repair,
each of them would, and the table would gain a cell for every co-editor. So every sequence has a reading, and a patch says
only what the edit changed in that reading. If the result would then read differently from what the writer sees, the
repairs near the edit are written after all ("settled").

## What the long runs showed

`make schemas`, on a busy machine. It had never been run to its end.

| test | size | result |
| --- | --- | --- |
| random documents come back exactly, on another laptop | 100,000 | all did (10 minutes) |
| concurrent commands, with absences and cuts | 500 histories; 59,901 commands, 31,091 of them offline; 2,566 cuts | one valid document, no letter missing |
| an editor with a smaller schema | 800 histories, 32,800 edits | nothing destroyed |
| any sequence of markers reads as a valid document | 6,000 seeds | all did |
| an edit reads back as it was made | 4,000 seeds | **4 failed**; all pass since df005d2 |

Two of the four were one bug, which lost no text. A stored container that does not fit the schema is shown as its
children. Settling reached only one block beyond the edit, so the rest of that container could start to fit, and it
appeared around the following paragraphs. Settling now takes in all of each stored container that it touches.

The other two were the test's. It counted the letters inside an inline node, which a code block rightly hides and keeps.
And Tiptap's Backspace in a summary deletes half of an emoji, which the binding stores as U+FFFD.

One limit remains for a smaller schema: text that it cuts, and pastes in a later step, loses the marks that it cannot show.

# X27: cut and paste dropped marks that the editor cannot show

**Found by** a reading of the documents.

**How it showed.** A program's own mark was gone from words that were cut and pasted. For X27's other parts, see
[LS19](LS19-an-inline-node-kept-one.md).

**Cause.** The clipboard has only what the schema shows.

**Fix.** The binding remembers the stored text of a cut, and gives the same words their hidden marks again, as it did for a drag.

**Cost.** None is known.

**Test.** `web/test/crossed-moves.test.ts`.

## Two writers in one inline node

The merge of LS19 needs the value that both started from, and a mark does not say which it replaced. With four editors typing at once, about half
of the letters were lost or doubled.

The binding now stores an id for each letter within the value, and which ids that value has seen (`blocks/inline.go`). Any two such values merge
exactly: in the later laptop, and in the engine when a page's edit crosses an update. Storing the content as characters was not built, since it
changes every reader and converter.

The first try gave an editor one id for good, and still lost letters. A co-editor's unmerged value may show for a moment, and typing on in it
claimed to have seen the editor's own missing letters. An editor now takes a new id then.

The ids take about 45 bytes for each editor and 20 for each place typed in, and are dropped if the value would exceed 16 kB. Programs write none,
and an emptied node has none, so those are still merged by words. The test is `web/test/inline-content.test.ts`.

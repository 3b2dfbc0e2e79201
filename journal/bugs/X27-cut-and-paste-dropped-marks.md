# X27: cut and paste dropped marks that the editor cannot show

**Found by** a reading of the documents.

**How it showed.** A program's own mark was gone from words that were cut and pasted. For X27's other parts, see
[LS19](LS19-an-inline-node-kept-one.md).

**Cause.** The clipboard has only what the schema shows.

**Fix.** The binding remembers the stored text of a cut, and gives the same words their hidden marks again, as it did for a drag.

**Cost.** None is known.

**Test.** `web/test/crossed-moves.test.ts`.

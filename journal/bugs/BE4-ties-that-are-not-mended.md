# BE4 (open): some ties at a paragraph's end are not mended

**How it shows.** As [KN10](KN10-typing-at-a-paragraphs-end.md): words that are typed at a paragraph's end follow a co-editor's new
paragraph. Nothing is lost. It happens if the break outranks the words, and the laptop that catches up later cannot move its part:

- it may have pushed that already, as when both are online; or 1.0 has run on it since, and it does not know;
- its editor lacks `ParagraphEnds`, or it is a Go laptop, or one of 1.0;
- the passage has an image, or shares an edit or a mark's end with text outside it, or it was all that was written in its era.

**What was built.** Moving sent text mended most of these, and lost co-editors' work ([BE2](BE2-a-move-leaves-an-absent-editors-work-behind.md)), which is
worse. A new era for the words is in place, and decides only under one cut, and only if the typist was not the last to write
([BG1](BG1-a-new-era-split-a-passage.md)).

**Why no way of writing does it.** Words after "One" must name the "e". A break that names it too comes first whenever its cut is newer,
whatever its era. The only other character that it could name is the next block's marker. That moves the tie to the start of that block,
takes that block's style, and does not exist at the text's end. An end marker in every paragraph would serve, but 1.0's manuscripts have none,
and an editor writes nothing until a key is pressed. Another order in the text itself would make 1.0's laptops read the same edits differently.

**What is left to try.** A new kind of push, which the owner logs only if nobody else has written since, would let a laptop move text that
it has pushed in vain.

**Test.** "it stays there when it was sent just as the network went silent" in `web/test/paragraph-ends.test.ts`, and KN10's original case in
`web/test/apart.test.ts`, both marked as expected to fail.

# ZS1: accepted words were lost after their author had put them in a code block

**Found by** a long run of the random test of concurrent suggestions (`STET_SCALE=100`, seed 148).

**How it showed.** Cy suggested three bold letters. Offline, with *Suggest* on, he made their paragraph a code block, and
later rejected his suggestions. Ann had accepted the letters meanwhile. Keeping should win (D113), but they were hidden
after the merge, and then swept. Nobody was told. The test is right, and load plays no part.

**Cause.** A code block takes the formats off its text. So that rejecting can bring them back
([ED12](ED12-reject-all-and-blocks.md)), `replacingWhatLosesMarks` in `web/src/suggestions/track.ts` deletes such text and
suggests a plain copy. Other text is only struck by that, but `tracked` really deletes the author's own insertions.
Ann's acceptance therefore lands on deleted letters. The copy is still a suggestion, and Cy's rejection drops it unopposed.

**Since when.** It is a regression from 1.0, which lacks that function and passes the marked test. The function came with 037c4ff.

| code | seed 148 | the marked test |
| --- | --- | --- |
| d99948f | failed 7 of 7 | failed 11 of 11 |
| 58fdfd6 | passed 5 of 5, with other histories, which vary with timing | failed 1 of 1 |
| 1.0 | not run | passed 1 of 1 |

Seeds 146, 147, 149 and 150 passed twice each on d99948f and on 58fdfd6. The long run stopped at 148, so it did not try the later ones.

**Fix.** The author's own insertions lose their formats in place. Seed 148 then passes.

**Cost.** Rejecting only the code block does not bring those formats back. Merging cells also retypes an author's own insertions ([YG1](YG1-merging-cells-defeats-an-acceptance.md)).

**Test.** "accepted words stay if their author joins them to a code block and rejects them offline", in
`web/test/suggestions.test.ts`, fails without the fix. Its twin without the join passes.
For the first case, run "concurrent suggestions and verdicts…" with `STET_SEED=148`.

**Attacked.** With two laptops, their editors and a real server. In 41 random cases, formatted suggestions of two authors met a code block by a join or a deletion.
Undo, redo and *Reject all* gave the exact document, and *Accept all* the exact words. In 32 more, a co-editor accepted words with formats, a link, a line separator or a mention,
while their author, offline, edited at a code block, undid that or not, and rejected them. No words were lost; the code before the fix lost them in 16.
Without the undo, words that were put in the code block stay plain, which is the cost above. The one changed test only lost its mark. Merging cells does lose such words (YG1).

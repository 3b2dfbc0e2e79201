# YK4: a format stayed though both writers had undone theirs (in part open)

**Found by** [attacking the fixes of moves](../attacking-the-fixes-of-1.4.md), which did not trace it.

**How it showed.** Two writers set a few formats and undid them all, syncing at random. One value stayed. Two new laws found three causes, all in [the record of rivals](EG14-undone-format-wipes-a-co-editors.md).

| cause | fix |
| --- | --- |
| Ann's undo met the record only in a merge. She gave way to Ben, but did not record that, so his undo gave way to her in turn. | The mend writes the record too. |
| Ann had seen Ben's link, and changed it. His undo then did nothing, and hers brought his link back. | An undo that finds another's value records itself as that one's rival. It still passes on to the step before. |
| An undo that gave way wrote its note first and the rival's value last. So it did not count as an undo, and beat a newer format. | The note comes last. |

| histories that end wrongly | before | first fix | first two | all three |
| --- | --: | --: | --: | --: |
| both undo everything | 153 of 12,000 | 13 of 6,000 | 6 of 12,000 | 6 of 12,000 |
| both restyle one block, and one undoes everything | 256 of 12,000 | | 58 of 3,000 | 147 of 12,000 |
| one format and its undo, beside any edits | 2 of 12,000 | | | 2 of 12,000 |

No seed fails now that passed before.

**Cost.** One unseen mark where an undo finds a co-editor's value. No new kind of record.

**Still open.** The record has one value for each of two sides, and setting the format again removes it. In the failures that were read, one writer has set that format twice, or undoes it after a rival has won.
Two more cases in the mend, for an undo that goes back to its writer's own earlier value, cut the second row from 35 to 18 of 3,000. They were not kept, since each such case leaves others.
The cure is for each character to keep every value that has not been undone, with its writer. That is a new merge rule for marks, and keeps addresses that cuts now erase.

**Tests.** `undone_formats_test.go` in `internal/lab/player`. Its `TestLawsOfFormatsThatOneWriterSetsTwice` is expected to fail.

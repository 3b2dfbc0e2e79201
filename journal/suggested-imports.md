# Imports as suggestions, and a token that can only suggest

## The problem

A style checker needed `write`, and so could rewrite anything under any name. A freelancer's file was refused whole for one
word that the writer had also changed. [Tracked changes](tracked-changes.md) had concluded that a suggest-only role cannot be
enforced, since an owner never has the text. That holds for the sync connection. But an import has the text.

## The rule

The import is planned as ever. `internal/suggest` then rewrites its patch, so that **a character that is there gains a strike or
a comment, and nothing else.** The function that writes the patch has no way to delete or to take a mark off, so the grant's safety
does not depend on the comparison being right. On a sync connection the level counts as `comment`.

Only the chosen options were built. The others were rejected by the arguments given.

| change | chosen | other option | why not |
| --- | --- | --- | --- |
| a format | strike and copy | a new kind of suggestion | Every reader, both verdicts and Word's files would have to learn it. |
| a block's style | strike and copy the block | `restyle`, as the editor does | That changes the marker at once, and a Word export shows it as accepted. A marker has room for one, so it would replace somebody else's. |
| a block's style | | strike and copy only the marker | On rejection the empty block gives way, and the new style stays. |
| a move | strike and copy | the editor's suggested move | That really moves the characters, which brings back what a writer has deleted meanwhile. |
| a split or join | the marker alone, if both verdicts are sure to join plainly; otherwise whole blocks | always whole blocks | Half a paragraph would be retyped for each Enter. |

The price is that a move's halves are separate suggestions, and that an offline edit stays with the struck text.

The rule was not quite enough. Hostile Deltas changed no accepted character, but named another author inside the JSON of `$marks` and
`$content`, and renumbered a list through a new first item, whose attributes count for the list. `nested.go` closes both.

## Conflicts

Transforming one patch past the other would mix the letters of "wept" and "snored". So `convert.Overlay` leaves out those of the
co-editors' changes that collide with the file's, merges the rest, and compares the result with the present text.
A deletion is taken block by block, or one corrected word would bring back a whole deleted chapter.

I first followed only the co-editors' moves. The random test failed at seed 108: the file had moved one paragraph past two, the
comparison said that another had moved, and a co-editor's word in that one was lost. Both sides' moves are now followed.

## Repeats

`If-Match: *` had no receipt, since replacing a text twice is harmless. Suggesting twice is not: the second comparison may pair the
file's word with the struck one, or the writer may have rejected it. So every suggested import has a receipt, and a repeat does nothing.

## What the random files found

`web/test/suggested-imports.test.ts` edits random documents in the real editor, exports them in all five formats, and settles them with the
real verdicts. Three of the first 225 failed, all on rejection. When a file struck a block that somebody had suggested moving, rejecting
the move did not take its marker back, since that had two suggestions. A co-editor's strike did the same. That is mended in `moves.ts`.

## Figures

`go test ./internal/api -run HowLongASuggested -v -time-suggestions`, once, on eight cores of a busy machine. Each import is merged with a newer edit.

| characters | changed words | Markdown, outright | suggested | Word, outright | suggested |
| --- | --- | --- | --- | --- | --- |
| 2,000 | 9 | 15 ms | 12 ms | 22 ms | 20 ms |
| 2,000,000 | 883 | 2.9 s | 3.5 s | 3.3 s | 4.4 s |
| 2,000,000 | 17,674 | 5.3 s | 6.4 s | 5.0 s | 6.4 s |

Two later runs had three cores of a machine with four times as much work as cores. Every change was suggested. With 17,674 they took 7 to 15 s outright and 13 to 22 s suggested.
Most of the server's own time goes on keeping the file's version, which both kinds do.

An export takes 1 to 3 ms for the page, and 0.11 to 0.26 s for the book.

## Still open

A commenter's laptop can take off another's highlight or spoil a remark, and so can a suggester's. Making the level read-only on a
sync connection would close that, but a suggester could then do less than a commenter, and not comment offline.

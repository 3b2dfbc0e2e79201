# A restore changes only what was shown

**Question.** How does restoring a passage avoid deleting words that the writer never saw?

**The problem.** A passage was named by its positions in the version, and restored against the text as it was by then. A sentence that a co-editor had
added since the comparison went with it. Text added at a passage's end counted as part of it, so one passage could hold a whole new chapter. And a comment
is a mark, so restoring took off every comment that was newer than the version, even from unchanged words.

| option | why or why not |
| --- | --- |
| Send the digest of the whole present text | Any keystroke anywhere in the book would refuse the restore. |
| Store the compared text, and merge the restore with what has come since | A version for each look at a comparison, and a merge that can still conflict. |
| Update the comparison as people type | It narrows the race, and does not close it. |
| **Give each change an id that covers both of its sides** | Nothing is stored. Only a change to that passage refuses its restore. |

Comparing and restoring now share one division of the two texts into pairs of paragraphs. A restore takes one side of each pair, so it cannot touch what the
comparison did not list. Paragraphs are together if they share a word, and those that only one side has are a pair of their own. No score is involved. A common word can
tie a new paragraph to its neighbour; it is then shown with that. Ids leave out comments, since a restore does too.

To a restore, newer comments are what a file's format cannot show is to an import, and the same code carries them: on words that stay, and with a paragraph that moves back.
`blocks.Rewrite` looked like that code, but it checks that the result reads as wanted, comments included.

**Cost.** For 1.8 million characters with 1,200 changes, comparing took 0.7 s, as the one diff that it replaced did. Restoring one change took 1.4 s.

A program that still sends positions gets the old rule, unless they are exactly those of a change.

# Imports that undo nothing, and files with structure

**The problem.** At ef7d407 an import made the manuscript read like the file, whatever had happened since. Run there,
`cmd/stet/content_test.go` shows it: fixing one typo reports "2 inserted, 7 deleted", five of them a co-editor's word,
and an empty pipe deletes all 53 characters and exits 0. Our own HTML came back as `[{"insert":"a\n"}]`, without its comment.

## What names a version (dfe3d4c)

The log's position moves with every grant and cut, so it would refuse imports although no text had changed. The ETag is a
digest of the reading instead. It is written at the *end* of Markdown and HTML, so a file that was cut short has none.

The stamp in the file is not enough. Export, change a word, import, change it back, import: the second import equals
its base, and silently does nothing. So the command writes `FILE.stet` with the version that the file now stands for.
Rewriting the user's file was the alternative, and would not serve a file that Pandoc makes afresh each time.

`--force` does not override a conflict. People will learn to add it for the deletion guard, and must not lose a co-editor's work by that.

## Merging by words

Two imports take turns, and an edit that arrives during one is concurrent with it, so there is no race to guard. What
remains is a three-way merge. Transforming one diff over the other is not enough: a repeated import would add its words
twice. So changes that touch must be the same on both sides, or the import is refused. A change's reach includes every
place that a diff might have put it, as in "ha ha".

The fallback merges by paragraphs, and using that here would have saved 250 lines. Random words replaced in a book of
600,000 characters (`go test ./internal/convert -run HowOften -refusals -v`; the last column counts shared paragraphs):

| changes on each side | of 50 merges, refused by words | by paragraphs |
| --: | --: | --: |
| 10 | 0 | 8 |
| 30 | 0 | 36 |
| 100 | 0 | 50 |
| 300 | 26 | 50 |

The last row is the weakness: one conflict refuses a whole copy edit. Bringing conflicts in as tracked changes would be better.

## Leaving alone what a format cannot say (a0c399c, 7abf072)

The old code needed an export to have the manuscript's positions. Footnotes, end markers and containers' ids ended
that. A list of what each format loses would always have been incomplete. So an import exports the manuscript, reads that
back, and applies only the difference between the two files. An untouched export changes nothing, by construction. It
makes each comparison of a book cost 0.6 to 1.5 s, against 0.1 to 0.3 s for a Delta (`-bench ABook`, on a busy machine).

Files keep no ids, so containers, footnotes and threads are matched by their content first. The random test found one wrong
guess: I let the diff treat all markers alike, and a word typed after a table landed in a row of its own. End markers are now compared apart.

My second wrong guess was that carrying a change over the unsaid parts is always exact. Of 500 random edits to Word exports of awkward
documents, 106 differed afterwards (some only in their footnotes' ids): a mention is exported as "@Ann", and deleting that left the mention. Deleting a whole stand-in
now deletes the original, which leaves 19, and 1 in Markdown and HTML, where two footnotes had one id. The 19 cut through a stand-in, or change
a table that was within a list. Rather than a third rule, an import now compares its result with the file once more, and reports any difference.

Markdown is written, read back, and replaced by HTML where it would be misread. goldmark's footnotes drop their labels and any
note that only HTML refers to, so we use just its parser of definitions.

## Word

The Go libraries that we know of are either not freely licensed or lack comments and tracked changes, so this is `archive/zip` and
`encoding/xml`. Word's paragraph mark ends a paragraph and our marker opens one. A tracked mark is mapped to the *next* block's
marker, always. Mapping a wholly inserted paragraph to its own marker reads better, but cannot be inverted.

`make word` (957f4d3) first passed for notes without testing them: LibreOffice 7.4 read all 312 as empty, from Pandoc's file and
from ours alike. Bisecting showed that one comment between two footnotes does it. The book now has its notes before its
comments, and the test fails on empty notes. The same run showed that LibreOffice saves each reply as a comment of its own,
which doubled them on import; a reply is now recognised by its author, text and minute. The test adds the replies' links to Pandoc's
file itself, since neither program writes them. Nothing was opened in Word.

## Hostile files

Repairs multiply. 1.4 MB of short table rows asked for 14 million cells, within the bound for each table. There is now one for
the whole document, one on cells that reach down, and one of two million nodes (10e0c82). Nothing else that I tried is worse than linear, but
the constant is large: 5 MB of 200,000 footnotes takes 5 s to read and 33 s to compare.

# Tracked changes: what opposite verdicts give

## The problem

A verdict either **keeps** text (accept an insertion, reject a deletion) or **drops** it. The obvious way is to take the
mark off for the one and delete for the other. A deletion is final, so the drop wins every race, and text that somebody
has decided to keep is gone. That version fails the first random history of `web/test/suggestions.test.ts`.

Some state must outlive a verdict until every laptop has heard of it: either the drop must not destroy the text, or the
keep must carry it. The options differ in where that state is.

| option | keep against drop | why not |
| --- | --- | --- |
| Drop deletes | text lost | Built, as a one-line change of `settlement`; it fails three tests. |
| Keep deletes and retypes | kept | Two people who both accept, which is the commonest race, double the text. Concurrent formats, comments and typing fall off. |
| The first verdict in the log wins | lost if the drop is first | It is the same loss, with a better excuse. |
| The later laptop notices, and retypes | kept | Two late laptops double it. It must work with no page open, so in the replica. |
| Receipts in a second manuscript, and a person restores | kept in a list | The place is lost, and two manuscripts cannot be written atomically. |
| A deletion in the engine that yields to a concurrent mark | kept | A cut would have to keep dead characters' content, and renumbering changes. |
| **Drop hides, and editors delete later** | kept, once, in place | Chosen. Every reader must know of one more mark. |

Only the first and the last were built. The others were rejected by the arguments given.

## The rule

A drop marks the text `dropped`, with a fingerprint of the characters and of the suggestions on them. The text is hidden
while the fingerprint fits. It is a pure function of the text, so replicas agree. A keep changes the suggestions, so it wins.

The first idea was "hidden if it has `dropped` and still has its suggestion". That loses more than deleting does. Marks are
ranges, so words that Ben types offline inside a sentence get both of Ann's marks, and nobody has ever seen them. A mark
for each character is exact, but a chapter would take 30,000. A count of the characters misses a replaced letter. The
fingerprint covers this case and the keep with one test. It first had only the kinds of the suggestions. Then rejecting
Ann's deletion while Ben suggests the same one went unnoticed, so it has their names.

It is for each block, so that a late word brings back one paragraph and not a whole chapter.

## When hidden text can be deleted

A confirmation never overtakes an edit, so when every pin is beyond the cut in which a drop was seen, every verdict that
was given without knowing of it is in the log. One such round is not enough: the text can show again for a moment, if a
word is typed in it and taken back, and be kept by somebody who then goes offline. A second round waits for them. An editor
clears a lapsed mark before it edits, so that cannot repeat. A program that writes raw Deltas into hidden text could repeat it.

Each of these was switched off, and tests failed: not waiting for pins (the fourth random history), and one round
("shows again for a moment").

An undo cannot simply show the text again, as another editor may be deleting it. It types a copy (`web/internal/engine/undo.go`).

## Suggesting mode

Plugins for tracked changes usually rewrite ProseMirror's steps, one kind at a time. Here the binding already turns any
transaction into a patch, so the patch is rewritten instead, and has three kinds of op. No command knows of the mode.

- That updates the view twice for each key: 22 ms of processor time against 14. Typed text now gets its mark in the same
  update, and it is 16 against 14.
- Chromium fixes a composition's place before `compositionstart`. With the cursor after the struck selection, the text
  landed in the middle of it. So composed text goes before what it replaces, and typed text after.
- A patch says only what differs, so "c" typed over a struck "cat" kept the struck "c", and the key was lost. In a replaced
  range, a suggested character now differs from a plain one.
- Merging cells moves text, and the copy of struck text came back as an insertion (seed 1238). It now stays struck.

Suggestions are not signed. A signature would have to cover the text, which changes with every key and is split by
co-editors. One over only the name could be copied onto any words. A suggest-only role cannot be enforced either: the owner
never has the text, so it cannot tell the deletion of one's own suggestion from any other.

## Figures

On a shared 32-core machine with a load of 60 to 100.

`web/test/copy-edit.ts`, seed 1: two browsers on the book of 600,076 characters. Ben is offline across five cuts, and
rejects Ann's suggestions while she accepts them.

| | ordinary marks, about 1,500 suggestions | 250,000 visible marks, about 600 |
| --- | --- | --- |
| stored, with the first 976 and 396 open | 182,264 | 690,357 |
| all settled, not yet swept | 214,848 | 742,274 |
| swept and confirmed, three cuts later | 155,994 | 655,904 |
| floor | 155,304 | 654,549 |
| ratio | **1.004** | **1.002** |
| Accept all, until saved | 880 ms for 1,424 | 1,757 ms for 566 |

So while an absent laptop holds the sweep up, a heavy copy edit costs 38% over the final floor.

Key to paint (`web/test/bench.ts --seed 1 --marks history`), p50 / p99 in ms, each pair run at the same time:

| | before e07e9bd | c4470cf | the same, suggesting |
| --- | --- | --- | --- |
| quiet | 13.5 / 29.8; 16.0 / 34.7; 13.5 / 25.4 | 13.9 / 33.9; 15.8 / 34.9; 13.6 / 28.2 | 15.9 / 40.5 |
| with a co-editor and cuts | 15.7 / 29.1; 13.1 / 27.0; 15.1 / 31.2 | 17.0 / 36.0; 13.5 / 23.9; 14.2 / 28.5 | 17.9 / 34.7 |

Random histories of three editors: 60 passed, with 2,106 verdicts, 703 cuts, and 776 letters kept against a drop. Seed 1024
then showed a letter twice. The test had not allowed for a move, whose two halves both show. [A later
trace](readable-code.md#the-outer-parts) bears that out, and made the check stricter.

`make word`, with Debian's Pandoc and LibreOffice, passed in 55 s: both read the same from both files of 608,086 characters,
with 312 notes, 336 comments and 648 changes.

## Known rough edges

- The version that is stored before a large deletion is taken when hidden text is swept, not at the verdict. Until then
  an accepted deletion comes back only by undo, or from an older version.
- When nothing is left of the block before a dropped break, that block takes the later one's style. If a concurrent keep
  wins, the text is back but that style stays.
- What an author adds to an insertion while somebody accepts it may be accepted with it.
- Columns, and a break before the first paragraph of the text or of a cell, are tracked here, but Word's export accepts
  those breaks and says so.

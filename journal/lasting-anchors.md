# Anchors that last

**The problem.** A style checker keeps its findings in its own database, and needs to find their words next week. A position is
stale after one edit. `text.Anchor` names a character under a cut, and so lasts only while some pin keeps that cut. The ids of package `view` are local.

## Options

| | why not |
| --- | --- |
| A pin for each program | It costs what an absent laptop does, for good. |
| Store the words and their context, and search | It guesses, and picks the wrong "the". |
| A table on the service, renumbered at each cut | Laptops could neither make nor find anchors offline. Backups, adoption and shelves would each have to carry it. |
| An empty slot with a named mark at each end | An earlier spike found 1,000 of 1,000 *points* so. But a cut never drops a slot, so these could not be dropped. And two points are no range: once the words are replaced, or one end is moved, others lie between them. Not built. |
| **A named mark on the words, which no reading shows** | Chosen. That spike counted 347 such marks as lost, but a mark is lost when its characters are, and "gone" is then the right answer. |

A mark needs no new format. It already follows moves and undos, and goes through shelves, backups and adoption. It must not show, or it would change
exports and their ETags, and a copy and paste would put it on other words. A bit in a write's priority hides it, as one does a move.

## How to lay the mark

A mark also covers what is typed within it. An author who knows of the anchor takes it off again, but an absent one cannot.
`go run ./experiments/anchor-marks` has such a co-editor replace 1,000 anchored passages:

| marks | edits, for 8 and 400 characters | bytes | take in a replacement of all | of the middle |
| --- | --- | --- | --- | --- |
| one | 1, 1 | 10, 10 | 1,000 | 1,000 |
| **the first character, and the rest** | 2, 2 | 10, 10 | 0 | 1,000 |
| one on each character | 8, 400 | 10, 44 | 0 | 0 |

A replacement goes after the first character that it replaces, so leaving that gap out makes "cat" gone when it becomes "dog".

I had guessed that a mark on each character would be dear to store, and it is not. But a commenter waits for a cut after each 1,024 edits, so 1,000
sentences would take about 80 cuts, and each character would be a run in memory. So the middle row stands, and the string has a hash of the words:
`intact` is always exact, and `edited` may include concurrent typing. One edit that marks characters by their names, as a deletion names them, would be
both exact and cheap. It changes what a history means, in the engine, the replay and the shelf, and is the next step if `edited` has to be exact.

## What the random histories found

The model gives every character its own letter, with two laptops away behind a shelf (`TestAnchorsKeepToTheirCharactersInRandomHistories`). One of the first 60
histories lost a character from an anchor. It had been hidden until it closed, somebody typed in its place, and an absent laptop's move then brought it back. The typist's removal
reaches to the next character that has a name, and so had covered it. Ending the removal on the typed text cures that, but takes an edit for each keystroke,
and leaves a run for each. That is unbounded. So at first it was called a limit, and the model was taught to allow it.

That was wrong, since there is a third place for the removal to end.

| the removal ends | closed text keeps its anchor | cost |
| --- | --- | --- |
| before the next name | no | one edit for each separate insertion |
| on the typed text | yes | an edit and a run for each keystroke |
| before a new slot | yes | two edits for each insertion, and no cut ever drops the slot |
| **before a character that is typed and deleted at once** | yes | three edits for each insertion, and the next cut drops the tombstone |

The exception has left the model, and 600 histories pass without it.

## Whose it is

A commenter's laptop could take off anybody's anchor. An owner does not read the text, but it does see a mark's name. So the name now starts with
64 bits of the SHA-256 of its maker's subject, and the owner takes no other from a commenter. The string grew from 28 characters to 42. Sharing the old
64 bits between the hash and the random part would have left either too short.

The same rule does not fit highlights yet. A thread's id comes from a caller, a Word file or release 1.1, and says nothing of its author. And a
commenter's fallback rightly puts back other people's highlights after a restore.

Nor can an owner keep a commenter from typing into a remark. It sees "after character 412 of cut 7", and cannot know whether that ends a line. The one place
that it can recognise is the start of the text. Allowing only that would put replies before what they answer, since the order of lines is the only order that
all readers trust. It would also refuse the unsent remarks of every commenter who upgrades.

## Bounds

An anchor weighs 169, so commenters' room holds about 340,000. Each separate insertion or move within it adds a mark. Over 512 marks on one character
stop all commenters, which a checker that anchors the same word on every pass would reach. So the 65th is refused. `DELETE …/anchors` clears up after
a program that has lost its strings.

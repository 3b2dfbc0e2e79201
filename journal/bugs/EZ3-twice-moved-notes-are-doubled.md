# EZ3: twice moved notes are doubled

**Found by** the laws of `web/test/laws.test.ts`, on fresh seeds.

**How it showed.** Three runs of 120 histories, out of sixteen, ended with some letters twice. In the two that were read, words were moved into or out
of a note, and then moved again.

**Cause.** From reading: a verdict spares a struck note whose reference stays, though its words have gone elsewhere. And the editor puts back a note
for a pasted reference as a copy.

**Fix.** A verdict that spares a note no longer spares the struck copies of words that have been moved out of it. Two mistakes in pasting had led there: a note that
another writer had struck counted as present, so a pasted one was unwrapped; and a struck note within a dragged passage got a new id, so the drag was no move, and
verdicts on its halves could lose a letter. Before, 2 of 700 histories broke the law. Afterwards none of 600 did.

**Cost.** Such a note may be left empty.

**Test.** `web/test/laws.test.ts`.

# EZ3: twice moved notes are doubled

**Found by** the laws of `web/test/laws.test.ts`, on fresh seeds.

**How it showed.** Three runs of 120 histories, out of sixteen, ended with some letters twice. In the two that were read, words were moved into or out
of a note, and then moved again.

**Cause.** From reading: a verdict spares a struck note whose reference stays, though its words have gone elsewhere. And the editor puts back a note
for a pasted reference as a copy.

**Fix.** None yet. It was found too late to try one.

**Cost.** None.

**Test.** `web/test/laws.test.ts`, marked as expected to fail.

# XG3: false strays after any offline verdict

**Found by** a tester who attacked the fixes of WB7, WB9 and WB10, on real processes.

**How it showed.** Ben deleted ", who took bribes," from a sentence. Ann, offline, wrote a new sentence with that phrase, and accepted an unrelated suggestion.
She was offered to carry the deletion to her new sentence. Rejected typing beside an accepted move was listed too.

**Cause.** `judge` in `web/internal/away` looks for a copy of any deletion of 12 characters, even if its surroundings are intact. The attempt at WB10 made it do so after any verdict,
and counted hidden typing as stranded.

**Fix.** That attempt is undone.

**Test.** In `web/test/strays.test.ts`, "a deletion whose words are typed anew by somebody who gives a verdict" and "rejected typing beside a move that is accepted".

**What is left.** The false offer still comes if Ann has deleted anything, or if the deletion is the returning writer's own. That is older than the attempt. Nothing changes unless the offer is taken.
"a deletion whose words are also in a new sentence is no stray" is marked. No fix has been tried. One must know whether both sides deleted the phrase, as they do when exactly that phrase was moved.

**Attacked.** A tester who had not made the change ran both cases again on real laptops, and neither gave a stray.

**Since closed.** See [views](../views.md).

# AU1: a paste just after its cut typed a copy

**Found by** an independent audit, as a doubled paragraph.

**How it showed.** Ann undid two letters, and a later deletion of hers let the next cut close them at once. Ben had cut their paragraph before he heard of that. His paste was a copy, with the two letters, and a third writer's move then brought the original back too.

**Cause.** A paste is a move only if none of its letters has closed under the writer's own Hide. Ben's was unsent, so these seemed to have no other.

**Fix.** Unsent Hides count. And a closed letter that a co-editor has hidden stays away from a paste or an undo, whatever has become of the writer's own Hide.

**Test.** The story `a-paste-leaves-out-what-a-cut-has-closed.txt`.

## Two faults of checkers

- **AU2.** The audit measured a letter against the first copy of a doubled neighbour. That audit is not in this repository.
- **AU3.** The player said "an edit is lost" at seeds 582 and 585 of `TestRandomRestoresWithColdPinsAreExact`. An undo also hides letters that a co-editor has hidden for now, and the player recorded only those that left the screen.
  It now records those too, but only letters that the same writer has typed, pasted or brought back. For those it asks the engine what the Hide names, since no screen shows them.

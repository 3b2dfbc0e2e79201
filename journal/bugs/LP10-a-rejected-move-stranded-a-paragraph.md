# LP10: a rejected move stranded a paragraph

**Found by** the tester of suggestions.

**How it showed.** Ben added a paragraph within a passage whose move Ann had suggested. After Reject it stood at the move's destination.

**Cause.** It followed the move, but lay outside the suggestion's mark.

**Fix.** A move's mark reaches as far as the move, so all that followed goes back too.

**Cost.** None is known.

**Test.** `web/test/undo-after-others.test.ts`.

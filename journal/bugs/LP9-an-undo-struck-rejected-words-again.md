# LP9: an undo struck rejected words again

**Found by** the tester of suggestions.

**How it showed.** Ben rejected Ann's suggested move, and she undid it. The sentence was struck out again, and Accept all deleted it.

**Cause.** The undo put back the strike of her cut, whatever had happened since.

**Fix.** If a verdict has taken off the suggestion that an undo would take back, the undo brings back no earlier one.

**Cost.** That undo may change nothing.

**Test.** `web/test/undo-after-others.test.ts`.

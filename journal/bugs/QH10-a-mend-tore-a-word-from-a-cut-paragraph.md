# QH10. A mend moves a word out of a paragraph that is cut or deleted

**Found by** the tester of the core. Release 1.2 has it too.

**How it showed.** Ann and Cal, offline, each typed a word at one place. Ben moved a paragraph above theirs, and cut theirs. Her word missed his paste.

**Cause.** Her word and the moved paragraph looked like a tie. The hidden text between them says otherwise, but the search for it began at Cal's word.

**Fix.** `Unparted` searches all that the words would pass.

**Test.** `TestAMendTakesNothingAlongAndNothingAway`.

# SS4: a reader's caret ended a writer's composition

**Found by** the tester of sessions and presence.

**How it showed.** Ann was spelling "nihao" at a paragraph's start when a reader clicked there. "nih" was saved, and the word that she chose was not.

**Cause.** The caret was drawn just before the composed letters, which made the browser give the composition up. An edit in another block drew the carets too.

**Fix.** Carets are drawn in one place, which leaves them as they are during a composition.

**Cost.** Co-editors' carets are late by the length of a composition.

**Test.** `web/test/late-actions.test.ts`, for both ways.

# PW4: Escape during a conversion closed Find

**Found by** the tester of a writer's plain use.

**How it showed.** Ann pressed Escape to go back from a conversion in Find. The bar closed with the match selected, and her next conversion was typed over that.

**Cause.** The bar acted on a key that belonged to the input method. The comment box, which is the only other place that reads Escape, already looked.

**Fix.** The bar ignores all keys during a composition. It cost nothing.

**Test.** `web/test/late-actions.test.ts`.

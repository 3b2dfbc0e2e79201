# ED7: an image in the place of another was a change of format

**Found by** the outside reviewer of 1.0's editor and JavaScript package.

**How it showed.** It was not tracked, and the first writer's undo removed it.

**Cause.** Every inline node compared as U+FFFC.

**Fix.** Inline nodes are told apart by type, `src` and `id`, and blocks without text by type and `src` (`match.ts`). A new `alt` is still a format.

**Test.** The two tests of replaced images in `web/test/editing.test.ts`.

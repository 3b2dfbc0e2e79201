# ED2: a change that the view did not take was written back as a deletion

**Found by** the outside reviewer of 1.0's editor and JavaScript package.

**How it showed.** With `CharacterCount`'s limit, or a plugin that threw, one click deleted the manuscript or a co-editor's words.

**Cause.** The binding took any difference between the view and its last layout for an edit.

**Fix.** `web/src/prosemirror/binding.ts` stores only transactions that lead from a document which showed the manuscript. It checks that
the view has taken each change. If not, it stops editing, gives a notice, and tries again at each change and after growing pauses.
An edit whose update was cut short by a throw is stored in a microtask, and the view is drawn afresh.

**Test.** The three tests of limits and throwing plugins in `web/test/editing.test.ts`; `web/test/unruly.test.ts`, which has the random test.

**Cost.** A state that is swapped in with `updateState` is no longer stored: it cannot be told from a stale one.

# ED19: a co-editor's edit left an input method's unfinished letters

**Found by** the outside reviewer of 1.0's editor and JavaScript package.

**How it showed.** Composing 日本 gave "に日本".

**Cause.** The binding redrew the text under the composition, and the browser gave that up.

**Fix.** While the view composes, the binding holds back a change to that block, unless it only adds words further on. It transforms the
writer's edits over what it holds, so they are stored and acknowledged as usual.

**Test.** "an input method leaves no unfinished letters…" in `web/test/editor-faults.test.ts`.

**Cost.** Such a change, and those after it, show only when the composition ends.

# ED17: an edit in the same tick as `registerPlugin` was thrown away

**Found by** the outside reviewer of 1.0's editor and JavaScript package.

**How it showed.** The text showed and then vanished.

**Cause.** ProseMirror made the plugin's view again, and the new binding loaded only in a microtask.

**Fix.** The old binding goes on, if the view and the manuscript are as it left them.

**Test.** "an edit that is made just after a plugin was registered is kept" in `web/test/editing.test.ts`.

# ED29: an emoji that arrived as two halves became "��"

**Found by** the outside reviewer of 1.0's editor and JavaScript package.

**How it showed.** Each half of the surrogate pair was stored as U+FFFD.

**Cause.** The binding stored the first half before the second came.

**Fix.** `handleTextInput` holds a first half until the next input.

**Test.** "an emoji that a keyboard sends as two halves is kept" in `web/test/editor-faults.test.ts`.

The case as first written cannot pass. It sent the halves with `Input.dispatchKeyEvent`, and Chromium turns each into U+FFFD before
the page sees it: `keypress` has the code 65533, and `beforeinput` the data "�". The test now types them with `execCommand`.

**Attacked.** The original case's keys give U+FFFD on a bare page too, in every event, as does `Input.insertText`. The new test fails
with "��" if the fix is taken out.

# ED22: refused comments were said to be on their way

**Found by** the outside reviewer of 1.0's editor and JavaScript package.

**How it showed.** With a token that lacked `NAME/comments`, the status stayed at "On this laptop".

**Cause.** The editor read only the text's error.

**Fix.** The status and a banner show the comments' error while any are waiting.

**Test.** "a writer is told if the service refuses her comments" in `web/test/editor-faults.test.ts`.

# ED3 (AC7): one hostile mark broke every editor

**Found by** the outside reviewer of 1.0's editor and JavaScript package.

**How it showed.** A comment named `{"id":{"toString":0}}` made drawing throw. Typing showed under "Saved" and was never stored.

**Cause.** Any JSON became an attribute, and a throw while drawing kept the binding from hearing of edits.

**Fix.** JSON that cannot be made a string reads as missing, and Stet's own types validate their attributes. After any throw the codec
also tries drawing each node and mark, and treats one that fails as a type that the schema lacks. What still throws, such as a
node view, stops the editor as in ED2.

**Test.** "a guest who may only comment…" and "the editor opens whatever…" in `web/test/editor-faults.test.ts`; "a commenter's anchor…" in
`hostile.test.ts`; `unruly.test.ts`.

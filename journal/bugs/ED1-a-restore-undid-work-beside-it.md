# ED1: restoring one passage undid a co-editor's work elsewhere

**How it showed.** Ann restored a column, and Ben's new row went. She restored a row, and his correction in the next was undone. She restored a paragraph that she had deleted or moved, and his "grey fox" in the next was red again.

**Cause and fix.** Changes were paired by a plain diff of words. [They are now paired by the identity of their blocks](../which-block-is-which.md).

**Still open.** New words that repeat a phrase of the deleted paragraph beside them look like what a join has left of it. Only ids of characters in versions could tell.
`TestRestoringAParagraphSparesNewWordsThatRepeatIt` is expected to fail.

**Tests.** `internal/versions/identity_test.go`, and `web/test/whole-things.test.ts` in a browser.

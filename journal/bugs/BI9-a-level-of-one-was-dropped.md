# BI9: a ProseMirror or Yjs import dropped a heading's level of 1

**Found by** somebody attacking the fix for FI11.

**How it showed.** In a schema whose default level is 2, such a heading read as level 2.

**Cause.** `blocks.Write` leaves out what it takes for a default.

**Fix.** If a ProseMirror file gives every heading's level, the headings that it makes or changes store theirs.

**Test.** `TestAProseMirrorFileKeepsAHeadingsLevelOfOne`.

**Cost.** One more mark for each. The service knows no schemas, so its exports still take a heading with no level for level 1.

# SG1: a paste over a selected block was not tracked

**Found by** the long run of the project's random test of tracked changes (`make suggestions`, seed 189).

**How it showed.** With *Suggest* on, an empty paragraph with a Word style was selected as a whole, and a plain empty one was pasted over it.
*Reject all* did not bring the style back.

**Cause.** Such an edit keeps the block's marker and changes only its attributes, so its patch looks like a change of format, which is not tracked.
The binding tells the two apart by whether the edit has replaced something. It made an exception for any selected node, because ProseMirror
replaces a node to set its attributes. But ProseMirror does that only to a leaf, such as an image.

**Fix.** The exception holds only for a selected leaf, and never for a paste.

**Test.** "rejecting a paste over a selected block gives back its style, even if nothing else has changed", in `web/test/suggestions.test.ts`.

**Cost.** Such an edit now waits for a verdict. No format changes.

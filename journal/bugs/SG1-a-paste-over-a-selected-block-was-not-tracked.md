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

**Attacked.** In Chromium, 14 kinds of selected node met 14 actions (keys, a cut, pastes, a new rule and changes of format), and a second laptop gave the verdicts.
In all 196 cases accepting gave what the plain edit gives, and rejecting gave back the original, except for changes of format that are not tracked.
The build before failed one case, this bug. Three changes of format on a selected block are now tracked: two that join it to a neighbouring list,
and making a code block of a paragraph with a line break. Both verdicts are right for them. No existing test was changed.

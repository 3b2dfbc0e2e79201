# UI1: Stet's editor rewrites a schema's own comments and tracked changes

**Found by** a tester of UD2's fix, in Chromium with a real server. That fix caused it.

**How it showed.** A book has a schema's own `comment`, `insertion` or `deletion` marks, as after a Yjs import, and is opened in Stet's editor. Dragging a sentence, or cutting and pasting it,
turns its tracked changes into Stet's suggestions, without their author. *Accept all* or *Reject all* then drops words. Words that are typed in such a comment lose its mark, and get a comment of Stet's without a thread.
Nothing warns of it. Before the fix the editor hid these marks, and kept them through typing and dragging.

**Cause.** The `Codec` (web/src/prosemirror/codec.ts) reads `mark:NAME` as the overlapping mark NAME, but writes that as Stet's NAME. As the mark now counts as shown, new text no longer inherits the stored one.

**Fix.** The change that caused it was undone, so UD2 is open again.

**Test.** "a schema's own comments and tracked changes stay its own when Stet's editor types in them or moves them", in web/test/editing.test.ts.

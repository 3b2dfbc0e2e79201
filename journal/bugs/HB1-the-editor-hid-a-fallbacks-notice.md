# HB1: the editor threw away a fallback's notice, and said that nothing was dropped

**Found by** a fresh reader who was attacking the fix for BL7.

**How it showed.** A retired laptop's deletion could not be made. The notice said so, but the editor showed only "Nothing that you typed was
dropped". It said that too when the notice was that words are missing, and that the copy is their last. A fallback of the comments showed
nothing, and of two copies only the later could be downloaded.

**Cause.** The editor used the notice only as a sign to look for a copy of the book. All that the guarantees say of notices came later.

**Fix.** The banner has each notice's own words, and a button for each copy. Comments have a banner of their own. Notices are kept in
`localStorage` until they are dismissed, or the manuscript is removed (`web/editor/fallbacks.ts`).

**Test.** "the editor says what each fallback has left undone…" in `web/test/editor.test.ts`.

**Cost.** None.

**Attacked.** A clock that is set back hid a later copy: [CE2](CE2-a-copy-was-taken-for-dismissed.md).

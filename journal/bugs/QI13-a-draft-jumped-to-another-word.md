# QI13: a draft jumped to another word

**Found by** a tester of the clients.

**How it showed.** Ann began a comment on the second "Tom". Ben typed above it, she reloaded, and it was posted on the first.

**Cause.** A draft was stored again only when its words changed, not when they moved.

**Fix.** It is stored whenever its place changes.

**Cost.** One write to `localStorage` for each edit above an open draft. If the book changes while no page has it open, the nearest equal words are
still taken.

**Test.** `web/test/draft-passages.test.ts`.

# TR3: a leaving that ended late removed the images of a manuscript that was open again

**Found by** a tester of the fix for [TK3](TK3-a-leaving-ended-before-its-note-was-sealed.md), on real processes. That fix caused it.

**How it showed.** In JavaScript, `leave` waited for its note. Ann opened the manuscript again and added an image, which was saved. Her line dropped, and the image was gone from her disk.
A restore then lost it for good.

**Cause.** After the engine's answer, `leave` removed every sent image that the text had not shown when the leaving began. It took for granted that the manuscript was still gone.
So did the removal that follows the last upload, and the editor, which then forgot the notices of fallbacks.

**Fix.** Each of the three first asks the engine whether the laptop holds the manuscript, and does nothing if so. The images that go without a question to the service are chosen
when the leaving begins, so a later one is safe even if the manuscript has been left a second time.

**Tests.** "a leaving that ends after the manuscript was opened again removes none of its images" in `web/test/storage.test.ts`, and
"a fallback's notice leaves with its manuscript, unless…" in `web/test/editor.test.ts`. Both go through a proxy that loses the note's answer.

**Cost.** A manuscript that is opened again so soon keeps its old images and notices, as if it had not been left.

**Attacked.** Under Node, 50 manuscripts were left, opened again and given images at random, over lines of 40 to 300 ms that kept dropping. In three runs there were 747 leavings, and 418 openings while one still waited.
No image was lost on the laptop or the service, none stayed after its manuscript was left, and no leaving hung. The editor's notices were not tried.

# ZF1: an image that turns up during a round is taken for sent

**Found by** a web test that failed once on an overloaded machine: "while its images cannot be read, a laptop does not say that all is saved".

**How it showed.** `saved()` resolved after the images could be read again, but the service answered 404 for the image.

**Cause.** A round began while the store was unreadable, so it held nothing. The service lacked the image that the text shows, and the
laptop had no bytes to upload. `imagesync` listed such an image as sent. If the store was read before that step was applied, the unsent image was marked
as sent, until a later round found it lost.

**Fix.** An image that the round neither held nor uploaded is not listed as sent. Both clients run this rule.

**A wrong guess** was the test's own gap between removing a file and renaming the directory. The failure repeats without that gap.

**Test.** `TestSteps`, "not held, so not sent". With 5 s put in after the read that finds no bytes, and 1 s before an upload, the web test
failed with the same 404 before the fix, and passed after it.

## A directory that is away

That gap was a second bug. A laptop that found no directory of images made an empty one, since it could not tell that from having had none. It then said that all was saved.

**Fix.** The fact is recorded outside that directory. An empty file, `UNSENT-IMAGES`, is synced before the first unsent image is, and goes with the last. While it is there, a missing
store is an unreadable one: nothing counts as saved, the store is tried again, and the error says how to give the images up. A file that stayed for good would be simpler, but would
stop a laptop whose user has only cleared saved images away.

**Cost.** Two more syncs for an image that is added while none is unsent. Earlier releases recorded nothing, so their directory is covered only once this one has read it.

**Test.** "an image is not saved while its directory is away", in `database.test.ts`.

# JB3: exporting a book with many images killed a server of 2 GB

**Found by** somebody whose role is not recorded.

**How it showed.** Two exports at once of a book with 275 MiB of images ended the server with "out of memory". Reading is all that this needs.
Nothing bounded a server and its children together, either: two bombs at once took them to 1.9 GB, and their limits allowed more.

**Cause.** Images and files crossed to the child and back inside gob messages, which the server copied several times. Each child had a limit only of its own.

**Fix.** Those bytes now cross in pieces. Large children share half of the machine's memory, and take turns if that is too little for two.
The bound on an export's images follows from that share. A child that the kernel ends gives a 503 that says so, where it gave a 500.

**A failed attempt.** Turns and a tighter bound on images alone left the server and its children at 2,035 MB.

**Cost.** Under 4 GiB, an export holds fewer than 256 MiB of images, and lists the rest as only referred to.

**Tests.** `TestFilesFullOfImagesAreAnsweredOnASmallServer` (slow) in `internal/e2e`. It and the other tests of bombs now sample the memory of the server and its
children every 5 ms, and fail if the sum passes 2 GB.

**Attacked.** With one subject's slow conversion, which made another's import fail (BC3, fixed).

**Later,** that test failed in one full run of five: an export as HTML passed its child's 953 MiB, and got 409. The page grew by copies, and was then copied once or twice more, so it fitted only if the collector kept up.
It is now given its room at the start, and handed on as it is.

# RS3: one wrong clock removed unused images before their seven days

**Found by** somebody whose role is not recorded.

**How it showed.** An owner whose clock was a month ahead removed an image that another had just found unused. One that was behind would
have dated it a month back. Pins still protected it, but a clipboard or an upload ahead of its text did not.

**Cause.** The sweep of images went by its node's clock alone, unlike pins and versions.

**Fix.** It dates by the latest that the time may be, and removes by the earliest.

**Test.** `TestOneWrongClockRemovesNoImageEarly`, in internal/server.

**Cost.** None.

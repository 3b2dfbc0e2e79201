# LV1: a recovery was inexact after a laptop had left

**Found by** random histories with disasters.

**How it showed.** A laptop whose pins had been released while its Leave was unsent started its stream again, and a later recovery had to merge by paragraphs.

**Cause.** `pinsSuffice` wanted a pin for a Leave. The fallback then gave its number to another item, though a lost log had it.

**Fix.** A Leave needs no pin, and keeps its number.

**Cost.** None.

**Test.** The story `recovery-and-a-leave-that-has-no-pin.txt`.

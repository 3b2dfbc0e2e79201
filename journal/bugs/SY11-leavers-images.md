# SY11: a Go laptop that left after a restore deleted the only copy of its images

**Found by** the outside reviewer of 1.0's sync and recovery.

**How it showed.** The text showed 20 images that nobody had.

**Cause.** Removal waited only for images marked as unsent, not for the question to the service.

**Fix.** Catching up and leaving both ask the service, also after a restart, and removal waits for the answer. An image that
the service lacks is marked as unsent, so a refusal keeps it too.

**Test.** `TestALeaverGivesBackItsImagesBeforeItDeletesThem` in `client`.

**Attacked.** A random test on a real server and laptops mixed restores, old disks, deletions, discards, imports, versions and images, in 3,600 runs. In none did the final text show an image that the service lacked.

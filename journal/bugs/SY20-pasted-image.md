# SY20: a Go laptop never sent an image that was copied offline

**Found by** the outside reviewer of 1.0's sync and recovery.

**How it showed.** After a restart `WaitSaved` succeeded, and the service lacked the image.

**Cause.** The need was noted only in memory.

**Fix.** The images that an edit puts in the text are marked as unsent in the same commit as the edit, and the waits count
them. Every catching up asks the service if the laptop holds any image at all, which also mends what 1.0 left.

**Test.** `TestAnImageThatIsPastedOfflineIsSent` in `client`.

# QJ5: a restart forgot that the archive had vanished

**Found by** the tester of the operator's tools.

**How it showed.** A node restarted while everything was being uploaded again. The status passed, and a restore failed.

**Cause.** The old manifest was put back, and only memory said that its packs were gone.

**Fix.** An empty draft goes first, and the next owner goes on from that. One that finds no sound manifest used to fail for good, and now uploads everything too.

**Cost.** One request.

**Test.** `TestASuccessorGoesOnUploadingWhatHasVanished`, `TestASuccessorThatFindsNoManifestUploadsEverything`.

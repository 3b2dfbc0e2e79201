# DR8: any 404 was a lost object

**Found by** the reviewer of outside services.

**How it showed.** A proxy's page made a sound archive seem damaged.

**Cause.** The S3 library makes up `NoSuchKey` for any 404.

**Fix.** A GET's 404 without S3's own error is a failure to reach it.

**Cost.** None.

**Test.** `TestAPlaceThatIsOutOfReachIsNotAnEmptyOne`.

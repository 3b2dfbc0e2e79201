# OP3: the copy of a manifest in an archive of 1.3 was not read

**Found by** the tester of the operator's tools.

**How it showed.** With one manifest lost, `--skip-damaged` left out a whole partition, which 1.3 read from its copy.

**Cause.** The code that read `G/P/copy` went when each manifest got a twin.

**Fix.** With `--skip-damaged` that copy is read again, and the warning says how old it is.

**Cost.** None.

**Test.** `TestALostManifestOfRelease13IsMadeUpForByItsCopy`.

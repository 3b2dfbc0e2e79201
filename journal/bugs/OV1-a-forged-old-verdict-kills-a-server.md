# OV1: a forged verdict of an earlier release kills a server

**Found by** reading, after the slow test of huge versions had failed in the same function. Turning old verdicts into Hides caused it.

**How it shows.** A writer inserts `"\nx\ny"` three million times under one mark `dropped`, whose fingerprint fits `"\nx"`, and restores a version. A server with 2 GB dies. Nothing is lost.

**Cause.** The first writer to catch up converts such marks, and the laptop that a restore or an import runs is one. It lives in the server's own process, and not in the child that
conversions get. `blocks.WithoutDropped` builds a patch of six million ops there, which takes 1.65 GB.

**What was fixed.** One marked character used to split all 12 million blocks of a text. Now only marked text is split, and the server's peak in that test is 373 MB.

**Options.** The importer's laptop could leave the converting to people's laptops. But an import would then meet old marks again, which is how words were hidden in YA3, so that needs its own attack.
Or the conversion could run in the child, as reading does.

Neither would have helped people's laptops, which convert in the same way, and would have sent three million Hides.

**Fix.** A laptop counts the hidden passages as it finds them, and builds no patch. Past 50,000 it converts nothing, and the marks go on hiding as they did in 1.1. The restore is then refused, as under any
mark on so many blocks, and `discard` gets past that. The server's peak is 232 MB.

**Test.** `TestAForgedOldVerdictDoesNotKillTheServer`, in `internal/e2e`.

# BR2: a forged late offer could do more than edits

**Found by** somebody attacking the fixes for SY1, SY3 and AC13.

**How it showed.** Three ways, each with a true ledger and at any time after a restore.

- With 10 MB of overlapping marks, the owner allocated 34 GB.
- One long mark was written anew on each of 6,000 paragraphs, and one commit took the manuscript past its limit of size.
- Each merge added a row to the ledger, with no bound. A laptop has an attested state for every commit that it has read.

**Cause.** A reading was bounded by the number of its marks, and not by their bytes. `takeRoom` expects one push, and so does not
weigh what it admits. The merge's member joined without `admitLaptop`.

**Fix.** `ReadWhole` gives up at 512 MiB of marks, which also guards the storing of bases. `admitMerge` weighs the edits and
counts the row. If a cut would make room, the laptop asks again. Otherwise it falls back by itself, and its pushes meet the usual limits.

**Tests.** `TestAMergeDoesNotSpellOutGigabytesOfMarks`, `TestAMergeDoesNotOverfillAManuscript`, `TestMergesDoNotFillTheLedger`.

**Cost.** A laptop that limits its marks does not fall back into a text with more than that, as with ten million marks.

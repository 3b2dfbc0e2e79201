# TC5: an expired version's text outlived `--erase-within`

**Found by** a tester of the core, on real processes.

**How it showed.** A version had expired, so it could be neither listed nor erased by its id. Its text was still in the store's files after four times `--erase-within`.

**Cause.** Expired versions were looked for once an hour, whatever that setting was.

**Fix.** They are looked for four times in each `--erase-within`. That leaves a quarter for the store's own sweep, and as much in case a partition changes hands.
Images, and what 1.0 has left of deleted manuscripts, are still swept hourly.

**Test.** `TestAnExpiredVersionIsErasedAsSoonAsDeletedTextIs`, in internal/api.

**Cost.** A small read for each manuscript that has versions, every five minutes by default. A manuscript whose versions keep expiring has them rewritten that often.

**Attacked.** A tester reran the case on real processes, and the text had left the files. Sweeps under load, or while a partition changes hands, were not tried.

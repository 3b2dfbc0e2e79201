# ST16: `stet serve` did not sync the directories that it made

**Found by** the outside reviewer of 1.0's store.

**How it showed.** strace showed no sync of the parents of `--data`.

**Cause.** They were made with `os.MkdirAll`.

**Fix.** `durable.MakeDir` makes them, also for secrets and `stet cluster`.

**Test.** `TestServeSyncsTheDirectoriesThatItMakes`.

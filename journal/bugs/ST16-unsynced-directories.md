# ST16: `stet serve` did not sync the directories that it made

**How it showed.** strace showed no sync of the parents of `--data`.

**Cause.** They were made with `os.MkdirAll`.

**Fix.** `durable.MakeDir` makes them, also for secrets and `stet cluster`.

**Test.** `TestServeSyncsTheDirectoriesThatItMakes`.

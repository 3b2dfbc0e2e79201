# KN103: a tab can show a text that no replica has had (open)

**Found by** the audit, once it demanded again that every reading of a tab matches a replay.

**How it shows.** `stetlab audit --web web --rate 20 --seed 9023`, on a busy machine, judged 1,121 readings. It stops judging them after 21 failures, and had that many.
Of the five that it printed, at least one was not a glance, so the looser check of 1.2 would have failed too. It reported no other broken promise, but it reached only one of the tabs' final readings.

**Cause.** Not known. [LS15](LS15-a-page-showed-half-of-an-edit.md)'s fix took away the partial updates, which were the one cause that had been traced. The judge may also lack some edit that laptops now write.

**Test.** That command, which fails. It takes ten minutes, and is not in CI.

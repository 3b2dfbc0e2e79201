# QP7: in a recovery, a leave stays refused after a backup (open)

**Found by** the fixer of the cluster, with the run `restore-leavers` of `make audit-calls`, which fails on it.

**How it showed.** `Leave` answered `not archived` for 35 s, across three backups. The documents say that it waits until the next one.

**Cause.** Not traced. It probably comes from X7's fix, by which the last writer keeps its copy until a backup has the edits.

**Fix.** None has been tried. X7's fix stays, since that bug lost saved edits.

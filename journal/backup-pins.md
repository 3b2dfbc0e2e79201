# A backup's pins, and testing a restore on real processes

**The problem.** [Recovery by adoption](recovery-by-adoption.md) is exact only if the backup that is restored holds a pin on
the newest cut that it has of each manuscript. A backup reads 100,000 manuscripts while they are being cut, it can fail at
any point, and only the machine that stores it knows when it is safe.

## Pinning what is read

| option | why not, or why |
| --- | --- |
| Have each owner pin and hand over its manuscript in one step | Exact at once, but every manuscript would pass through an owner's memory, on the cores that keystrokes need. Not built. |
| Pin all, then read all | A manuscript that is cut in between is in the backup at a cut that nobody pins. |
| Passes: write the manuscripts whose newest cut is pinned, pin the rest, and repeat with those | Chosen. The check is on the very bytes that go into the backup. A manuscript that has not been cut since the last backup costs no write. |

## Releasing the backup before

The first idea was to release each manuscript's old pin once the file was stored, and nothing more. Suppose that is
interrupted half-way, and the next backup begins and fails. It has replaced the pending pins that were left, so the old
backup pins half of the manuscripts and the new one the other half, and neither restores exactly. So confirming first
writes one record, that the backup is complete, and any later backup finishes that release before it takes a pin.
The same record lets only the later of two simultaneous backups succeed.

One gap is left. Between the file's appearing and that record, a crash leaves a whole backup whose pins the next one
will move. The command has then not reported success. Restoring such a file loses nothing, but laptops may fall back.

## What the pin costs

A backup's pin costs what an absent laptop's does. For the full-size manuscript, which is rewritten twice over in a day of
its made-up history, a day-old backup takes it from 168 to 242 kB, or from 1.02 to 1.46 times the floor. One that is a cut
old takes it to 184 kB (`go run ./bench/engine -marks history away`).

## The restore test

`make restores` loses every disk of a cluster under 2,000 edits a second, and checks all readings against the replay.

The hard part was the oracle. An edit names characters by their place at a cut, so the replay must know in which window
each edit belongs, and after a restore one edit can be heard of in three: in the lost log, on the restored backup, and
again after an adoption. The rule turned out to be short. Up to the furthest laptop's cut, the lost log is the history.
Everything else that is saved during the recovery belongs in the window after that cut. The service's own count of that
window must then equal the record's, which is what shows that nothing is logged twice.

It passed at its first run, which is a reason to distrust a test. So it was run against two broken builds. With backups
that take no pins, 2 of 10 manuscripts adopted a state, and it failed. With adoptions that forget newer edits, it reported
lost edits and fallbacks.

A full run had 252 manuscripts and 298,000 edits, with Chromium among the laptops. None was lost, and no reading was wrong.

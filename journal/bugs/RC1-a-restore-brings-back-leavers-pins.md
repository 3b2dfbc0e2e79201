# RC1: a restore brings back the pins of laptops that have left (still open)

**How it shows.** A laptop leaves after the backup, and no laptop that returns has read its Leave. After the restore it holds a
pin again, and is listed as not yet back. Nothing is lost, but the pin keeps tombstones until an operator retires it.

**Cause.** The Leave was only in the lost log, and the laptop has deleted all that it had of the manuscript.

**Why the service cannot mend it.** Take two histories with one backup. In the first, Ben leaves. In the second, he types a word
and stays offline for a year. The restored service, and every laptop that returns, hold the same bytes in both. In the second his
pin must stay, so it stays in the first.

**What is left to try.** Only the laptop knows. It could keep the name and key of each manuscript that it has left, and leave
again when it learns of a restore. That needs a new message, and keeps a trace of manuscripts that its user asked to be rid of. It
would not help if the laptop is gone too. It was not built.

**Tests.** `TestARestoreBringsBackNoPinOfALaptopThatHasLeft`, marked as expected to fail. The random restores retire such a pin,
but now only for a laptop that had left before the log was lost.

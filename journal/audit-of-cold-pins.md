# The audit of cold pins, suggestions and speed

**Question.** Do thin laptops keep the promises on real processes? And do the new level, threads, anchors and a faster commit path?

The auditor wrote none of the code that it checks.

## Showing that pins went cold

[The last audit](audit-of-the-archive.md) passed with cold pins allowed, but never looked whether one had gone cold. `--cold` now fails unless every kind of edit was logged
under a cold pin, and some follower had to fetch one, which only a thin laptop does. The archive also fails now, and half of the losses are aimed at a cut that folds cold edits in.
Adding that showed an error of the judge's: it took a shelved cut's stage for its time.

The search of the disks cannot see through the layers' coder. So erasure was checked by size, by hand. Three passages of 60 kB of noise were deleted: one that five cold pins had seen, one
that a cold laptop typed and deleted offline, and one that was typed and deleted during an outage. The book then took 36 kB, also during that outage, and its 44,000 live
characters need 33. The archive fell from 697 kB to 88, about two copies.

## Reading a tab at once

The last audit read a tab only after two round trips, which could hide a text that is wrong for a moment.

| option | |
| --- | --- |
| Ask the engine whether its last update left a passage out | The judge would trust what it checks |
| Allow one stretch too many | My guess at what a lagging tab shows, and wrong. Of 32 such readings only 9 were that. Others lacked a letter, or differed only in a format, as can follow if an edit was made on an older text than the engine's |
| **Exact once the tab is told that all is saved. Before that its own letters must be right, none may show twice, and four in five must be exact** | 334 of 366 were exact, on an overloaded machine. It is weaker than 1.1's rule only for the rest |

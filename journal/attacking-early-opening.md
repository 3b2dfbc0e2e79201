# Attacking early opening

**The problem.** [A long book now takes keys before its engine has loaded](opening-at-once.md). That must be exact, and its builder had left one case that was not, and one failed audit.
A tester who had written none of it read the code, and then attacked it in Chromium.

## The inexact case

If another tab's engine loaded and changed the book before an early page spoke, the page's pending keys took the paragraph fallback. A browser that restores several tabs can do that.

| option | verdict |
| --- | --- |
| Take out early keys, and keep the preview. | It is sure, but the first key then waited about twice as long in the marked book (0.54 of the best peer's time, against 0.24). |
| The page holds the engine's lock while it takes early keys. | A tab whose download of the engine fails, or which is frozen, would hold up all others. |
| After reading, the page checks that no engine is running. | Its own worker starts at about that time, so a slow page would often lose its early opening. |
| A waiting session for every open tab. | A frozen tab would keep each long book loaded. |
| **A waiting session for each tab that holds an "early" lock.** | Chosen. The tab gives up the lock once its early edits are on the disk. |

Only the last was built. The tab asks for its lock, and then whether an engine is running. If none is, every later engine finds the lock, and makes the session as it loads a book.
Two holes were left, which reading found:

- The page might read *after* such an engine has stored a later reading, for which there is no session. So a checkpoint names its engine's early tabs, and they do not use it.
- If that engine dies, the next has the session from the disk, but needs the page's text. It asked for that, and meanwhile closed the session as abandoned. It now keeps it until the page answers.

A page that is frozen, or kept for the Back button, with keys pending and its own engine, still sends its text when it wakes. Those keys take the fallback if the book has changed. That is so with or without early opening.

## Other findings

| finding | what was done |
| --- | --- |
| A damaged letter in a kept reading would be shown at every opening, since only its length was checked. | It has a CRC-32, which each patch extends. Checking 5.5 MB took 25 to 32 ms under Node on a busy machine. Opening was not timed again. |
| A laptop that stopped within two seconds of a cut forgot to pack the text anew. Deleted words then stayed in the reading until another cut. | The checkpoint has the reading's cut. |
| The crash test of early opening judged only the kept reading, and never the log. | It ends with an ordinary opening. |
| The trash's test counted on the service's list, which the service awaits for only a second. | It has the editor ask again, as a writer's return to the window does. |
| The trash erases neither the preview nor the reading. | Nothing. It leaves the laptop's own copy too, with its unsent edits. |
| Signing out erases both, but the engine runs until the page has gone, and might store another. | Nothing. It was not seen, the log with the same text stays in that database, and no page shows either to somebody who is signed out. |

## What held

- **Random openings:** 42, with the engine held back, and 306 actions: typing, Enter, bold, headings, Backspace, cut and paste, and undo. Nine had two early tabs, and a co-editor typed before most, with or without a cut.
  About half ended in a kill, nine of them with keys pending. No letter was lost or doubled, no opening lacked an acknowledged one, and the others ended as the replay, with no fallback.
- A comment that is posted before the engine arrives verified, on its words. Keys in a book that the service has deleted are kept, and removing that copy erases all that was kept of it and its comments.
- **Crowded cores:** nine of the new and changed test files ran three times each, four at a time beside eight busy loops on five cores. All passed.
- **`make crashes`,** at a smaller scale, passes: Go on 30 disks of 200, Node at 15 of 100, and Chromium at 5 of 20, with 30 early openings.

## The browser's audit

**The builder's run** said that an undo took away a co-editor's letter. A co-editor had deleted it. The typist's move, which crossed that deletion, saved it, and undoing the move deleted it again.
That is the documented rule, its code had not changed, and the checker was older. Now an undo may hide a letter that its writer has moved, with the weakest claim, and the letter counts as lost unless somebody else has deleted it.

**Seed 6507,** at `--rate 40` on five cores, had 335,112 acknowledged edits and 295 faults. No wait ran out, and nothing was lost. It **failed** on two rules:

- A tab's reading fitted no edits that it could have held. The checker was wrong. The tab had moved a passage to its own place, which is no edit and resolves at once, so the two edits before it were taken for acknowledged. Tabs make no such move now.
- A verdict hid one space elsewhere, which was due to go. That is the product, and is what is left of [YK7](bugs/YK7-a-verdict-hid-words-elsewhere.md).

**The same seed again,** with that checker, had 415,263 acknowledged edits and 421 faults, on cores that others shared (the machine's load was 270). It **failed** too, but only because three waits ran out:
two for more entries, and one for the tabs to settle, whose last came 3 s late. Every other rule held. Lack of processor time is the likely cause, but why three tabs took 90 s was not traced.
**So the browser's audit has no passing run with these changes.** It needs one on quiet cores.

**Not done.** The audit's pages still do not open early, and only Chromium was tried. The fixes of YK1, YK3, YK4 and YK5 were not attacked here.

# Telling a returning writer the truth

This replaces the search for moved copies in [while-you-were-away.md](while-you-were-away.md).

**The problem.** A move was a deletion and an insertion, so the report guessed which insertion was a moved copy: 12 characters had to match in just one place.
It offered to carry edits where nothing had moved (XG3), missed real moves (WB9, WB10), and with two moves carried a correction into a third paragraph.
Now that edits follow a move, the old report would have listed each one as a passage removed and another added, and lost its own places whenever text moved.

| how the report knows its places | |
| --- | --- |
| A patch that would take the changes back, transformed by every edit, as before | A move deletes the places in what it moves. Transforming with pairs is what the views rejected. |
| Positions, mapped through each change's pairs | It needs the pairs of every keystroke for as long as a report is undismissed. |
| **The characters' IDs** | Nothing is done for a change that the writer sees. Positions are worked out only to show or store it. Chosen. |

Comparing the IDs before and after a catch-up gives what went, came, came back and moved. Old reports on laptops' disks are converted as they are read.

**Merges to look at.** The engine's rules leave three cases that are worse than retyping was, all of them small deletions inside a moved passage, and one where deleted words
return. With typing in a deleted passage, that makes the four kinds in `web/internal/away/strays.go`. Listing *every* deletion in a moved passage was rejected: nearly all are plain corrections.

**Wrong guesses.**

- That the moved passage can be told from the two texts. When a paragraph changes places with a shorter one, the longest common order says that the shorter one moved, and a
  moved paragraph that was then deleted went unlisted. Any passage with new neighbours at both ends now counts. For *showing* a move either answer is true enough, so the shorter is quoted.
- That a deleted marker just after a seam means a bad join. Moving a sentence out of a paragraph also makes a seam before the next one. The block before must really be another.

**Not shown.** A format that others change within a passage that they also move can go unlisted, since formats are read from the plain patch. The passage is listed as moved.

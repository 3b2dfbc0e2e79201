# The audit of 1.4

**Question.** Do small edits, the trash, grafts and an overloaded API keep their promises on real processes, while nodes fail?

The auditor is a model, and wrote none of the code that it checks. It added [rows P1 to P22](../audit/promises.md#added-or-changed-in-14) to the list of promises.

## A judge for small edits and the trash

| option | |
| --- | --- |
| Add the calls to the old runs of `stetlab calls` | Their replay needs each edit's stamp, which the API does not give. And every one of their clients would have had to learn the trash |
| A search for a linear order, as for deleted names | A call with no answer may take effect at any later time, which excuses much, and most calls here are meant to get none at first |
| **Each writer has a field, and takes it through known states** | A text is then right or wrong by itself, with no search. It cannot see two writers change the same words, but for one counter |

[The runs of fields](../audit/calls.md#the-runs-of-fields) are the result. A quarter of all attempts give up after 20 ms, so that a repeat races with its original on another server.
Two guesses of the judge's were wrong. A laptop does get a notice in the trash. And `WaitSynced` gives the trash's refusal until the laptop has asked again, which took up to 25 s after the book was back.

It found one bug, in the first minute. A call that was refused for the trash got a plain 404, "there is no manuscript", if the book came back before the server looked for the reason.
A backend would have taken a living book for deleted. That is fixed.

## The runs

Every run is listed, and none was repeated with its seed. Three or four shared eight cores, which was too many: the browsers' runs and `--operate` fell minutes behind their own typing, and their waits of 90 s ran out.
The *second audit* is an older relative of `stetlab calls` with more clients, which is kept outside this repository.

| run | seed | commit | verdict |
| --- | --- | --- | --- |
| `calls fields -cold`, 40 s, a trial of the judge | 1410 | b36e64a2 | **Failed:** the plain 404, and the judge's two wrong guesses |
| `calls fields -cold`: 16 faults, 7,901 texts | 1411 | b36e64a2 | **Failed:** the plain 404, 27 times. Nothing else |
| `audit --cold --web`: 541 faults, 1.26 million edits, 1,055 grafts sent | 1403 | b36e64a2 | **Failed:** 12 waits ran out, and CK1. Every reading was the replay's, and nothing was lost |
| the second audit: `archive`, `restore` | 1401 | b36e64a2 | Passed |
| the second audit: `faults`, `thin`, `members`, `restore-leavers` | 1401 | b36e64a2 | **Failed,** by two errors of its judge. With those mended, the same records pass |
| `calls standard fields`: 21 faults, 9,124 texts, 2,179 calls refused as busy | 1412 | 259cc5fe | Passed |
| `audit`: 168 faults, 417,727 edits | 1404 | 259cc5fe | Passed |
| `audit --losses 4 --rate 60 --cold` | 1406 | 259cc5fe | Passed |
| `chaos --rounds 2`: 62 faults, 745,620 edits | 1408 | 259cc5fe | Passed. Its load ran late, so its times are invalid |
| `audit --recovery --web` | 1405 | 259cc5fe | **Failed, and not judged.** Four waits ran out, three of them for tabs, which did open and settle later. Time ran out while the record was being judged |
| `audit --operate` | 1407 | 259cc5fe | **Failed, and not judged.** Five waits for more entries ran out. It was stopped, to free its cores |
| `calls standard cold` | 1422 | a163603a | **Failed** for want of a place to plant four errors. No rule was broken |
| `calls standard fields-cold`: 22 faults, 8,159 texts | 1422 | a163603a | Passed |
| the second audit: `faults`, with the mended judge | 1421 | a163603a | Passed |
| `audit --web`: 331 faults, 695,692 edits | 7701 | 650e4685, the release | No wait ran out, and no rule was broken. Time ran out while the judge tested itself with planted errors, so there is **no final verdict** |
| `audit --operate` | 7702 | 650e4685 | **Not judged:** stopped after 13 minutes. One wait had run out, for a laptop's disk to work again |

Those last two had eight and six cores each, of which the host had just been taking a quarter. A second try at judging the recovery's record ran out of time too.
The other eight runs of `make audit-calls` were not made. The browsers' runs and `--operate` still need a pass on a quiet machine: that load alone made their waits run out is likely, but not shown.
`git log a163603a..` has the changes that no run has seen.

## What was traced

**CK1, the product's.** "A browser deleted a letter without being asked to." A co-editor had deleted the letter, and an offline tab's move had kept it. On its return the tab hid it again,
as `LookAtUndoneMoves` does after an undone move, though that tab never undoes. So only text that somebody had deleted goes. The likely cause is that the move was written as two slots in a row,
which `undoersOfMoves` takes for a move and its undo if the first shows nothing. There is no small case yet.

**"A mover's letter is lost", the judge's.** One writer deletes a paragraph that another has cut, undoes that, and redoes it. The undo showed nothing, since the cut still stood, so the judge did not count the redo as a deletion.
Now it does, until that writer's next undo. Two of the three records were traced step by step, and a second reader found the rule as strict.

**"A laptop could not leave", the judge's.** With no archive and an old backup, a leaver now keeps its copy. The rule of `stetlab calls` was copied, and the same reader confirmed that.

## What no run here covers

A crowd of laptops against an overloaded store; hourly versions, reverting and copies from a backup; early opening; and the trash across a restore. Their rows name the authors' own tests.
The runs of fields do not count grafts, so only `audit --cold` shows that those were met.

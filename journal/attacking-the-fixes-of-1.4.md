# Attacking the fixes of proxies, restores and moves

**The problem.** Earlier batches of such fixes caused dozens of regressions. So a model that wrote none of this one looked for what was right at 15405389, and is lost or wrong since.
It also read each test and checker whose assertions the batch had changed.

## The method

Each probe ran on both commits, and only the differences were read. That needs no judge of what is right, and it sorts old faults from new ones.

| probe | size | result |
| --- | --- | --- |
| Laws about undos, redos and second moves *after* a merge with a triple-clicked move | 11 laws, 600 histories each | Three regressions |
| Stories in Chromium: moves, lists, notes, deleted rows and columns, verdicts | 44, most with one order of return | Two more, and [YK1](bugs/YK1-first-words-stay-behind-after-enter.md), which is older |
| Two writers' edits in English, Chinese and a list, and a restore of each set of changes | 7,228 histories | See below |
| The new refusals, against the documents and examples of 1.3 and the clients' own calls | by reading | No documented call is refused, but for the 409 that the changelog names. One loss, in the new header |

## What was found

| fault | how often | now |
| --- | --- | --- |
| `Stet-Path: manuscripts/my book%2Fversions` made the deletion of a chapter erase the book's versions, with no proxy. Go drops all of a path's escapes if it lacks one. | always | Fixed |
| An undo left a heading on a paragraph that a co-editor had moved. It reset only the old marker. | 311 of 600, from 0 | Fixed: 0 |
| An undone correction at such a paragraph's start gave its word back torn: "woOh T" for "Oh Two". | 3 of 600, from 0 | Fixed: 0 |
| The mover's undo also took back a co-editor's move of that paragraph. | 1 of 600, from 0 | Fixed: 0 |
| A heading that was only suggested followed its words outright, and no rejection took it off. | always | Fixed |
| Rejecting a move took away the line that other suggested words shared, so those joined the paragraph above. | always | Fixed. If those words were accepted first, the break is still the move's, and goes with it. |
| One reader, as her own guest, could still add ten million revocations a month. | by reading | Fixed: 20,000 |

Four of them have one cause. A mend changes something on a writer's behalf, and that writer's undo or a verdict knows only the first change. The batch's own law ended at the merge.

**Restores.** One writer's edit could be restored alone in 6,936 histories, and in 6,896 before. It became so in 86, and stopped being so in 46. About half of those are a new paragraph just where a moved one was, which
nothing puts in order. In others a line with no words, such as `* * *`, was changed, and is now shown as deleted and typed again.
In one history a restore now doubles words: [YK2](bugs/YK2-a-short-half-is-restored-twice.md), since fixed. The probe flagged 29 more on both commits, where it found a word inside another, as "ran" in "rang".

**Seen, the same on both commits, and not traced.** Formats leave a trace in 6 of 600 histories in which two writers undo up to four of them. A price that is typed in a row, while a co-editor suggests and accepts its deletion,
comes back struck, in the first column.

**Not shown.** By reading, listing the pins now asks the owner of each book that a laptop has seen within six hours. So it loads those, and fails if one owner does not answer.
A probe with 40 books could not tell, since a restart loads them anyway.

## Wrong guesses

- A heading that survived *Reject all* looked like a lost suggestion. But that command is outright even with *Suggest* on. Only a pasted heading showed the fault.
- An undo seemed to miss a cut after a compaction. The machine was so busy that one typed word had become two steps.

## The changed tests

These verdicts are from reading.

| change | verdict |
| --- | --- |
| The test of GR12 bounds the making of links, where it wanted 205 withdrawals to leave 200 records | The old one could never pass, since no withdrawal may be refused. The new one was too weak, as it left out the sharer's guests. It has them now. |
| The player counts letters that an undo hides while a co-editor has hidden them (AU3) | As strict. It takes only the laptop's own letters, in an undo or a redo, and then demands that they stay away. As for those on the screen, it does not ask which step had brought them. |
| A check of moves takes any copy of a doubled letter for a neighbour (AU2, in an audit outside this repository) | As strict. With nothing doubled it is the same test, and a doubled letter fails the run by itself. |
| Fourteen marks of known bugs are gone | Stricter, with the same assertions. The one of links tries both orders now. |
| Mocks of the service send `Stet-Api`. The audit and a few tests send no body or parameter that a call does not take | As strict. A gateway's page still lacks the header. |
| The laptop that plays release 1.1 never converts its verdicts | As strict. It did so only by accident, after a stall. |
| The test of the browser with 60 books, and that of the shards' meeting, are in other files | The first is the same line for line. The second also checks the error's advice. |
| The tests of upgrades include 1.3, and the load's test has presence. A test of long marks is no longer skipped when short | Stricter. |
| The script of RG2 is gone | A test of the backup stands for it. |

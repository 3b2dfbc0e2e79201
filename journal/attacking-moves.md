# Attacking moves, Hides and Keeps

## The problem

Until now the [replay](../replay/) was the only judge. That is not enough for moves. In a book that was restructured by retyping, every reading matched
the replay, and 0 of 163 offline edits ended in the right place. A merge can be consistent and still wrong.

## Three judges

| judge | what it knows | what it can find |
| --- | --- | --- |
| The replay | The rules, with no compaction, pins or unsent edits | Any reading that depends on what a cut has dropped, or on who reads |
| The letters (`internal/lab/player/letters_test.go`) | Which letters each writer had on the screen, and what they did to them. It knows no names | A letter that is lost or doubled, even if the engine and the replay agree |
| The writers' model (`internal/lab/book/restructured.go`) | A list of sentences, which the editor reorders and each author corrects | An edit in the wrong place |

The replay was first checked against the design's own model, on 4,000 of that one's random histories, half of them with a forger. Then the engine changed
the rules, to bound what they cost, and the replay followed its description of each change and not its code.

The replay judges a reader who holds only some edits. So it stores no "hidden" or "erased" for a character. It keeps each character's Hides and Keeps, and works
both out for each reader. Only the numbering of a cut, which is the same for all, is stored.

## The restructured book

600,000 characters have 750 moves and 200 deletions that are undone up to three cuts later. For each, one of ten absent laptops corrects, formats or comments on words
in that passage. **All 950 edits end in the right place,** on all eleven laptops. The book takes 130,078 bytes at first and 141,597 after 318 cuts, which is 1.089 times as many.
That includes the authors' own marks, and their rows in the ledger.

    go test ./internal/lab/player -run Restructured -v -scale 1

The model leaves out what has no one right answer. No two authors edit one sentence, and none types exactly at a passage's edge. A sentence takes the space
*before* it along. If it took the one after it, a correction that deletes its first word and then types would stay behind, as typing before a sentence does.

## The long runs

| what | how many | on which code |
| --- | --: | --- |
| random histories with moves, undos, verdicts and forgers, under the pinned policy | 435,000 | as it changed; 25,000 on the last. Each 100,000 have about 580,000 moves, 450,000 Hides and 19,000 mended ties |
| disasters, exact restores and restores of an older backup, under all three policies | 2,500 each | before the last change to mending |
| the simulator | 3,200 seeds | early. One failed, by a check of ours that expected erasure on time from a file that had gone back in time |

The aim was a million. They take about four core-hours, which a shared machine did not have; `make histories` plays them.

## Would the tests notice?

Fourteen faults were planted in the engine, one at a time. The table has the first random history that caught each, and whether a scenario did.

| fault | first seed | scenarios |
| --- | --: | --- |
| A move as large as a Hide loses to it | 7 | yes |
| A Hide has seen the Keeps of its own window | 7 | yes |
| The last Keep that a Hide lists counts as unseen | 1 | yes |
| One writer's Hide stands for another's | 7 | |
| A writer's Keep replaces its last, whatever their claims | 250 | |
| A cut forgets Keeps that no Hide can list | 30 | yes |
| A cut forgets too soon who wrote a Keep | 58 | |
| A cut keeps one alias of a character | 105 | |
| Two lapses are joined without the older one's start | 69 | |
| Keeps are forgotten for the pin under which the character was typed | 41 | |
| A move does not release a slot that was freed from a cycle | 480 | |
| A move takes every slot in its passage | 6 | |
| The last slot of a cycle is freed, not the first | 29 | yes |
| A slot goes before hidden text | none in 3,000 | yes |

The last is consistent, and loses no letter. Only a test that knows what the writer meant can see it.

## What they found

- **A forged Keep crashed every laptop that watched the text.** Its second span split a run that its first had brought back, and the patch was read from the
  old run. It took one history in about 400. The story is `a-keep-names-a-character-twice.txt`.
- **The same move came out in two ways,** because the order of its releases depended on which tombstones were kept. That did no harm, and showed once in 5,000 histories, only
  because each is played under three policies.
- **The fallback retyped a paragraph whose deletion had been undone.** It added up patches, in which an undo is an insertion. No judge objected, since a fallback may double a
  paragraph; it showed on reading a story. It now follows each character. A *move* is still made again as a deletion and a copy.

They missed one. A mend that took hidden text along scrambled a later paste ([mending ties](mending-ties.md)). That is consistent and loses no letter, and the restructured book has no ties.
Random moves in the editor found it, since they demand that the letters keep the mover's order.

A wrong guess: forged names that were drawn as for other edits were seldom all valid in one edit, and only 149 forgeries in 1,000 histories took effect. Most now use small numbers, which tripled that.

## What closing costs (XE1)

Hidden text closes after a while, whoever is away, and an undo then types a copy. Offline edits to the original stay beside that.

| a cut comes every | 10 s | 1 min | 2.5 min | 10 min |
| --- | --- | --- | --- | --- |
| an undo is exact for | 10 to 13 min | 12 to 16 min | 15 to 20 min | 31 to 40 min |

Before that no undo is a copy, and after it every one is. A laptop that is offline takes no cuts, so its own undos stay exact. How often people undo so late, in a passage that an absent co-editor
has edited, was not measured.

A move cannot name closed text, so a word that is kept after its closing goes with its stored neighbour. In 40 words with up to seven moves, 47 of 2,000 such words lost both their neighbours. None did before the closing.

    go test ./internal/lab/player -run 'TenMinutes|Stray' -v -histories 2000

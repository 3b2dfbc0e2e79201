# Salvage by name

> **Replaced.** Salvage is gone: ef7d407 is the last commit that has it. [Adoption](recovery-by-adoption.md) and
> [the paragraph fallback](paragraph-fallback.md) took its place.

**The problem.** After a restore, [salvage by comparing texts](backup.md) lost a character now and then. Three rounds of
rules had brought that to one in several million, and each rule was added for a history or two that had failed. The first 100
new seeds of the next day lost another (700008). A new test, in which a newcomer rewrites the restored text before anybody
is back, lost 1 in 18,000. The cause was always the same: equal characters were taken for one another.

## The options

| option | what it showed | kept |
| --- | --- | --- |
| Never forget a live character's stamp, so that each has a name for life | `make sizes` ends at 328 kB and not 170 kB, which is 1.35 × the floor. It was a one-line trial in `compactor.keep`, not committed | no |
| A backup pins the live cluster | Exact for the last few backups, but each costs what an absent laptop does, and a backup would need the owners' help | not built |
| Each laptop keeps the numberings of its old pins | Work at every cut on every laptop, and still a guess for whoever joined or was away at the time of the backup | not built |
| **A salvage logs its own names as aliases** | below | yes |

What makes aliases enough is something that pins already give. Of any two laptops of one lost log, the one that read further
still keeps the other's pin. So if the first to return logs what each of its pins calls each character, every later one finds
its own exactly. Only the backup has no such pin. That leaves one comparison for each lost log, of one laptop with the backup,
and whatever alignment it finds gives that laptop's text. `stet restore` also keeps the backup's names, so that what is typed
afterwards is never taken for old text.

Aliases are carried from cut to cut beside the text, so the engine knows nothing of them, and they keep no cut pinned. They
replaced notes, veils, layers, seams, kept stamps and the stored pasts of a salvage. The code is about as long as it was.

## The results

`go test ./internal/player -run RestoresOf -restores 200 -first-restore 800000 -v`, where the store goes back unawares. Coins are
text of two letters, which no comparison can align. The extra characters are deleted ones that returned, or added spaces.

| | characters | before (de23617): missing / extra | after (de4fd7d): missing / extra |
| --- | --: | --: | --: |
| five laptops, up to four restores: Chinese | 650,000 | 0 / 4,722 | 0 / 20 |
| scraps | 530,000 | 0 / 12,007 | 0 / 309 |
| coins | 530,000 | 0 / 11,819 | 0 / 32 |
| a newcomer rewrites first: Chinese | 359,000 | **20** / 2,602 | 0 / 5,914 |
| scraps | 279,000 | **16** / 3,756 | 0 / 4,618 |
| coins | 275,000 | **106** / 2,450 | 0 / 4,505 |

`go test ./internal/player -run '^$' -bench Restore -benchtime 1x`: a book of 600,000 characters, with so many changes since the
backup. Three runs of each, in turn, on an idle machine, at de23617 and 1597903.

| | 1,000 changes: before | after | 20,000: before | after |
| --- | --- | --- | --- | --- |
| the first laptop, ms | 1,754, 1,503, 1,408 | 890, 990, 991 | 1,675, 1,825, 1,677 | 849, 923, 1,091 |
| the second, ms | 1,702, 1,590, 1,615 | 678, 712, 750 | 1,822, 1,923, 1,845 | 995, 888, 1,059 |
| a later cut, ms | 191, 175, 196 | 187, 177, 175 | 233, 249, 222 | 211, 187, 260 |
| stored afterwards, kB | 188 | **198** | 233 | **341** |

**The cost is storage**, for 30 days after a restore. Without compression it was 234 and 696 kB. It also changed the stored format.

## What went wrong on the way

- **One comparison still lost text** if somebody deleted from the restored text meanwhile: 12 of 900,000 in Chinese, and 304 of 690,000
  coins. The laptop had rewritten a passage, a few characters of the old one were left to stand for new ones, and the deletion took
  those. Now a match within 16 characters of a change is replaced by a copy (296bc8d), which lost none of 9 million. **More deleted
  text returns for it**: 6,636 characters in the Chinese became about 15,000, and a test of had-by-both texts returns 37% of deleted words, not 14%.
- I exempted words that each text has once. That lost 3 in 2 million, where a new word was by chance an old one, so it went.
- I then guessed that the rest were words typed again just as they were, and wrote a check to excuse those. It explained none. The
  causes were that exemption and a weak match (92291f5), and the excuse was never committed.
- **Replacing a character looks like deleting it.** After a second restore, one side's copy was left out as "had", while its
  record of the replacement deleted the original. The simulator found three such seeds in 26,000. My first cure was for the mirror
  image, and changed nothing. A deletion by a guess is now marked, and proves nothing (7569b1f, 9b746bf).
- Copies from two lost logs that share no pin can be in different orders. I tried to search for them only between uncopied
  text, and then only within recorded gaps. Each still doubled a word in 7 of 24,000 simulated seeds. They are now sought anywhere, by what each text has once.
- A laptop that leaves can send an edit to both logs, and no pin then keeps its stamp. A log that forks within a window
  shares that window's pin but not its stamps. Both doubled a word. Such a seed passes after any change of a message's size, so each cure was
  checked on the commit at which it failed.
- A ledger keeps 16 terms. A laptop further ahead than that could not tell that its log had passed through the backup, and so remade no
  deletion. That was so before, too. Laptops now remember 400.

## What an attack found

A reviewer who had written none of it played [less orderly restores](audits.md#an-attack-on-salvage-by-names), and found that a
character which both sides had deleted could delete a live copy, and that hostile aliases cost far too much. Two writers' equal characters
were also still kept once, in 10 of 12,000 histories. That is a choice between losing and doubling, and I had it wrong for copies:

| a match with a copy counts if it is | histories that lose a character | extra characters |
| --- | --: | --: |
| any that a comparison trusts (6d0ef34) | 10 of 12,000 | 1,002 |
| 16 characters, a rare word, or two Han characters that each text has once | 3 of 6,000 | 675 |
| the same, with three Han characters | 3 of 12,000 | 1,401 |
| 16 characters, or a rare word of an alphabet | **0** of 12,000 | 1,745 |

These are the seeds that I chose the rule on; the figures above are from others. A retired laptop's deletions got the same caution.
One cure of mine for a doubled word made 87 of 6,000 histories lose a character, and only that test showed it.

The eighth audit then found two more such histories in 6,000 new ones, through exceptions that I had kept for short matches. Copies now have none.
It also caught a cure of mine for lost formats that put an old link back over a newer one; only marks under a later cut are now made again.

## What is left

**Deleted text that returns with a later laptop**, which `make audit-restore` sees in most runs and no deterministic test does. The old salvage
left out whatever a claim covered; this one wants a name for each character, and something leaves a few without. That is a guess. It is the next thing to trace.

**Formats.** They are still merged by the laptop's own log where that reaches, and otherwise mostly added. A salvage, and a Restore, could log
each format as one more space of aliases, which would give every later laptop its base. That was not built, and for 250,000 marks it would be large.

[operating.md](../docs/guarantees.md#restores-and-the-fallback) lists it. Two histories can end in the same texts and deserve different
answers, so without names for life some of it cannot be avoided.

# Backup and restore

> **Partly replaced.** How a backup is read and restored still holds. Salvage gave way to [adoption](recovery-by-adoption.md) and [the paragraph fallback](paragraph-fallback.md), and backups now [hold pins](backup-pins.md).

**The problem.** A manuscript is in two places that both move: its file, and the end of its partition's log. Flushes,
cuts and trims go on while a backup reads them.

**What was built.** Read every partition's log first, and only then the files. An entry leaves a log only once it is in
its file, so nothing saved before the start can be missed, and the backup needs no lock and no help from the owners.
Asking each owner to flush first was considered and not built: it would load 100,000 idle manuscripts, and would not
work with the servers stopped, which is how a cluster grows. Copying the stores' directories was ruled out because it
cannot change the layout.

Restoring keeps no record of its progress. Its appends depend only on the backup, and the store treats a repeated append
as the same one, so running it again is the whole of resuming. It holds the layout log meanwhile, which is what keeps
servers out. It also notes in the partitions' logs each manuscript that has deleted text, or nobody would ever cut those
that are not opened again.

**The test was too weak at first.** `TestABackupHoldsEveryEditSavedBeforeIt` caught a planted backup that read only the
files, but not one that read the logs after the files: it delayed every read, so the files were always flushed in time.
Letting the first few reads through did not help. Reading each file at once and delivering it late catches both.

**At size.** 100,000 manuscripts (118 MB) made by `stet load --stored 100000 --docs 300 --laptops 900 --rate 2000`, on 3
store processes. One run each, on a shared machine with a load average from 60 to 600, so the times are rough.

| | time |
| --- | --- |
| backup, 8 reads in flight, begun under that load; the store's leader and a server killed during it | 114 s |
| backup of the restored cluster, idle, 32 in flight | 14 s |
| restore into 24 partitions: killed once, then run again with a store node killed during it | 12 s for the second run |
| restore into one node, which syncs each append (load average up to 600) | 5 to 7 minutes |
| `stet list`, 16 reads in flight | 161 s |
| `stet retire --everywhere`, the same, just after | 21 s |
| `stet list` of the restored cluster, 64 in flight | 8.5 s |

The slow list was not explained: pages of 1,000 took 0.12 to 0.26 s soon after, so it was probably the machine.
A list reads each file's head to learn whether it is deleted; an index would avoid that.

**Laptops that are ahead** (`-run Ahead`): four laptops stop at different distances from the backup and return together or
in turn, with and without cuts on either side.

| salvage | histories that failed | how |
| --- | --- | --- |
| the first, by comparing three texts | most of those looked at | words doubled, and run together |
| by the laptop's own history (ea0fdf8, 6464d73) | 40 of 200 | words run together; one doubled when laptops returned at once |
| after 0a61812 and 832ce4d | 1 of 1,200 | bold lost on a word that two salvages had put in another order |
| formatting follows such words | 0 of 240, that one included | |

Deleted words that came back, in the run of 1,200: 0 to 1% if no cut was lost, 14 to 20% if some were, and 45 to 48% if
the restored cluster had also been cut again, so that nobody had the text of the backup to compare with.

From here to "Beside this" is the history of a salvage that compared texts. [Salvage by name](salvage-by-name.md) has replaced it, and
the files named here are at de23617.

## Deleted words that came back

With no base, a comparison could only add. That revived words in three ways: the restored text had one that the lost
branch had deleted; an earlier salvage had copied one that a later laptop saw deleted; or the laptop added one that had
been deleted since the restore. Keeping the base would mean keeping deleted text, which we promise to erase. But a base
is more than is needed. It is enough to know which live characters the other side has had, and pins know that:

- The restored text keeps the returning laptop's pin, so it knows which characters are older, and the stamps of that
  window. The laptop's ledger says which of those stamps it had read.
- The laptop's text keeps the pins of those who stopped before it. A claim now gives each writer's last stamp.
- A salvage's claim says which of its edits copy the lost log, and cuts keep those stamps while an older pin is held.
  That costs up to four more kept cuts, only after a restore. Its bytes were not measured.

`go test ./internal/backup -run Ahead -seeds 150 -v`, returning together / in turn. The test now asserts the bounds.

| | before (28889c4) | now (ae42b42) | bound |
| --- | --- | --- | --- |
| no cut lost | 0 / 0.1% | 0 / 0% | 1% |
| the same, and the restored cluster is cut | 0 / 0.5% | 0.04 / 0% | 1% |
| cuts lost | 15.5 / 11.9% | 1.0 / 0.8% | 2% |
| cuts on both sides | 44.5 / 42.7% | 1.9 / 1.6% | 3% |
| cuts lost, and no laptop stopped near the backup | 19.0 / 15.8% | 0.8 / 0.8% | 2% |
| the same, with cuts on both sides | 47.0 / 43.9% | 2.5 / 2.5% | 3% |

Without the kept stamps (63fc944), returning in turn with cuts on both sides still gave 6.2%.

**My first version lost words, and neither this test nor the simulator could see it**, since their words are unique.
Where words repeat, a surviving word can be aligned with the wrong twin. It is then deleted from one text as gone, and
left out of the other as had. `go test ./delta -run LosesNo -texts 120000 -v` has such words, and pastes from near by.

| a passage is added after all if | texts that lose a word | deleted words that return |
| --- | --- | --- |
| it shares a phrase with a deleted one, or a word if either is short (a060463; no pastes yet) | at least 4 of 60,000 | 21% |
| it shares any word with one near by, or new text near by has such a word | 6 of 120,000 | 13% |
| the first of those, or aligning only the old text finds one of its words | 7 of 120,000 | 13% |
| any of these (ae42b42) | 0 of 120,000, and 0 of 240,000 new ones | 14% |

Those texts are short and heavily edited. In one of 120,000 words, with 330 or 3,300 deletions, 6 to 8% returned where
all had before, and comparing took 0.8 to 1.1 s where it had taken 0.7 to 0.8. The rule is tested, not proved. One that can be
proved would add any passage that shares a word with any deleted one, which in prose is nearly all; it was not built.

**What still comes back.**

- Words beside one that the other side deleted. They might be one word that has lost letters. Without this rule the 1.5%
  of that time was 0.5%, but a letter could be lost.
- A word that was deleted on the restored cluster, if that has been cut and no pin in the laptop's text is near the
  backup. The restored text's tombstones give only lengths, and "cat" may have become "dog". Each laptop would have to
  store the age of every character for ever. That was not built. The test has only a few such words.
- Text that was typed between a laptop's pin and the backup, if no other pin tells it from newer text.
- A laptop's own words, under a claim that it [cannot check](review.md).
- Removed formats: with no base, a comparison still only adds those.

## Words that repeat, end to end

A reviewer played the same returns with phrases from a vocabulary of 3,000 words, and counted each word at the end
(`go test ./internal/backup -run Prose -seeds 40 -v`). With no cut lost, none was missing. With cuts lost some were, and had
been before today's changes. Giving each word a mark of its own showed two causes. Both sides had typed the same word in
one gap, and it was taken for one. Or one side's "w15" was taken for the unfinished start of the other's "w150".

| of 85,000 words | missing | extra, mostly deleted ones that came back |
| --- | --: | --: |
| at 28889c4 | 37 | 2,042 |
| with deletions remade and notes | 41 | 468 |
| a short word is not matched with part of a longer one | 45 | 472 |
| nor with its twin at the end of a match, unless origins say that both had it (`delta/twins.go`) | 15, and 12 in a second run | 481, and 553 |

Runs of the same seeds differ, as laptops race, so the third row shows no gain; its three cases are in
`TestRestoreDeletesWithoutABaseOnlyWhatWasSeen`. The rule left alone longer words, two
words in a row, and comparisons that know no origins. The counts are a lower bound, since a word that came back can hide one that is missing.

## Comparing only what can be the same

Each word in that test now has a link of its own, and I printed the comparison in which each missing one went. The count
had been too low: a word that two laptops deleted was counted as two deletions, which hid a loss.

| cause | remedy |
| --- | --- |
| Nearly all: a word was matched with one that the laptop never had, typed after the restore or copied from another's unsent edits. | Such text is veiled before any comparison, so it is neither matched nor deleted (`protocol/kin.go`, `delta/veil.go`). |
| Text typed within a copy is under the copy's note, and passed for it. | The note has the stamp of the copy's last edit. |
| A word typed after the backup was taken for an equal, older one that had been deleted. | The laptop's newer text is veiled when finding what it deleted. |
| Both sides deleted "the cat " from "the cat the dog", and the second deletion took the other "the". | A deletion spares a word whose match may be its twin. |
| A comparison deleted the wrong one of "very very", and another laptop's exact deletion then took the right one. | Both go, and one is added again. |
| A word that a salvage had put elsewhere was deleted from one text and left out of the other. | Doubt reaches across all of a gap that a salvage filled. |
| The alignments of the three texts disagreed about which of two equal words was old. | An old word is added if a new one near by has taken its match. |

Veiling needed no new stored fact but that stamp. It takes 0.3 s on 578,000 characters, beside 0.9 s for the comparison.

`go test ./internal/backup -run Prose -seeds N -v`, which now fails on any missing word:

| | seeds | words | missing | extra, per 1,000 |
| --- | --- | --: | --: | --: |
| before (eee929e) | 0 to 99 | 371,596 | 47 | 3.0 |
| all of those remedies | 0 to 399, which I had used to find the causes | 1,485,042 | 0 | 2.4 |
| the same, with `far` set and cuts lost | 0 to 199 | 622,397 | 0 | 3.1 |
| the same | 1000 to 1599, new | 2,227,760 | **1** | 2.4 |
| twins are also sought beside matches that are not trusted | 2000 to 2499, new | 1,854,469 | **0** | 2.4 |

That one was seed 1521, which lost its word in 16 of 40 runs before the last change, and in none of 40 after.

Deleted words that return (`-run Ahead/together -seeds 150`) are at most 2.5%, within the same bounds. The simulator passes
`-rollbacks -seeds 60000` and `-dense -seeds 10000`.

**What is left.** This is tested, not proved, and a word that came back can still hide one that is missing.

- Unsent deletions find their places by text, and what another laptop has brought back from further on in the lost log is
  not veiled. If that laptop saw a word deleted and an equal one typed in its place, the new one is deleted.
- Of two equal words near each other the wrong one can be taken for the deleted one. The count is right, but not the place.
- Where cuts have forgotten the stamps, newer text may be an edit that both logs got. It is veiled unless it shares a
  rare word or 16 characters with the laptop's. So such a passage that two writers both typed is kept once, and a shorter
  edit that both logs got is doubled. If the restored log has some of the laptop's own unsent edits, no such text is veiled.
- Age is known only as finely as pins keep it. Text from between the backup and the next kept cut is not veiled.

## Scraps that were doubled

The [fifth audit](audits.md#the-fifth-audit-backups-and-restores) saw words of three unique Han characters doubled, in
about one run of several. `go test ./internal/player -run RestoresOf -restores N -v` types in the same way, with no network, and
doubles one in 1 or 2 histories of 100. It also types made-up Chinese, whose words and characters repeat as a language's do.
I printed each comparison that doubled something.

| cause | remedy (`delta/scraps.go`) |
| --- | --- |
| A short match between rewritten text is taken for chance unless it has a rare word, and each Han character was a word too short to be rare. | A run that says as much as five letters can be rare. A Han character counts as three. |
| For the same reason, such a word was not found where another salvage had put it. | The same. |
| When one common word of a passage was in doubt, all of the passage was added, even words that stamps show theirs has had. | Such a word is not added if each text has it once, and theirs keeps it. That needs no alignment. |

Stamps alone could not have done it. In many cases both texts held copies, made by different salvages, of text newer than the base.

**My first version lost more text.** It made such runs rare everywhere, and so also deleted on their evidence. Of 200 histories of each kind:

| rare runs count | Chinese: missing, of 660,000 | extra | scraps: unique characters ever doubled |
| --- | --: | --: | --: |
| nowhere, and no other change | 3 | 10,198 | 25 |
| everywhere | **28** | 2,199 | 2 |
| in what to add, and in comparing the base with mine | **16** | 5,560 | 2 |
| in what to add, and in placing deletions | **11** | 7,014 | 3 |
| only in what to add, with three Han characters to a run | 3 | 10,194 | 9 |
| only in what to add, with two (efe3297) | 3 | 10,216 | 3 |

The extra characters are mostly deleted ones that came back. They can hide missing ones, so part of that rise may only have been
uncovered. But a loss is worse than a return, so runs count only in what to add. The other variants were not committed.

The test also lost a unique character, before the change too. A delivered word is added after all if the base's equal one is
about to be deleted, but the list of those left out Han characters.

| on new seeds | before | efe3297 |
| --- | --- | --- |
| scraps, 20000 to 22999: histories with a doubled word | 34 | **0** |
| unique characters ever doubled, and lost | 370, 0 | 17, 0 |
| common characters missing, of 7.9 million | 9 | 8 |
| Chinese, 10000 to 10499: missing, of 1.6 million | 17 | **17** |
| extra | 24,495 | 24,517 |

`-run Prose -seeds 300`, with the seeds moved to start at 8000, misses none of 1,111,753 words. Deleted words that return
(`-run BringBack -seeds 150`) are at most 2.5%. The simulator passes `-rollbacks -seeds 60000 -from 2000001` and
`-dense -seeds 10000 -from 3000001`. Comparing 600,000 Han characters takes 3.4 to 3.9 s, and took 3.5.

**What is left.** A single character, or a common word, can still be doubled. And characters still go missing. In the four
cases that I followed to the end, one vanished when a laptop from before the backup returned and merged its deletions exactly.
It seems that a salvage had kept an old character, deleted on the lost branch, in place of a new and equal one, and that laptop had deleted the
old one too. In another, a remade deletion took an equal character. To forbid matches between old and new text would double
what salvages have copied, since copies count as new. That was not tried then.

## Characters that went missing

Each character in that test has a link of its own, so I printed every comparison that dropped one of the 17 that were
missing from the Chinese, or moved its link to another character. None was a mistake in the counting. The 8 of the scraps were not traced.

| cause | of 17 | remedy (1f69b07) |
| --- | --: | --- |
| Comparing the base with mine took a deleted old character for an equal one that was typed or kept near by. Somebody then deleted the old one. | 15 | names |
| A remade deletion took an equal character. | 2 | names; and where there are none, a deletion that is unsure deletes nothing |

**Names.** A laptop from before the backup can delete only what its pin names, and that pin is in both logs. So a salvage
now calls each character what an edit under the newest such pin would: its number, or a stamp that both logs got
(`protocol/names.go`, `delta/names.go`). Words whose names differ are unmatched, and those with the same are matched. Nothing new is stored or sent.

**Without names** a deletion spares a short match of common words between rewritten text, a word with a kept twin in the gap beside it,
and one of up to three letters beside the other side's insertion. Two Han characters that theirs is not known to have been
given are not matched between two different passages. I added each of these for one or two histories that I had read.

| Chinese, 500 histories from 10000 | missing, of 1.6 million | extra |
| --- | --: | --: |
| before | 17 | 24,517 |
| names only unmatch | 2 | 34,354 |
| they match too, and unsure deletions are spared | 1 | 10,467 |
| 1f69b07 | 0 | 12,252 |

The steps between were not committed. One of them lost none of 2.3 million new characters, and a later one 3 of 3.3 million, so a run of that size proves little.
Two stories caught rules that were too wide: one kept a deleted "lazy" beside a new "very", and one doubled spaces.

| `-run RestoresOf`, on seeds that no version had met | characters | missing | extra, per 1,000 (before) | unique ones ever doubled (before) |
| --- | --: | --: | --- | --- |
| Chinese, 1,000 from 100000 and 700 from 200000 | 5,597,085 | **1** | 7.5 (15.0) | |
| scraps, 3,000 from 110000 | 7,906,767 | **1** | 22.9 (29.7) | 13 (17), and no word |

The figures in brackets are from the earlier seeds. `-run 'Prose|BringBack|Ahead' -seeds 150` misses none of 557,588 words, and at most 2.5% of deleted
words return. The simulator passes `-rollbacks -seeds 20000 -from 5000001` and `-dense -seeds 5000 -from 6000001`, and 20,000 random
disasters pass. One salvage of 598,000 Han characters took 4.0 s, and had taken 3.7.

The sixth audit's findings 27 and 28 were dealt with in the same change. Doubt about a word that both sides changed now reaches across
the signs, and the few Han characters, that were typed into it. And if the restored text has forgotten its age, short runs of Han
characters are not matched between two different passages.

One more rule was too wide, which only a browser test showed: it spared a deletion in a short match at the text's end. That uncovered an older fault, by which
a deletion that deleted nothing put a space into an earlier word. f502a49 mends both. On it `make sim` and all 100,000 disasters pass, and the 500 histories above still miss nothing.

**What is left** is in text with no names: copies, and what is newer than the pin. The test allows no missing character, so these seeds fail.

- Chinese, 200074: a laptop deleted a character; further on in the lost log, another had an equal one in its place. The texts
  cannot show that. A copy would have to keep the name of its original, which changes what is stored.
- Scraps, 110563: a copied line break was taken for another laptop's copy of a different one, two characters away.
- With no pin on the restored cluster, what two passages at one place both start or end with looks like old text, and is kept once.
  The restored cluster would have to keep the backup's cut for a time. That was not built.

## Beside this

**Hostile Markdown** turned up beside this: the parser took 10 s on 100 kB of `_a* `, since it is quadratic within a
paragraph. It is now metered through its own hooks, and the slowest 1 MB input that we found is refused after 10 s.

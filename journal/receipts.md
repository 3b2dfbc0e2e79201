# An import is one commit, with its receipt in the log

**Question.** How is an import made exactly once, through crashes, restores and adoptions?

## The problem

An import was a stream of ordinary pushes, and its record lay apart from the text, among the versions. That record was a set of
hashed tuples, with 15 kinds of fact. What had become of an import was then inferred from the ledger's rows, which are forgotten
after 128 leavers. Half-made imports needed their steps stored and retraced, and [a queue in the ledger](imports-take-turns.md) kept
two from doubling a text. Five known issues had this one root: HV4, WG1, XD5, TT4 and YA1. Each fix had added a fact.

## What was chosen

The import's edits and its **receipt** are one entry of the log. The ledger keeps receipts, so they travel with every state: to laptops,
into backups, and back through an adoption. A merge by paragraphs logs the receipts of the state that it merges. All else that is
known of a file is one typed record, `versions.File`. It is stored first, and is true only if the ledger has the receipt that it names.
So nothing is written after the commit, and no crash can come between two things that must agree.

| | option | why or why not |
| --- | --- | --- |
| 1 | Several entries in one commit, the last of them the receipt | The first plan. A position can lie between entries, so files, answers, MACs and relogging would each need a rule about it. |
| 2 | **One entry** | No position lies within it, so none of those needed any change. An Adopt had shown that long entries work. |
| 3 | Parts that are logged as they come, and count once the last is there | No long commit. But every replica would hold unapplied edits across cuts. Not built. |

Only one import can follow a given count of imports, so the loser of a race is planned again. That replaced the queue: a dead import
held up the next for 10 s, and now holds up nobody. A server still lets its own imports of one manuscript take turns, only to save work.

**Comments are a second commit,** since they are another manuscript. The text goes first, or an import that was refused when it was
planned again would have left its comments behind. A repeat makes the second commit if it is missing.

**A hostile writer** gets whole pushes of 1 MiB, one at a time, counted against its subject, and dropped if the parts stop. Only the API's own
laptop may send 64 MiB, or a receipt, and the API bounds how many of those are under way.

## What a huge import costs its partition

`bench/import_delay.py`: three stores and one partition on one machine. These are three runs of each build, in turn, with the machine's 32 cores at a load
of 55 to 75 from other work. The wait is that of a call about another manuscript, which needs a commit as a keystroke does.

| import | seconds, before | now | longest wait in ms, before | now |
| --- | --: | --: | --: | --: |
| 2 million new characters | 0.5 to 0.8 | 0.6 | 21 to 60 | 64 to 100 |
| every fifth word of those changed | 2.8 to 3.4 | 3.2 to 3.3 | 21 to 23 | 124 to 180 |
| 16 million new characters, the most allowed | 3.6 to 4.2 | 4.1 to 4.6 | 40 to 96 | 323 to 411 |

The median wait stayed at 5 to 9 ms. So each such import stalls its partition once, for up to 0.4 s here, and for longer over slow links between
the stores. That was accepted. A commit's time limit now grows with its records. An entry of over 512 KiB reaches followers as an answer,
in parts, since one delivery of it would have had slow laptops cut off.

## Where the first design was changed

- **A full ledger does not refuse imports.** That would have stopped a program that imports every minute within a day. The ledger keeps the last 1,000
  receipts for 31 days, as it does the versions that they need, and counts the rest. A file's stamp has the count from its export. So a file that is older than a
  forgotten receipt is refused once, and nothing else is.
- **An export's id is a hash, not random.** Random ids were built first. An end-to-end test that compares two exports then failed, as a nightly export into
  git would have; and each export stored another record.
- **An ETag stays the bare digest,** which the API documents. It gets a suffix only where the bare one has been imported under, or an earlier release's
  import is unaccounted for. The price: a bare ETag has no count, so its repeat is recognised only while the receipt lasts. Before, it was for ever.
- **A position in the comments' log was not enough** to tell which replies an HTML file had seen, since cuts discard that log. The record has the hashes of the remarks.
- **Traces of comments went without labels.** The record has the threads of each imported file, and its version has their anchors. A thread is the earlier one if it is on the same
  words, or on what has replaced them. That also cured TL11, which had been put down to labels.

## The browser

The command writes the new stamp into the file; a page cannot. So a file that came again passed for another copy of its export, and could
not take back its own sentence. Guessing by the file's name was rejected: a second reader's copy arrives under the same name, and would delete the first one's work.
Writing into the file works only in Chromium. The editor asks instead, and offers the sender's own earlier imports of that export.

## What is left

- A file is compared with up to 64 others that had its stamp, or 16 million characters of them, and beyond that is refused once. Before, all but the last 8
  were ignored, so a change of an older one that had been taken back was made again.
- If a laptop must merge a lost log by itself, because the service has no base for it, the import's words come back without its receipt.
- A file that release 1.1 imported is judged by that release's notes. If those show a broken attempt, or changed comments, it is refused once.

## Wrong guesses

A repeat was at first judged only by merging its file again. A tester then found that 14 of 82 merged imports were refused when they were repeated at once:
a file that has moved a paragraph past a co-editor's change conflicts with its own result. The record now has that result's digest. If the text has
changed since, such a conflict shows nothing, so the repeat changes nothing, and says that some of its changes may have been taken back.

The test that restarts from each write of an import found a receipt appearing after a half-written commit. That looked like a torn entry.
It was the last round's laptop, still online, which had rightly brought the lost import back.

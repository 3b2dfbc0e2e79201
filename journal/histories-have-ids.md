# Histories have ids

## The problem

"Does this log include that position?" decides whether a laptop's saved words are brought back, or are taken for ones that somebody deleted. The
ledger could answer only for its last 16 terms, because an owner drew a term each time that it took a manuscript up, and an idle manuscript is dropped.
Three things had grown up to guess the rest:

| | how it guessed | how it failed |
| --- | --- | --- |
| the lineage | by members' rows, of which 128 are kept, their last 8 writers, and dates | NB1, YB2, UB1, HD2, ZS3 |
| the past | by forgotten terms, kept beside each snapshot, which a laptop asked about by uploading its whole state | HA7 |
| the backup's watcher | by a write to every group each second, and reading each log's end again | CA2 |

A deletion was only counted (WC3), and the end of one manuscript's recovery was a dated note in another log (TO7). The pages of these bugs show fixes
that traded one wrong guess for another.

## Epochs in the store

No group goes back in time without an election. Raft's terms do not help, since old disks use them again. So each leader's first command is a random id,
stored as a record that is never trimmed: copies, digests and salvage needed no change. Each answer carries the epoch and the index, for 9 to 13 more bytes.

The ids are random, so a history needs no group numbers. It is a map from epoch to index, and inclusion is a loop of three lines.

**A trap.** The library starts each term with an empty entry, and a leader can commit just that and die. Had the earlier epoch been taken to last until the next
epoch's command, it would have claimed those indexes, at which a lost log has real appends. So a leader counts back over such entries, and its command says where it starts.

**How a caller learns where it read.** A field in each record would miss empty answers and lists. Another result on each method would change about 75 types that wrap a store.
It is a `Trail` in the context, as `httptrace` does it.

**Backups.** What a backup has is known only at its end, and may be encrypted, while the next one reads only its start. So the store keeps the last backup's
history with the ids that it includes, in one record. That replaced a list in every group. The first backup after the upgrade cannot show that it holds the last one of 1.1, and
sets it aside, which suits the only way back.

## Terms

The design made a term a hash of both groups' epochs and the recovery's id. That is not enough: an owner that sets damaged entries aside, or reloads from a file
that has diverged, uses indexes again with no election. A random number for each takeover covers those, the urgent group and the recovery at once, and a takeover
follows an election anyway. But it is not enough alone either, since a file can go back while its owner stays. So a term is a hash of that number and of the
epoch in which the file was read.

One case has neither: machines that are resumed from snapshots with their memory. A term for each taking-up covered that for idle manuscripts, by luck. Nothing inside a snapshot can
know, until its clock is put right. So a jump of the time of day renews the random number too. It decides nothing: a false alarm costs a term. What is written before the jump is not covered.

A manuscript now gains a term, of about 8 bytes, only if it is written after a takeover or an election. Nothing bounds them. A book that is written daily, in a cluster with an
election every day, gains 3 kB a year in each ledger that is stored or hashed. That is an estimate, and no long run has measured it.

**Adopted states** are a list of how far each term is included. That replaced a timeline for each branch, and three special cases for where two logs had forked.

**Two logs that differ only in cuts and grants.** The lineage could show that old disks on which nobody had typed were a base for a merge. Inclusion of their end cannot. So the
ledger records the place of its last change to the text. `TestALogContainsItsForkIfAndOnlyIfItHasItsEdits` demands both directions on 3,000 random forks; the lineage was held only to "never
wrongly yes".

**The past was not folded in,** though the design said so. It has a term for each taking-up, thousands for a book in daily use, and they would be in every head for good.
At first it was dropped, which left some late laptops worse off than under 1.1. It now stays beside the snapshot, only for a log whose ledger has forgotten a term; see [HA7](bugs/HA7-a-forgotten-laptop-cannot-tell-a-loss.md).

## Deletions and endings

A deletion's id is a hash of its position, so it needed no randomness of its own. States with different ids are not merged. That reverses two tests of one story: if a restore loses a deletion and the next
book, and the operator repeats the deletion and uses the name again, the lost book is now a copy on its laptops. The same bytes could as well have been a book that was deleted too.

One mixing was kept at first, so as not to leave saved text only in a copy. [WC5](bugs/WC5-two-books-of-one-name.md) says why that has gone too.

An ending names the last *report* of a loss, which is a random number in the cluster's setting, and lies in the manuscript's own log. An epoch would not do: every election would
reopen the recovery. The owner reads the setting once more before it ends one, so a report that came first never undoes it.

## What it showed

The extra entry at each election moved the simulator's timing, and two seeds of a test about removed nodes reported a loss where there was none. That was not the epochs: on the code before them, 5 of
30 seeds of the same test did. An empty replica believed an old disk about the group's members, without waiting for the nodes that the disk itself waits for. Reports now carry those.

That left 2 seeds of 40, in the same test with a salvaged disk. A trace showed the old replica past its restart check, owing entry 20 and still at entry 3, and so reporting the founders as the
members. Its node had saved the new layout when the check ended, so the report no longer named the removed nodes. An empty replica that heard only that report saw two blank voters of three.
A node now keeps the old layout on its disk until such a replica has what it owes, and 120 seeds of 120 pass. Passing on the newer members that it had heard of was not tried: a restart would forget them.

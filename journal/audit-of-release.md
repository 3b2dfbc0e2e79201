# The tenth audit: the publisher's systems, and the final code

By somebody who wrote none of Stet and none of [the ninth audit](audit-of-recovery.md). It began at 2531678.

## What nobody independent had checked

Sign-in, the access hook, the commenter's role, limits, expiring pins and imports that name a version had only their authors'
tests. `make audit-publisher` now attacks them on real processes; [the rules](../audit/rules.md#access) list how.
I read the code to choose the attacks, but every expected answer is from the documents.

These could have been stories within `audit-operate`, under its faults. But many must show that something does *not* happen
within a few seconds, which a fault would bring about by itself. So they have a run of their own, in which no node fails.

Two things made the checks simple. The client refuses a commenter's other edits, so the laptop makes them offline as a
writer and comes back with the lesser token. And in the imports every word occurs once, so the right result of a merge is a
sum of sets, and needs no second merger.

Nobody got in, and nothing that was typed was lost.

| | finding | status |
| --: | --- | --- |
| 64 | A Delta, ProseMirror or Word file could give `*` as its own version. It then replaced newer work, with no flag from whoever imported it | fixed in 6188ec8 |
| 65 | An import by a subject over `--limit-stored-mib` got 409, and not 429 | fixed in 6188ec8 |
| 66 | An unchanged old export brought back all the text of a manuscript that somebody had since emptied | open |

I missed one that a reader of the code found meanwhile (07ad2ee): a link from a token with no subject escaped the hook.

My first run also failed on two mistakes of mine. I counted a refusal's notice as a fallback. And I expected a quota to hold
exactly after a restart, though [a node may pass it by a hundredth](limits.md); the probe now allows one manuscript more.

## A second reading of changed tests

| change | as strict as before? |
| --- | --- |
| The Tiptap tab follows block markers | Stricter. It used to ignore all newlines at the end, and now forgives only the first paragraph's marker |
| A backup may fail at its confirmation | With cause: only that message, and the file is then restored and checked. Other runs still demand that backups succeed |
| The patterns for `stet nodes` | Yes: the same counts of nodes and replicas, all `ready` |
| Three laptops restart late in `audit-operate` | Yes, but that a restart would revive one of those three if it had stalled. The other laptops would show that |
| One round of `audit-restore` uses `--trust-disk` | Yes, as another does not. But nothing checked that a recovery begins, so finding 59 would have passed again. **Tightened** |
| The planted loss of comments is tried in each manuscript | Yes. It tests the checker, which must still report it |
| `outline()` in binding.test.ts leaves out the letters inside inline nodes | A little milder, in half of the seeds. I tried a variant in which such letters may appear but never vanish. It found nothing in over 40,000 steps, when I stopped it |
| `isRegular()` there skips a step that leaves half an emoji | With cause, as UTF-8 cannot store that. It skipped one of those steps |
| The referee of tracked changes (b47813a, 87d2523) | The first is stricter than the exemption of moved letters that it replaced. The second spares only letters that inherited a suggestion and then got it again. Keeping must still win: 714 letters in 40 histories, and 515 without it |
| Three tests that depended on the machine's speed (bf5aa60) | Every check of data is the same. Two lose a bound on time, and the third always meets the same one of two chance outcomes |
| In siege.test.ts, nested comments may fill the book, which is then restored (6188ec8) | Milder, with cause: only that attack, and only that documented refusal. But each retry types a new edit, so it does not show that the refused one returns. **Added** to `audit-publisher`, for a Go laptop: that fails at bf5aa60, and passes at 6188ec8 |

## Runs

Every run is here. Up to four ran at a time, on a machine of 32 cores whose load was mostly 5 to 55, and once 400.

**The product's code was frozen at 6188ec8.** These are on that commit, and all passed at the first attempt.

| `make` | seed | acknowledged edits | faults | besides |
| --- | --: | --: | --: | --- |
| `audit` | 22 | 159,692 | 121 | 443 cuts |
| `audit-browser` | 24 | 230,735 | 231 | 12,963 actions in tabs |
| `audit-operate` | 21 | 411,396 | 153 | 946 probes |
| `audit-members` | 25 | 227,142 | 161 | |
| `audit-members REPLICAS=3` | 30 | 125,737 | 80 | |
| `audit-recovery` | 23 | 56,508 | 80 | 19 adoptions, no fallback |
| `audit-restore` | 26 | 3,250 letters | 200 | only 3 fallbacks; with none it would fail `coverage` |
| `audit-publisher` | 20 | | | 1,186 probes |

Two were repeated with the same product and my last probes (a commenter's offer, and the heavily marked text). Both passed:
`audit-recovery` with seed 31 (56,685 edits, 73 faults, 18 adoptions), and `audit-publisher` with seed 32.

The project's own fault tests, which are not independent, counted nothing lost, wrong, doubled or refused at 6188ec8.

| `make` | seed | edits | |
| --- | --: | --: | --- |
| `chaos` | 28 | 661,023 | 62 faults |
| `trials` | 29 | 533,544 | 21 faults. One node's failure stalled saving for at most 0.9 s; after an outage it resumed within 3.9 s |
| `restores` | 27 | 284,568 | all 252 manuscripts adopted a state |

The others were made before the freeze, or while I wrote the probes.

| product | run | result |
| --- | --- | --- |
| 2531678 | `audit-operate`, 11 | passed: 439,655 edits, 151 faults. It was the first to exit 0 on the new store |
| 2531678 | `audit-publisher`, 1 | **failed**: findings 64 and 65, and my two mistakes |
| 2531678 | `audit-publisher`, 2 | **failed**: findings 64 to 66. The probe for 66 is not kept |
| b9b981b | `audit-publisher`, 3 | **failed**: findings 64 and 65 |
| bf5aa60 | `audit-restore`, 12 | passed: 3,725 letters, 209 faults, 14 fallbacks |
| bf5aa60 | `audit-recovery`, 13 | passed: 58,951 edits, 81 faults, 15 adoptions |
| bf5aa60; 6188ec8 | `audit-publisher`, 4 | **failed**, as it should on the build before those fixes; passed |

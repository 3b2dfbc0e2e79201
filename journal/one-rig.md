# One rig, and a binary without harnesses

## The problem

At ef7d407 the shipped binary held the load tool, the script player and switches that break the compaction rules.
The fault test, the audit, the end-to-end tests and the store's tests each started and broke processes in their own
way. Every change to a node's flags had to be made in each of them, and the store was about to be replaced.

## What was done

- The harnesses are under `internal/lab` and in `stetlab` (0c5c645). A test checks that nothing shipped imports them.
- Flaws exist only under the build tag `flaws` (6a4fe72). Without it `flaw.Planted` is a constant, and the strings that
  name the flaws are no longer in the binary.
- `internal/lab/rig` serves the fault test, the audit and the end-to-end tests (dc652a2). One file knows the nodes'
  flags, ports and metrics. The store's own tests were left to go with the store that they test.

## Where the old rigs disagreed

| | fault test | audit | now |
| --- | --- | --- | --- |
| bytes held by a cut, whose sender then dies | arrive late | never arrive | each keeps its own (`LoseLastWords`) |
| a pause | sends the signal | waits until every thread has stopped | waits |
| a node that is told to stop, and exits with an error | fails the run | is ignored | fails the run |
| who made a connection | `sock_diag` | a search of `/proc/net/tcp` | `sock_diag` |

The first row looked like an accident, but each choice tests something that the other does not. Late bytes are messages
from a dead leader. Lost bytes keep the third node ignorant of an edit while a disk is swapped.

## What did not work out

**It saved no lines.** The rig's commit added 1,552 lines of non-test code and removed 1,191. The old rigs were dense and had
few comments, and the end-to-end tests' rig had counted as test code.

**The typists and checkers were not merged.** A search for repeated runs of lines found no shared logic among them. The fault
test's typist keeps a cursor, the audit's types characters that occur once, and the load's imitates a writer. Merging them would
change a fault test's workload. The fault test and the load already share package `replay`; the audit must not.

**One rule of the audit was deleted by mistake** as belonging to salvage (6b30cbc): that a restored laptop may confirm the cut
that it already holds. The next run failed on it. The fallback does the same, but may give no notice, so the rule now asks that the
confirmation be a new writer's first item, after a grant of that cut.

## The fault test's false alarm

A laptop could go offline before its first sync. Its text was then made again with new stamps, and the check, which follows
stamps, called it lost (finding 56). Holding back only the going offline would leave the race with a slow first sync. So the recording
laptops now sync once before they type, and never wait again after a restart. To keep the case covered, three more laptops type
before their first sync in a manuscript of their own, which is judged by its words. One of them is away for the whole run.

Seed 914 passes at c1e6324 (620,164 edits, 62 faults). That alone shows little: the alarm depended on timing, and the old test
passed the first ten faults of that seed when it was tried again. So bugs were built in, with seed 914 and a few faults:

| bug | the old test | the new one |
| --- | --- | --- |
| text from before a first sync is dropped | not run | caught |
| edits are acknowledged before they are written | not run | caught: 90 lost |
| siblings are renumbered wrongly | missed | caught: 27 wrong |
| retention roots are dropped | missed | **missed** |

The last two runs have about 35,000 edits, and meet such cases only by chance. The random histories catch both.

## Fallbacks multiply text

Before a restore began a recovery, every laptop that was ahead took the fallback. Each of four typists added its own version
of nearly every paragraph, so 2,400 characters became about 11,000, and the next disaster multiplied that again. After four, the audit's
record was 40 GB. Nothing promised is broken by this, but any rollback that starts no recovery has the same effect.
The audit now fails when its record reaches 4 GB.

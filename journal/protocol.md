# The protocol: one ledger, folded by everybody

> **Partly replaced.** Salvage gave way to [the paragraph fallback](paragraph-fallback.md), and stamps now have [eras](eras.md).

## The problem

The design gives seven rules for the protocol, each reasoned but none tried. They leave open where the counts and pins
live, how a cut can be named by its digest when the owner has no text to hash, and what exactly an ask does.
The alternatives below were rejected on paper, by the histories given.

## Decisions

**Everybody folds the same ledger.** Pins, grants and stream counts are a pure function of the log (`protocol.Ledger`).
The owner holds only that; a laptop holds it beside the text; a snapshot carries it. The alternative was for the owner
to tell each laptop its own count and grant in private messages. That needs a second source of truth, with its own
crash cases. With one ledger the echo of an edit is its receipt, the same bytes go to every co-editor, and a laptop can
work out by itself, from two ledgers, whether it was retired, restored, cloned or rolled back (`Laptop.judge`).
The price is that readers see who else edits, and about 60 bytes for each member in each snapshot.

**A position is an index and a random term, not a digest.** The design has pushes name their cut by its digest. Two
things are wrong with that. The owner cannot know the digest when it logs a cut, because the cut's work happens
later. And it misses a rollback *inside* a window: restore a backup from entry 100 while a laptop has
read to 150 under the same cut, and the digest still matches, while its edits name characters that the log no longer
has. They would be logged, found invalid, and silently do nothing. So an owner draws a term whenever it takes a
manuscript up, the ledger remembers where terms start, and every ask and push carries the laptop's position. The text's
digest is still checked by every laptop, when the `Seal` entry brings it.

**Every ask by a writer is logged.** The first sketch logged one only when it changed a pin, to make reconnecting free.
But then a delayed copy of an ask that says "I hold cut 3" can void a grant of cut 4 that the laptop has since taken.
Only a logged ask number rules that out. It costs one small entry, in a commit that the answer must wait for anyway:
without that wait, a deposed owner could answer with an old state, and the laptop would take it for a rollback.

**A laptop sends only what its disk has.** Sending at the same time as syncing would save one fsync of latency. But
after a crash the log could then hold more of the stream than the laptop does, which looks exactly like a restored
backup, and an honest crash would lead to a salvage.

**A laptop's id derives from a secret, and its replica ids from its id.** So the owner needs no table of who may use
which id, and one person can use several tokens on one laptop.

**A fork first keeps its key.** A laptop cannot tell whether it is a restored backup or a twin. Taking a new identity
at once would leave the old pin held for ever in the common case, the backup. So the first time it salvages and goes on
under the same key. If its stream forks again there must be a twin, and it takes a new key.

**Salvages after a rollback take turns.** Two laptops that both hold lost text would each bring it back. A `Salvage`
entry is refused if another has been logged since its author read the log, and records which lost stretch it restores,
so the next laptop starts its comparison from there.

## What is left

A laptop that has taken a grant and not confirmed it gets nothing from beyond that window until it has pushed. That is
rule 4, and on a real connection it costs one round trip.

# Recovery by adoption

This replaces salvage ([backup.md](backup.md), [salvage-by-name.md](salvage-by-name.md)), whose last commit is ef7d407.

## The problem

After a restore, laptops hold saved edits that the service has lost. Salvage made those again by comparing texts. After
eight audits it still misformatted 5 of 72 plain restores and brought deleted text back. It had to: two histories can end
in the same texts and deserve different answers.

A laptop holds all that the service held at the last point that it read, so the furthest laptop is a newer backup. The
design and its model say to adopt that state, and to log again what has been saved since. What they leave open is how a
real log, with a real store under it, swaps its state.

## How to swap the state

Only the third was built. The first two were rejected on paper, so they have no numbers.

1. **Rewrite the manuscript's file, and restart its owner from it.** The partition's log also holds a ledger and the last
   entries. A crash between the two writes leaves a new owner ordering edits on the old state, and those are lost when it
   finds the file. It needs a commit protocol over two logs.
2. **Take the lost log's indexes,** as the model does. The log's index would jump, possibly backwards, and every position
   handed out since the restore would need translating. Segments, files and the partition's notes all assume that indexes
   are consecutive.
3. **Make it an entry** (1c6e28f). `Adopt` holds the laptop's snapshot, and the entries to be logged again follow it in
   the same commit. The log only grows. So the swap is atomic because a commit is, positions since the restore stay valid
   because they are still there, and the store needed no change. Like a cut, the entry is a checkpoint: the file then starts
   again from it.

The price of 3 is that a ledger must say two things: which entries are its own, and which of a lost log's are in its
state. That is the list of ended branches in `position.go`. One commit can also be as large as a snapshot.

A restore writes the manuscripts unchanged, and one setting. An owner logs `Restore` before the first entry that it adds.
So manuscripts made after the backup need no special case: an empty log gets its `Restore` like any other.

## What else had to change

- **A MAC with every delivery.** A laptop can stop after any message, so each must attest its position. It is one block of
  AES, cut to 6 bytes. A MAC on the term alone would have been free, but would let a writer claim any index in it, and
  so keep every honest state out.
- **Leaving takes two steps.** A leaver may not offer, as the lost log may have dropped its cut. Before, a Leave was queued
  behind unsent edits, so a leaver could hold a week's work and be unable to offer it. Now a laptop queues its Leave only
  once it has seen all its edits logged, and until then is an ordinary laptop. That also removed the special path by which
  leavers pushed without asking, and two flags. It costs a leaver one catch-up.
- **The ask says which confirmation is pending.** The owner used to guess whether a grant had been taken, and the laptop
  kept two flags to find out that it had guessed wrong.

## What the fuzzers found

- **My wrong guess: that a branch's id and an index identify a place.** If the store has once gone back unannounced, two
  histories share a branch. After a restore, a laptop from the second was taken to be inside the adopted state of the first,
  and silently lost a saved edit (seed 709 of `TestRandomDisastersDropNoText`). I had seen the case and thought that it
  needed three accidents; it needs two. The ledger now keeps the adopted state's terms while a pin needs them (32ec22f).
- **The fallback reused letters.** It kept the V of an old word for a new one, somebody deleted the old word meanwhile, and
  the new one lost its V (simulator seed 118). It now replaces words whole.
- **diff3 undoes an erasure.** To diff3, a manuscript that was deleted and made again is one great conflict, so one changed
  paragraph brought the whole book back. After an erasure only the paragraphs that the laptop changed return (e15a03b).
- **An ask that was held up across the restore** was granted, and that grant was logged again over a later one which the
  laptop had taken (restore seed 4233). Grants for asks that the adopted state has answered are now left out.
- **A fallback that added nothing told nobody,** though the laptop's own saved deletion had been undone (seed 95).

## What remains

A laptop that has sent its Leave to the lost log, and never saw it come back, can neither offer nor be sure that its edits
survive. It waits for a further state. If the recovery ends without one that has its last edit, it takes the fallback and
does not just leave, since it holds the only copy. That is the one way to fall back after a plain restore. The random
restores count it apart. Making it exact would need the owner to hold that offer until the recovery's last moment.

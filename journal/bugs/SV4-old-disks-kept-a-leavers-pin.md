# SV4: old disks that nobody noticed kept a leaver's pin

**Found by** the simulator.

**How it showed.** The simulator's operator had to retire such pins, in 2 of 4,000 seeds.

**Cause.** A laptop said again that it had left only when a recovery began or ended ([RC1](RC1-a-restore-brings-back-leavers-pins.md)).

**Fix.** It also repeats one note every 10 minutes, each in turn. The simulator no longer retires those pins. It allows the time for that instead.

**Tests.** `TestEachNoteIsRepeatedInTurnThoughTheLaptopRestarts`, and `strayPin` in every seed. Of 2,500 with `-disaster rollback`, 7 fail without the fix, and none with it.

**Cost.** One call to an owner every 10 minutes for each laptop that has left anything: 50 a second for 30,000.

## The exemption that no system can do without

The random tests do not demand the edits of a laptop whose Leave was in a lost log (`leftLostLog`, in the player and the simulator).

Ben types a word after the backup, and leaves. He hears that all is saved, just as he would if nothing were about to be lost, so his laptop must
delete its copy: that is what leaving promises. Nobody else reads the word, and the store is lost. Every disk that is left has the same bytes whether
the word was X or Y, so nothing can bring it back. If another writer has read it, both checkers demand it (`checkProgress`).

The simulator used to excuse every leaver once a store had gone back. It now excuses only one whose Leave the present log lacks.

**Second reading.** The time that `strayPin` allows does not lengthen an old limit. It applies only after an unnoticed rollback, where the simulator used to
retire the pin itself, and it follows from the promised rate. Every other run has 60 s, as before.

# WR1: a store was refused just after its restore

**Found by** the simulator: `go test ./internal/lab/sim -seeds 20000 -archive -imports -run 'TestSeeds$'`. Twenty seeds failed, all in this way.

**How it showed.** The witness said that the store was not restored from its archive, though the restore had ended. The node then served
nothing until another hearing, which needs the archive.

**Cause.** The restore gave its permission while the answer to the hearing's last read of the setting was on its way. In seed 4543 the refusal came 6 ms after the permission.
`TestARestoreThatEndsDuringAHearingIsNotRefused` runs a restore behind each of a hearing's reads in turn, and the old code failed at just that one.

**What cannot work** is reading the setting once more, which the hearing already did. Some read is always the last.

**Fix.** A refusal now rests only on what no restore can change. The hearing first reads whether the store has been put to use, which a restore records last of all.
If it has, the permission is there or never will be. If not, the store is neither vouched for nor refused, and the operator gets the same advice.

**The checker** still fails on any refusal of a sound store. It lets the new outcome pass only for a store that has been restored, and that must still come to serve.
The simulator's restore now gives the permission before it ends, as the real one always did.

# ST4: "too many open files" made a node throw its sound disk away

**Found by** the outside reviewer of 1.0's store.

**How it showed.** Or it stayed up and dead, if the repair failed too.

**Cause.** Any error in a read counted as damage.

**Fix.** Only `ErrDamaged` stops a node. It then reads all of its files again, and repairs only if the damage is still there. Pebble's
opens wait for a descriptor. A node whose repair fails exits.

**Test.** `TestTooManyOpenFilesIsNotDamage`.

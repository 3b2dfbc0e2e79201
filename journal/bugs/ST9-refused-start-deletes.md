# ST9: a lone node's refused start deleted intact data

**Found by** the outside reviewer of 1.0's store.

**How it showed.** After a flipped bit in the manifest, sound tables were gone.

**Cause.** Pebble was opened for writing before Stet's checks, and deleted what the manifest no longer named.

**Fix.** Every start first makes all its checks on a read-only open.

**Test.** `TestARefusedStartDeletesNothing`.

**Cost and limits.** A start reads the data twice.

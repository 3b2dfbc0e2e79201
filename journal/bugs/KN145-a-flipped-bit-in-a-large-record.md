# KN145: one flipped bit in a record of 2 MB kept a store node away for 88 s

**Found by** the audit of the archive.

**Cause.** When a checksum fails, Pebble looks for the bit by 327,680 more checksums of the block. A large record is one block, and a repair reads it three times.

**Fix.** The file system that Pebble is given checks each read of 64 KiB or more from a table itself, and fails it as corruption. The test's two readings took 96 s on a busy machine, and now 0.2 s.
Records that are stored already gain too, which they would not from storing them in pieces.

**Cost.** A second CRC of each long block that is read. It also relies on Pebble's reading local tables one block at a time, which was checked in the source of 2.1.7. The test compacts and scrubs sound
long blocks, to catch a release that does otherwise.

**Test.** `TestDamageInALongRecordIsFoundWithoutPebblesSearch`.

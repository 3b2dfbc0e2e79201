# SV1 (open): old disks serve the old text until a laptop shows the loss

**Found by** the outside review of 1.0. It is what the fix for ST1 leaves.

**How it shows.** Most of the store's disks, or its only one, come back old. A newcomer reads the old text. Laptops later bring the text back,
but not versions, images that they do not hold, or revocations. The audit's `two-old` has it.

**No fix is possible.** Stop a cluster on Monday, and copy its disks. In one world it starts again from them at once. In another it works until
Friday, and then starts from the copies, while its laptops are away. Every node has the same disk, and gets the same messages. Only the clock differs,
and a cluster may be off for a week. It must serve in the first world, so it does in the second. To wait for every laptop after each start would
make one lost laptop an outage for ever. What only the lost disks had is in no byte that is left.

What could be done is in [ST1](ST1-old-disks.md) and [AD3](AD3-catching-up-from-old-disks.md). The latter built a wait for laptops, which never served the newcomer.

**Test.** `TestOldDisksDoNotServeTheOldText` in `internal/e2e`, marked as expected to fail.

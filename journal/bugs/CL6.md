# CL6: after one failed write, a Go laptop needs room for the whole book (open)

**Found by** the tester of the clients.

**How it shows.** A book has 4 million letters, and the disk is full for one key. With 1 MB free again, every key still gets `ErrDisk`, and nothing is sent. Without the earlier failure that room is enough. Nothing acknowledged is lost.

**Cause.** After a failure, only a write that replaces everything may follow (`replica.Laptop.WriteFailed`, and `broken` in `client/disk.go`). SQLite needs room for all of that in its log. From reading, the JavaScript client has the same rule.

**A cure to try.** A commit that was rolled back leaves the log whole, so keep the failed writes, and repeat them in order. This has not been tried.

**Test.** `TestAKeyNeedsNoRoomForTheWholeBookAfterAFailedWrite` is marked as expected to fail.

# TW1: a broken download passed for a damaged backup

**Found by** a tester of the clients and connectors, on real processes.

**How it showed.** The connection to S3 closed early while `stet backup` read the start of the newest backup. The command exited 0,
set nothing aside, and pruned the only backup of work that the cluster had lost.

**Cause.** The transport's `io.ErrUnexpectedEOF` was taken for a file that ends early, and a damaged backup is passed over.
`ReadNote` also took a line that a failed read had cut short for a whole one.

**Fix.** A download that breaks off gives an error of its own, and `ReadNote` reports a failed read. The command then stores and prunes nothing.

**Test.** `TestADownloadThatBreaksOffIsNotTakenForADamagedBackup`, in cmd/stet, breaks off at each of the first 400 bytes, with and without encryption.

**Cost.** That run of `stet backup` fails, and must be repeated.

**Attacked.** A tester broke downloads off on real processes, by closing and by resetting the connection. With a Content-Length the command failed, and nothing was lost.
But the S3 library takes a broken chunked download for a whole one, so the bug remained there, also for encrypted backups (UC2).

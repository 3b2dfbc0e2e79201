# PU6: behind nginx's default, half of an export passed for the whole

**How it showed.** A server was killed during an export. `stet export` exited with 0, and had 1.8 of 15.8 MB.

**Cause.** nginx speaks HTTP/1.0 to a server, in which an answer with no length ends where its connection does. Exports stated none.

**Fix.** Every file states its length. So do the editor's own, which its service worker would have kept broken. The two streams, a backup and the progress of a retirement, already end with a mark that their readers check.

**Test.** `TestEveryFileSaysHowLongItIs`.

# AC2: a 7 kB Word file or a 1 MB Delta killed the server

**Found by** the outside reviewer of access and hostile input in 1.0.

**How it showed.** Each took about 30 GB while it was read.

**Cause.** A long attribute or link was copied for each of very many nodes, before anything had measured it.

**Fix.** Parsing, patching, merging, comparing and rendering run in a child process of the same binary (`internal/confine`), which
is ended after 25 s or 768 MiB, plus six times the file or its images. The answer says which. On a machine so busy that the child has had little processor time, it gets up to 100 s, and then 503.
 `CheckSize` also counts the bytes
that nodes would copy, so the Delta is refused at once.

**Test.** `TestASmallImportDoesNotKillTheServer`, `TestBombsAreAnsweredWhileOthersAreServed`,
`TestAFullSizeBookGoesThroughEveryFormatOnASmallServer`, `TestACallIsAnsweredOrEnded`.

**Cost.** The text is copied to a process and back for each step of a conversion. Starting one each time made calls queue (AE1).

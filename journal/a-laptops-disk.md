# When a browser or a drive does not keep what it was given

Promise 1 rests on the laptop's disk. Four things undermined it, and each came from trusting an outside system further than its documents go.

## Site data is cleared under an idle page

**Problem.** An offline page with unsent edits was left idle, its site's data was cleared, and it was closed 6 to 20 s later. The edits were lost in 8 of 8
trials, and the page said to the end that they were on the disk.

**Wrong guess.** That a worker gets no `close` event for an idle connection. A page of 20 lines showed that it does. What fails is the *reopening*: Chromium 156 answers an
`open` that is made from that event with `AbortError`, and one a second later succeeds. The queue swallowed that error, and only the next keystroke tried again.

| option | |
| --- | --- |
| Reopen after a pause | It needs a guess at the pause, and says "on the disk" meanwhile. |
| Check the disk every few seconds | It wakes an idle laptop, and has the same gap. |
| **Count every log as lost when the database is closed from outside** | The engine already retries a failed write until it works, and shows "Saving…" meanwhile. 8 of 8 kept. |

It costs a needless rewrite if the browser closed the database and cleared nothing. Unsent images are not in memory, so they cannot be stored again.

## The browser has not promised to keep it

The editor asked for `persist()` and ignored the answer. A notice from the package was rejected: Chromium refuses most sites, so the guide's program would
have shown an alert at each offline keystroke. The editor shows a banner while it is offline with unsent edits, with a download, and the guide says to do likewise.

## LevelDB on macOS

classic-level 3.0.0, the newest, bundles LevelDB 1.20, whose `port_posix.h` makes `fdatasync` a plain `fsync` there. That leaves data in the drive's cache.
libuv's `uv__fs_fsync` uses `F_FULLFSYNC`, which empties the cache. No Mac was at hand, so all this is from reading the two sources.

| option | |
| --- | --- |
| **Sync the directory through Node after each commit, on macOS** | Two lines. A trace with the platform's name pretended shows the order of the calls. |
| The same on every platform | One path to test, but a second flush for each commit on Linux. |
| SQLite, with `fullfsync` as the Go client has | It also covers LevelDB's background compaction. But Node 20 has no SQLite, LevelDB must stay to read old laptops, and the handling of full disks would be redone. |

So a compaction's new table is still synced only to the drive's cache before the old log is deleted. The guarantees say so. Move to `node:sqlite` once Node 20 is dropped.

## A frozen page is granted a lock

**Problem.** With Chromium 156 a test of signing out waited for ever in 7 of 7 runs, and with 147 in none. It was not known whether the test or the editor was wrong.

It was the editor. `navigator.locks.query()` showed the lock for renewing tokens held by a page that had gone to the provider's. That page had been *waiting* for the lock when it was left.
Chromium 156 keeps such a page for the Back button, grants it the lock, and never runs its callback. All other tabs then wait to renew, until it is evicted.
A page now gives up its place in the queue on `pagehide`. The engine's lock was tried likewise, with the leader and the next in line both left, and needed nothing (`web/test/left-tabs.test.ts`).

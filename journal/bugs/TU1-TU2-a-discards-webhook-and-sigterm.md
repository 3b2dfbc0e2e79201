# TU1, TU2: two leads that break no promise

**Found by** a tester, as leads that had not been reproduced.

**TU1: a discard might send `manuscript.deleted`.** It does not. Its deletion and creation are logged together, and the last entry of a commit decides the event.
`TestNoWebhookCallsADiscardADeletion`, in internal/api, keeps it so, also for a new owner that reports the log again.

**TU2: SIGTERM abandons a running import.** It does. The documents promise only that a server sends its laptops elsewhere, and that repeating an import makes the rest
([AU16](AU16-half-an-import.md)). Waiting could take minutes, which is longer than a service manager allows. On real processes, 17 imports of 2.5 MB had their server stopped so, at a random time.
Six failed and had changed nothing, 11 succeeded, and each repeat gave the exact text. None was left half made, though one could be, as after a kill. The operating guide now says to repeat such requests.

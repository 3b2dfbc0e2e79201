# SS2: readers' presence held up a thin link

**Found by** the tester of the editing server.

**How it showed.** Two readers changed 700 bytes of presence at each frame. A writer who could receive 256 kbit/s waited 10 to 15 s for her co-editor's words, and he for hers.

**Cause.** The relay passed every presence to every laptop, however far behind that was. Its own queue stayed empty, since the kernel takes 256 KiB and a router more.

**Fix.** A Ping follows each 4 KiB of presence. While 16 KiB are unanswered, a co-editor's changes of announcement wait at the relay, and only the last is sent. Laptops of 1.4 answer such a Ping already.

| option | outcome |
| --- | --- |
| Go by the socket's unsent bytes | Not built. It does not see a proxy's or a router's buffer, and takes a system call for each message. |
| Hold all presence, and send it before the next entry | Not built. With ten such readers, each key would bring 7 kB. |
| Hold cursors too | Not built. A cursor that arrives after a later entry undoes what that implies. |

**Cost.** A Ping and a Pong for each 4 KiB, and up to 64 KiB for a laptop that is behind. Presence flows at 16 KiB for each round trip at most.
Arrivals, departures and cursors never wait, so about twenty co-editors who all drag selections at once can still fill such a link.

**Test.** `TestPresenceGivesWayOnAThinLinkAndEndsRight`, on random histories.

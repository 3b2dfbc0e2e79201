# SS3: a laptop that had vanished stayed on the roster behind a proxy

**Found by** the tester of the editing server.

**How it showed.** Behind nginx, somebody who had closed their lid was shown to co-editors and newcomers for 939 s. Without a proxy it was 122 s.

**Cause.** A presence lasts as long as its session, and only TCP ended a silent one. A proxy acknowledges all that it is sent.

**Fix.** A laptop that has announced itself is pinged after 25 s of silence. After 50 s the relay withdraws its presence, and repeats that once the laptop is heard again.

Closing its channels would have been simpler. But a laptop that sends one long message over a very slow link is silent too, and would never get that through.

**Cost.** The relay keeps each channel's last announcement and cursor. A laptop that only listens is pinged twice a minute.

**Test.** `TestASilentLaptopLeavesTheRosterWithinAMinuteAndReturns`, in the simulator.

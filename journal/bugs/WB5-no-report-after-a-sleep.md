# WB5: a laptop that slept with the book open got no "While you were away"

**Found by** a tester of the clients, in a real browser that was paused.

**How it showed.** A co-editor changed the text during the pause. The laptop woke, caught up, and reported nothing. Nothing was lost.

**Cause.** At its first poll the laptop still believed that it was following, so it noted that its page was live. It then connected again within `briefBreak`.

**Fix.** A gap of over `briefBreak` between two polls, by the steady clock or the wall clock, is a sleep (`noteSleep`, in web/internal/engine/absence.go).
No page then counts as live until there is a new connection, or the old one has proved to be alive. What comes over a connection that has survived
is still shown as it arrives, like any live change.

**Cost.** If the clock is set forward or the engine is held up for as long, a reconnection just afterwards gives a report too.

**Test.** `TestWhatChangesDuringASleepIsReported`, in web/internal/engine.

**Attacked.** On real processes, a paused laptop whose connection was reset reported the change after 12 s and 20 s, and not after 3 s. If the change had reached its socket
there was no report, even after 100 s, as is said above. A clock that stands still was not tried.

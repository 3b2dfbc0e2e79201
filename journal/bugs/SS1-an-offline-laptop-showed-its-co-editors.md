# SS1: a Go laptop that was offline still showed its co-editors

**Found by** the tester of the editing server.

**How it showed.** The network fell silent. `Status.Online` became false, but `Hooks.Presence` never reported anybody as gone.

**Cause.** Co-editors were forgotten only when the laptop stopped following. A connection that is kept though it is lost leaves it following.

**Fix.** They are reported as gone while it is lost, and as there again if the session goes on. That costs nothing.

**Test.** `TestCoEditorsAreReportedGoneWhileTheConnectionIsLost`.

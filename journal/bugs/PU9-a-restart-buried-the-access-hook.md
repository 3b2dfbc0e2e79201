# PU9: after a restart the access hook was asked faster than it could answer

**How it showed.** With 600 manuscripts open and a backend that answers 20 questions a second, nothing was saved 150 s after a restart.

**Cause.** A question's time included its wait for a turn, and one that was dropped freed its turn while the backend still worked on it.

**Fix.** See [lines and windows](../lines-and-windows.md#the-hook-a-window).

**Test.** `TestASlowBackendIsAskedNoFasterThanItAnswers`.

# FS3: changes of owner made every book overdue

**Found by** the tester of the cluster's limits, after a run at full size with 1,772 takeovers.

**How it showed.** After sixteen restarts in two minutes, every book with a deletion was cut, eight minutes early. A returning laptop waited 28 to 39 s behind those cuts.

**Cause.** A partition's log noted how long deleted text might still stay, and not until when. A note can be two rounds old, so a new owner took 40 s off, and noted the result.
The next took 40 s off again, however briefly each had served.

**Fix.** The note has the date too, and the commit that brings a window's first deletion always has a note. A new owner goes by the date.
It takes the two rounds off only if there is none, as in formats up to 6, or if the date is further off than the note allows, which shows a wrong clock.

**Cost.** Six bytes for each note, and one more ledger in the log for each cut. A deadline now passes while the cluster is down, so after a long stop the books with deleted text are due at once.
Between nodes whose clocks differ, a deadline moves by that difference. It is put off by two rounds at most, and a clock that is far out makes the cut early.

**Test.** `TestAChangeOfOwnerChangesNoDeadline`, in the simulator, with right and wrong clocks.

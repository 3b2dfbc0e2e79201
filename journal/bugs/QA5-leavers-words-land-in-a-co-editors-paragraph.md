# QA5. Words typed offline land in a co-editor's new paragraph if their laptop is leaving the book

**Found by** the tester of the core, on real processes.

**How it showed.** offline, Ann adds " a day" to "Ann is paid 100". After a cut, Ben adds the paragraph "Ben is paid 900". Ann calls `Leave`, and comes online. The result: "Ann is paid 100¶Ben is paid 900 a day".

**Cause,** in release 1.2. `mendTies` (replica/ties.go) needs `CanEdit`, which is false once `membership` is `finishing`, though the laptop still holds its pin.

**Fix.** A laptop that is leaving mends ties for as long as it is sending its edits.

**Test.** `TestALaptopThatIsLeavingMendsItsTies`.

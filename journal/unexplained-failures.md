# The failed runs that nobody had explained

Somebody who made none of these runs took them up. The machine had a load of 250 to 450 on 32 cores, so no run that measures time could be repeated. None of the old records was at hand.

| id | what had failed | what is known now |
| --- | --- | --- |
| KN156 | `audit --cold --web`, seed 502, was stopped while its judge explained a tab's reading | **Not run again.** Tabs then showed texts that no replica had ([KN103](bugs/KN103-a-tab-shows-what-no-replica-had.md), since fixed), and the judge's search is slow just when a reading does not fit. That it was the cause is an inference. |
| KN157 | Four planted errors were missed | By reading, each could be planted where it was no error. The stale export and the lost version now check their place first. The grant and the move only get five places, so **their cause is still a guess.** |
| KN158 | No place was found for some planted errors | By reading, `settled` in `calls/plant.go` refuses every call that follows an unanswered write to its book, or overlaps another call. On a shared name under faults, few are left. That is the harness, and it fails the run. With seed 4103, `faults` caught all 31, and `retire` all of its 22. |
| KN159 | `stet status` said that a group was catching up, just after it was healthy | The probe asks twice, just after a paused node has resumed, and that node may find in between that it needs a copy. That is by reading. Seed 411 was run again at a fifth of the rate. Its status was good, but the starved nodes had missed the 90 s for sharing the partitions, so that shows little. It was stopped before its verdict. |
| KN160 | `chaos --cold` stalled for 71 s and 20 s | **Not run again.** The [two fixes](thin-laptops-on-a-cluster.md) fit the stalls, and remain unconfirmed. |
| KN161 | Waits of 4 s after a hand-back, and 5.1 s after all stores were killed | [In the simulator](bugs/KN149-failovers-are-slower-at-the-peak.md), no wait was over 0.85 s in 180 faults and returns of a store node. So the first needs load, or a case that it lacks. The second was not tried. |
| KN162 | Nested comments once got 174,000 edits in, and not 48,000 | **Not tried.** |

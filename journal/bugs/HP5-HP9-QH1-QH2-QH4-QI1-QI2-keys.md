# HP5, HP9, QH1, QH2, QH4, QI1, QI2: a key did not make a call once

**Found by** the testers of a publisher's backend, of the core and of the clients.

**How it showed.** A repeat set an old title or wording again, or brought back a deleted remark or book. A discard that met its repeat left the book empty. Go drew a new key for a repeat, and JavaScript kept an old one for ever. Two servers' calls on one thread could cross.

**Cause.** Only three calls had receipts, and those held no answer. A note's key was only its id, and went with it.

**Fix.** A key is a hash of the whole request. Its receipt has what was answered, and is in the commit of the change: in the manuscript's log, or among its versions. A deletion or a discard first notes which text it means. Anchors' names follow from the key.

Comments and titles get *minor* receipts, which are counted and kept apart, so they neither overtake imports nor push theirs out. The owner refuses a call that has not read an earlier one on its topic, and it is planned again. That replaced the second look of HP9.

The clients keep a key until the call succeeds, a later one to the same target does, or a day passes without a try.

| option | why or why not |
| --- | --- |
| Store each answer after the call | A server can die in between, and answers quote text. |
| An import's receipt for every call | A program that sets a word count each minute would have every older export refused within 17 hours. |
| **Minor receipts** | A second list in the ledger. |

**Cost.** About 25 bytes in the ledger for each call on a thread or keyed call, for the last 1,000. A keyed creation or deletion writes once to the versions.

**Tests.** `internal/api/repeats_cut_test.go`, which cuts 20 calls off at each write to the store; `TestAGoProgramsRepeatHasTheSameKeyUntilItGoesOn`; and `web/test/keys.test.ts`.

**Later.** A creation logs its receipt in the commit that creates, and a revocation has its key in its record. `stet` sends a key with each of those calls, and says when it repeats one.
Removing an image and retiring a laptop have no room for a receipt, so they are noted afterwards, which leaves a gap. Noting each upload of an image would write to the versions 10,000 times, and was not done.
The tests are in `internal/api/crossed_calls_test.go`.

**The calls that still ignored a key.** An image's own log has room for receipts after all. Each record hands on the keys of the last 1,000 calls that stored or removed it, so the key is in the
record that makes the change. A call that changes nothing leaves no key, and needs none: its repeat is then the one time that it takes effect.
A call that ends a recovery first notes which loss it means, as a deletion notes its text. Retiring everywhere is noted in each manuscript where it retires somebody.
That costs 20 bytes for each key in each of an image's records, and one more write for each of the others. The tests are in `internal/api/repeats_late_test.go`.

**Retiring** was noted only afterwards, so a server could die in between. Noting first which visit of the laptop is meant would be worse: if the server died before it retired, and a stolen laptop then synced,
the repeat would succeed and retire nobody. So the entry that retires a laptop now has a minor receipt, for the call and that laptop. The test is `TestARetirementThatIsCutOffIsNotMadeAgain`.

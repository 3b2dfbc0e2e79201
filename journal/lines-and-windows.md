# Lines and windows: the API and the access hook under overload

## The problem

Two queues were bounded by nothing that mattered.

**The API.** Imports and exports wait for one of 16 places, first in, first out, for up to 30 s. A backend that gives up after 5 s, and offers 1.5 times
what the server can do, was soon answered 13 times a second, and at twice the capacity never. The line was then longer than the caller's patience. An import's body was
still unread, so `net/http` did not notice the hanging up, and every import was made for nobody.

**The access hook (PU9).** A question had 5 s, its wait for a turn included. After a restart, 600 questions waited for a backend that answers 20 a second. Each was sent with
almost no time left, dropped, and asked again after 500 ms. Dropping it freed its turn, while the backend went on working. After 150 s nothing was saved, the backend
had been asked 13,000 times, and its queue was 10,000 long.

## The API: a line that is bounded by time

| option | what it does | verdict |
| --- | --- | --- |
| Wait one second, and then refuse | A spike answered 65 to 74 a second at 1.5 to 4 times the capacity. | Rejected. The refusal comes late, and a burst that would clear by itself fails: 300 imports at once need 4 s. So does the third of three slow exports. |
| Newest first | Every place does useful work. | Rejected by argument. The old calls hear nothing until they time out, and a backend's calls on one book are made in reverse. |
| Refuse while the oldest has waited a second | Simple. | Rejected by argument. It swings: at eight times the capacity the first second lets in eight seconds' work, again and again. |
| Refuse when the line has not been empty for a second | Simple. | Rejected by argument. Sixty workers in a closed loop never empty it, though each waits only 60 ms. |
| Refuse at once by the expected wait, once somebody has really waited a second | I built this, and it passed its tests. | **Failed.** The benchmark's own 200 workers, which each wait for their answer, were refused while they stored its pages, in 11 of 12 runs. They had always got through. |
| **The same, but only if the line then doubles** | `overload.Line`. It stays strict until a second has passed with no refusal. | Chosen. A fixed number of workers cannot double it. The price is twice the backlog when an overload begins, so its test now looks from the 20th second, and not the 10th. |

The expected wait is the number waiting, times the mean time that a place is held, over the places. One call for each place may always wait, so a few slow exports
queue as before. Only a call's first place can be refused: work that has begun waits for its later ones. Each person's share has its own line, so one backend's flood has nobody else refused.

An upload of up to 64 KiB is read before it waits, so that its caller's leaving ends the wait. **My first try read it before the token's access was checked,** as other small
bodies are. `TestAWriterWhoIsLoweredDuringAnUploadReplacesNothing` showed that this changes when the hook is asked, so it is now read after the check.

`stet` and both clients repeat a refused call after `Retry-After`, with jitter, for the 30 s that it could have waited before. So their users see no new error.

### What it gains

`bench/overload/api.py`, on eight cores of a quiet machine, three runs each. Before is 287901e0. After is 6d540094, measured later, and with the other changes for overload too.

| calls offered a second | answered before | after | as quick as ever after the drop, s: before | after |
| --- | --: | --: | --: | --: |
| imports, 120 | 10, 0, 22 | 74, 66, 77 | | |
| imports, 320 | 0, 0, 0 | 66, 68, 75 | 15, 16, 16 | 1, 3, 1 |
| imports, 800 | 0, 0, 0 | 62, 52, 63 | never | never, 0, 7 |
| imports by one who is no operator, 160 | 0, 0, 0 | 45, 49, 47 | 9, 11, 9 | 1, 2, 2 |
| exports, 1,600 | 21, 25, 0 | 717, 666, 670 | | |
| exports, 3,200 | 0, 62, 0 | **436, 451, 409** | 15, 13, 11 | 1, 1, 1 |

No call timed out any more. Typists' p99 beside 3,200 exports a second fell from 511 to 3,157 ms, to 82 to 107.

**Two bounds are missed.** At 3,200 exports a second only half as many are answered as at the best, where the bound is 60%. Probably a refusal still costs too much, since the token is checked first; that was not profiled.
And the run that rises to 800 imports drops back to 100, which is itself more than the server can do, so its bounds on the lightest load and on recovering hold only by luck.

## The hook: a window

A question's 5 s now start when it is sent. That alone cures the case, since 48 questions under way take that backend 2.4 s. It does not cure a slower backend, or many servers.
So the number under way is an `overload.Window`, from 64 down to 4.

- **It shrinks on missing answers, and not on slow ones.** A backend that takes 3 s for each, and has room for 60, would otherwise fall from 20 answers a second to 1.3.
- **It shrinks by one for each miss.** I first halved it, and let it grow only on answers within half of the 5 s. That same backend then stayed at 32 for good, after four misses,
  and had answered 552 of 600 after 45 s.
- **A question that was given up keeps its turn for as long again,** since the backend is probably still at it.
- **A missing answer does not count if a later question was answered,** and a subject has only an eighth of the window. So one person's questions that hang the backend slow nobody else.
- **Renewals go first,** and subjects take turns.
- **It starts wide open.** Starting at 16 would spare a very slow backend the first wave, but would cut the roomy, slow one to a quarter. The price: one that answers 5 a second was asked 213 times for 150 answers.

| the case of PU9, on a crowded machine | saved | the backend was asked | its queue at the end |
| --- | --- | --: | --: |
| before | none of 600, after 150 s | about 13,000 | 10,000 |
| after | all, after 56 s; the limit is 30 | 648 | 0 |

The tests in `hooks/turns_test.go` and `limits/semaphore_test.go` run on a simulated clock.

## What is left

- A larger upload is still made if its caller leaves while it waits, provided that all of it had been sent.
- Calls that hold no text, such as lists, have no line. Nor does the API yet give way when the server is late for its typists, beyond the door that new connections pass.

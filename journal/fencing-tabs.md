# The database fences a browser's engines

**The problem.** Two guesses held a browser's tabs together: that a Web Lock proves there is one engine, and that an engine's own tab ends with it.
A clearing of the site's data makes the first false. Ending the worker at each freeze, which was the fix of FZ1, made the second false. Eight bugs followed: EO1 to EO5, PW2, PW3 and AS2.

**The choice.** Safety rests on the database alone, as it does on the store's conditional append. So starting an engine is always safe, and no freeze needs to end one.
[The engine's README](../web/internal/engine/README.md) has the rules.

| for the fence | verdict |
| --- | --- |
| Each commit reads the leader's id, and then writes. | Not built. A worker that is frozen between the two leaves a transaction open, which holds up the next engine: FZ1 again. |
| A successor adds a key for the engine that it ends, which that one's commits try to add too. | Not built. It needs no answer, but the keys could never be removed. |
| Raise the database's version for each engine. | Not built. A frozen connection blocks that. |
| **One record under the engine's term, with a unique index on a constant.** | Chosen. One `put` is the whole test, so the transaction is committed in the task that makes it. It also succeeds on a cleared database, which the running engine must fill again. |

| for tabs that a clearing has parted | verdict |
| --- | --- |
| Move old pages to the new locks, through a frame. | Not built. It rests on how Chromium binds them. |
| The newest tab always takes the engine. | Not built. It would end the one engine that still has the unsent edits. |
| **A tab leaves the lead to an engine that answers from out of sight.** | Chosen. Silence decides only who leads, and never what is stored. |

**What the tests found.**

- We expected a live worker, with its socket, to make Chromium drop a page in place of keeping it for Back. Chromium 156 kept 135 of 140, with a key typed just before each.
- The seeded test took the fallback on a sound disk: a page left with a key pending, another tab's engine ended its session, and the page came back. Keeping the sessions of
  tabs that have gone would keep their books loaded, and make `leave` refuse. So such a page keeps its lock. Chromium kept a lone one all the same, 176 times of 177, and drops it if another tab waits for that lock.
- We believed that a transaction which is committed in the task that makes it cannot be open in a frozen tab. But Chromium stops a worker in the middle of a task. One seed, which froze
  a tab within milliseconds of a key, blocked the database in 1 of 28 runs on crowded cores, until that tab woke. So the page now warns its worker, and spins for 100 ms. It cannot wait for an
  answer, so a worker that gets no processor for that long can still block others. The tests' driver does wait. Ending the worker would be sure, but is EO2 and EO5.
- A tab that is frozen while it downloads the engine finds that download stalled. It starts again after 30 s, and cannot lead until then.
- About once in 140 times, Chromium never finished a Back that came within some milliseconds of leaving. The tests' driver then loads the page.

**What is left.** A tab that is out of an engine's sight, and frozen with a key pending, has no session when it wakes, and takes the fallback if the text has changed.
Unsent edits that only a frozen tab had at a clearing end in a copy, if another tab begins anew first. Only Chromium was tried.

**The browser's audit** ran once, on seed 131 at `--rate 40`, on four cores that other tests were also using. It found nothing lost or wrong in 6,618 acknowledged actions of browsers, but its verdict was **failed**:
one wait for more entries in the log ran out. That was not traced.
